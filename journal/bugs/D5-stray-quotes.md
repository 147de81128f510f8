# D5. Two stray quotes gave one customer another's cells

**How it showed.** A file had `10,"Best Bakery,59` and later `150,"Toms Ltd,0`. Only 1,860 of its 2,000 rows were read, and customer 10 got customer 150's grade (`stray_quotes_merge_csv_rows.py`).
A stray quote in the header put a row's cells into a column's name, and so into the bank's report.

**Cause.** The `csv` crate accepts text after a closing quote, so the second stray quote closed the first.

**Fix.** A small reader follows the quotes on their way to that crate (`data/src/source/csv.rs`). A quoted cell that spans lines must end at its closing quote, or the file is refused with the row's number.
Cells on one line, such as `"Best" Bakery`, still read. A line break within a column's name is refused too.

If the second stray quote is the last byte of a cell in the same column, the file is valid CSV with one long cell. That cell is refused if it has three lines or more, at least eight delimiters, and on every line just as many as rows would have left there.

**What remains.** That last rule misses two neighbouring rows, and rows that have quoted delimiters of their own, since a sound address can look the same.

**Test.** `misreadings::two_stray_quotes_do_not_swallow_the_rows_between_them`, in `data`.

**Attacked.** An independent review read the reader of quotes, at the edges of reads and after a byte order mark, and reran its test. It found nothing new.

**Cost.** CSV that has quotes is passed over once more, which was not timed. A header whose names are wrapped over two lines must be renamed.

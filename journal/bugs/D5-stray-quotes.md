# D5. Two stray quotes gave one customer another's cells

Found by the review of 1.0.0.

**How it showed.** A file had `10,"Best Bakery,59` and later `150,"Toms Ltd,0`. Only 1,860 of its 2,000 rows were read, and customer 10 got customer 150's grade (`stray_quotes_merge_csv_rows.py`).
A stray quote in the header put a row's cells into a column's name, and so into the bank's report.

**Cause.** The `csv` crate accepts text after a closing quote, so the second stray quote closed the first.

**Fix.** A small reader follows the quotes on their way to that crate (`data/src/source/csv.rs`). A quoted cell that spans lines must end at its closing quote, or the file is refused with the row's number.
Cells on one line, such as `"Best" Bakery`, still read. A line break within a column's name is refused too.

If the second stray quote is the last byte of a cell in the same column, the file is valid CSV with one long cell. That cell is refused if, with its quotes taken for stray, its first and last lines would make whole rows.
The first version of this rule asked for three lines and eight delimiters, to spare addresses, and so missed two neighbouring rows, a blank line between them, and lines that end in a carriage return alone.
The second spared any such cell if one of its rows would have words for its ID, and so lost rows in a file that mixes the two kinds of ID, or has an empty ID or a line of totals.
An address is now spared only if all of those rows would have words for IDs, and no other row of the file has.

**Where no fix is possible.** `1,"12 High St` and then `London, UK"`, among numbered rows, is one customer with an address. It is also customer 1 and a customer called `London`, with two stray quotes.
The bytes are the same, so a reader that accepts sound CSV must take the first meaning. The README lists this among the limits.

**Tests.** `misreadings::two_stray_quotes_do_not_swallow_the_rows_between_them` and `two_stray_quotes_on_neighbouring_rows_do_not_make_one_row_of_them`, in `data`.

**Attacked.** An independent review read the reader of quotes, at the edges of reads and after a byte order mark, and reran its test. It found nothing new.
An independent tester of the second rule lost 300 rows to it, with one row of bare delimiters between the quotes. The present rule refuses that file.

**Cost.** CSV that has quotes is passed over once more, which was not timed. A header whose names are wrapped over two lines must be renamed.
A narrow table that has words for IDs can be refused for a sound address of several lines. The error says to join the lines, or to use Parquet.

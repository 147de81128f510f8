//! What stays the same in some rows when their file is saved again.

use arrow_array::{Array, cast::AsArray};
use arrow_cast::display::array_value_to_string;

use super::Rows;

/// A spreadsheet or a 32-bit float keeps no more.
const SIGNIFICANT_DIGITS: u32 = 6;

impl Rows {
    /// The significant digits of each number in a line, in rising order. They do not depend on the file's format, the
    /// order of its columns or the way in which it writes numbers. Words and dates have too many forms, and are left out.
    pub fn digits_of_numbers(&self, line: usize) -> Vec<u32> {
        let cells = self.0.columns()[..self.0.num_columns() - 1].iter().filter(|it| it.is_valid(line));
        let mut digits = Vec::from_iter(cells.filter_map(|cells| match cells.as_binary_opt::<i32>() {
            Some(text) => significant_digits(text.value(line)),
            None => significant_digits(array_value_to_string(cells, line).ok()?.as_bytes()),
        }));
        digits.sort_unstable();
        digits
    }
}

/// `1,250.00`, `1250` and `1.25e3` all give 125000. Zero gives nothing, like a cell that is no number.
fn significant_digits(cell: &[u8]) -> Option<u32> {
    let from_a_digit = &cell[cell.iter().position(u8::is_ascii_digit)?..];
    let mantissa = from_a_digit.split(|it| it.eq_ignore_ascii_case(&b'e')).next()?;
    let is_a_date = mantissa.iter().any(|it| b"-/:".contains(it) || it.is_ascii_alphabetic())
        || mantissa.iter().filter(|&&it| it == b'.').count() == 2 && !mantissa.contains(&b',');
    let digits = mantissa.iter().filter(|it| it.is_ascii_digit()).map(|it| u32::from(it - b'0'));
    let padded = digits.skip_while(|&it| it == 0).chain(std::iter::repeat(0));
    let rounded = (padded.take(SIGNIFICANT_DIGITS as usize + 1).fold(0, |sum, it| 10 * sum + it) + 5) / 10;
    let carried = if rounded == 10_u32.pow(SIGNIFICANT_DIGITS) { rounded / 10 } else { rounded };
    (carried > 0 && !is_a_date).then_some(carried)
}

#[test]
fn a_number_has_the_same_digits_however_it_is_written() {
    let digits = |cell: &str| significant_digits(cell.as_bytes());
    for cell in ["1250", "1,250.00", "1.250,0", "$1 250", "1.25E+3", "1249.99999", "12.5%"] {
        assert_eq!(digits(cell), Some(125_000), "{cell}");
    }
    assert_eq!(["0.99999999", "1", "1251"].map(digits), [100_000, 100_000, 125_100].map(Some));
    for cell in ["", "NA", "true", "0.0", "2026-01-05", "5/1/26", "05.01.2026", "12:30"] {
        assert_eq!(digits(cell), None, "{cell}");
    }
}

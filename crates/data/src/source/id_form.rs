//! How IDs are written: the form that a description asks for, and the marks that a spreadsheet leaves on them.

use serde::{Deserialize, Serialize};

/// What the ID's cell holds in a row of totals, by its [`charter::column_key`].
const TOTALS: [&str; 20] = [
    "total",
    "totals",
    "grandtotal",
    "subtotal",
    "totalresult",
    "sum",
    "summe",
    "gesamt",
    "gesamtsumme",
    "gesamtergebnis",
    "totale",
    "totaal",
    "totaux",
    "totalgeneral",
    "totalgeral",
    "suma",
    "razem",
    "итого",
    "合計",
    "合计",
];

/// Rewrites a table's IDs as the consortium writes them. The steps are taken in the order of the fields.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct IdForm {
    /// Drops the `.0` of `42.0`. It is for updates whose table is known to have no such IDs.
    #[serde(skip)]
    pub drops_fraction: bool,
    /// Characters to drop.
    remove: String,
    lowercase: bool,
    /// Whether an ID of digits is a number, so that `042` is `42`.
    integers: bool,
    /// An ID of fewer digits is padded with zeros.
    digits: u8,
}

/// The ID is written as a float, and is too long for one to hold exactly. So it may be a neighbour's.
pub(super) struct Rounded;

/// The end of an ID that is written like a number with a fraction, such as `2.710`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Decimals {
    count: u8,
    ends_in_zero: bool,
}

impl Decimals {
    /// Its place in a set of counts.
    pub fn bit(self) -> u32 {
        1 << self.count
    }

    /// Whether a float may have made it of an ID with one of these counts, by dropping zeros or adding them.
    pub fn may_come_from(self, counts: u32) -> bool {
        counts != 0 && counts & self.bit() == 0 && (self.ends_in_zero || counts > self.bit())
    }
}

impl IdForm {
    /// `None` unless the ID is written like a number with a fraction, whose mark this form removes.
    pub(super) fn decimals(&self, id: &str) -> Option<Decimals> {
        let (whole, fraction) =
            id.trim().split_once(|it| matches!(it, '.' | ',') && self.remove.contains(it))?;
        let decimals =
            Decimals { count: fraction.len().min(31) as u8, ends_in_zero: fraction.ends_with('0') };
        (is_digits(whole.strip_prefix('-').unwrap_or(whole)) && is_digits(fraction)).then_some(decimals)
    }

    /// Whether this number is another ID as a number than as text, as `42.0` is if the point is removed.
    pub(super) fn confuses(&self, number: &str) -> bool {
        let number = number.trim();
        without_fraction(number).is_some_and(|whole| self.remove.contains(&number[whole.len()..][..1]))
    }

    /// Like [`Self::confuses`] for a number in JSON, whose writer may have added zeros to a fraction, or dropped them.
    pub(super) fn confuses_bare(&self, number: &str) -> bool {
        self.remove.contains('.') && number.contains('.')
    }

    pub(super) fn may_confuse(&self) -> bool {
        self.remove.contains(['.', ','])
    }

    pub(super) fn apply(&self, id: &str, formed: &mut String) -> Result<(), Rounded> {
        let kept = id.chars().filter(|&letter| !self.remove.contains(letter));
        formed.clear();
        if self.lowercase {
            formed.extend(kept.flat_map(char::to_lowercase))
        } else {
            formed.extend(kept)
        }
        let is_numeric = self.drops_fraction || self.integers || self.digits > 0;
        if let Some(whole) = without_fraction(formed.trim()).filter(|_| is_numeric) {
            if !whole.parse::<i64>().is_ok_and(|it| it.unsigned_abs() < 1 << f64::MANTISSA_DIGITS) {
                return Err(Rounded);
            }
            *formed = whole.into();
        }
        if is_digits(formed) {
            let zeros =
                if self.integers { formed.len() - formed.trim_start_matches('0').len().max(1) } else { 0 };
            let padding = usize::from(self.digits).saturating_sub(formed.len() - zeros);
            formed.replace_range(..zeros, &"0".repeat(padding));
        }
        Ok(())
    }
}

/// What is left of an ID in any form, for telling its owner that an [`IdForm`] would match more customers.
pub(super) fn loosely(id: &str) -> String {
    let id = without_fraction(id.trim()).unwrap_or(id);
    charter::plain_letters(id).filter(|letter| letter.is_alphanumeric()).skip_while(|&it| it == '0').collect()
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// The `42` of `42.0` or `42,00`. Three zeros may be thousands, and a few more a suffix. Oracle's NUMBER has ten or more.
pub(crate) fn without_fraction(id: &str) -> Option<&str> {
    let rest = id.trim_end_matches('0');
    let whole = rest.strip_suffix(['.', ',']).filter(|_| matches!(id.len() - rest.len(), 1 | 2 | 9..))?;
    is_digits(whole.strip_prefix('-').unwrap_or(whole)).then_some(whole)
}

/// Whether a spreadsheet has cut it short, as in `4.00012E+11`.
pub(super) fn has_lost_digits(id: &str) -> bool {
    let [first, rest @ .., b'E' | b'e', b'+', b'0'..=b'9', b'0'..=b'9'] = id.as_bytes() else { return false };
    first.is_ascii_digit()
        && matches!(rest, [] | [b'.' | b',', ..])
        && rest.iter().skip(1).all(u8::is_ascii_digit)
}

/// Whether it looks as if a program had formatted it: padded, quoted, with a fraction, or in thousands.
pub(crate) fn looks_formatted(id: &str) -> bool {
    id.starts_with(['\'', '"', '=', '\u{feff}'])
        || id.trim().len() < id.len()
        || without_fraction(id).is_some()
        || matches!(id.as_bytes(), [.., b',', _, _, _]) && id.split(',').all(is_digits)
}

/// Whether it is more like a note, or a line of an address, than like an ID.
pub(crate) fn is_words(id: &[u8]) -> bool {
    let id = id.trim_ascii();
    id.contains(&b' ') || !id.is_empty() && !has_digit(id)
}

fn has_digit(id: &[u8]) -> bool {
    id.iter().any(u8::is_ascii_digit)
}

/// Whether a cell labels a row of totals.
pub(super) fn says_total(cell: &[u8]) -> bool {
    let is_total =
        |text: &str| TOTALS.contains(&charter::column_key(text.trim_matches([':', '*', ' '])).as_str());
    cell.len() < 24 && !has_digit(cell) && str::from_utf8(cell).is_ok_and(is_total)
}

/// Whether an ID is a bare word. Among such IDs, `total` may be a customer.
pub(super) fn is_name(id: &[u8]) -> bool {
    !id.is_empty() && id.iter().all(u8::is_ascii_alphabetic) && !id.iter().all(u8::is_ascii_hexdigit)
}

/// For a word of three letters or more, a bit that says how it uses capitals. It is 0 for anything else.
pub(super) fn capitals_of(word: &[u8]) -> u8 {
    let are = |letters: &[u8], case: fn(&u8) -> bool| letters.iter().all(case);
    match word {
        [] | [_] | [_, _] => 0,
        _ if are(word, u8::is_ascii_lowercase) => 1,
        _ if are(word, u8::is_ascii_uppercase) => 2,
        [first, rest @ ..] if first.is_ascii_uppercase() && are(rest, u8::is_ascii_lowercase) => 4,
        _ => 0,
    }
}

/// The `ann` of an ID that someone may have chosen, as `ann7` or `ann1984`. A code's number is padded, or longer.
pub(super) fn name_before_number(id: &[u8]) -> Option<&[u8]> {
    let (name, number) = id.split_at(id.iter().position(u8::is_ascii_digit)?);
    (is_name(name) && number.len() <= 4 && number[0] != b'0' && number.iter().all(u8::is_ascii_digit))
        .then_some(name)
}

//! When two spellings are one category.

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use xxhash_rust::xxh3::xxh3_64;

/// The hash of a string, so that a category costs eight bytes however long its name is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Category(pub u64);

impl Category {
    pub fn named(name: &[u8]) -> Self {
        Self(xxh3_64(name))
    }
}

/// Writes what all spellings of a name share. Capitals, accents, padding and what joins its words do not count, nor
/// the zeros of `07` and `7.0`. Other signs do, as in `A+` and `A-`. Bins store hashes of the result, so it must never change.
pub(super) fn plain<'a>(name: &[u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.clear();
    // Every rare name of a table comes this way, and nearly all need no more than this pass, which has no branches.
    let (mut is_simple, mut last) = (true, b' ');
    buffer.extend(name.iter().map(|&byte| {
        let plain = SIMPLE[usize::from(byte)];
        is_simple &= (plain != 0) & ((plain != b' ') | (last != b' '));
        last = plain;
        plain
    }));
    if !is_simple {
        rewrite(name, buffer);
    }
    without_idle_zeros(buffer.trim_ascii())
}

/// The lower case of each byte that needs nothing else, and 0 for the others.
const SIMPLE: [u8; 256] = {
    let (mut table, mut byte) = ([0; 256], b' ');
    while byte <= b'~' {
        table[byte as usize] = if matches!(byte, b'-' | b'_' | b'"') { 0 } else { byte.to_ascii_lowercase() };
        byte += 1;
    }
    table
};

fn rewrite(name: &[u8], buffer: &mut Vec<u8>) {
    buffer.clear();
    if !name.is_ascii()
        && let Ok(name) = str::from_utf8(name)
    {
        let typed = |letter| match letter {
            '\u{2010}'..='\u{2015}' | '\u{2212}' => '-',
            '\u{2018}' | '\u{2019}' => '\'',
            other => other,
        };
        buffer.extend(String::from_iter(charter::plain_letters(name).map(typed)).bytes());
    } else {
        buffer.extend(name.iter().map(u8::to_ascii_lowercase));
    }
    for at in 0..buffer.len() {
        let is_letter = |at: usize| buffer.get(at).is_some_and(u8::is_ascii_alphabetic);
        let joins = b"-_".contains(&buffer[at]) && is_letter(at.wrapping_sub(1)) && is_letter(at + 1);
        if joins || buffer[at] == b'"' || buffer[at].is_ascii_control() {
            buffer[at] = b' ';
        }
    }
    buffer.dedup_by(|next, last| [*next, *last] == *b"  ");
}

fn without_idle_zeros(name: &[u8]) -> &[u8] {
    let (whole, rest) = name.split_at(name.iter().take_while(|byte| byte.is_ascii_digit()).count());
    if whole.is_empty() || !matches!(rest, [] | [b'.' | b',', b'0'] | [b'.' | b',', b'0', b'0']) {
        return name;
    }
    &whole[whole.iter().position(|&digit| digit != b'0').unwrap_or(whole.len() - 1)..]
}

/// The likeliest other spellings of a name, for bins that know their categories only as they were written.
pub(super) fn respellings(name: &[u8]) -> Vec<Category> {
    let name = String::from_utf8_lossy(name.trim_ascii());
    let (lower, upper) = (name.to_lowercase(), name.to_uppercase());
    let title = upper.chars().take(1).chain(lower.chars().skip(1)).collect();
    let number = String::from_utf8_lossy(without_idle_zeros(name.as_bytes())).parse::<u64>();
    let padded = number.into_iter().flat_map(|number| (1..10).map(move |width| format!("{number:0width$}")));
    let both_forms = |it: String| [String::from_iter(it.nfc()), String::from_iter(it.nfd())];
    let spellings = [lower, upper, title, name.to_string()].into_iter().flat_map(both_forms).chain(padded);
    spellings.map(|it| Category::named(it.as_bytes())).collect()
}

//! Counting by category, for a command that reads a column of them and trains nothing on it.

use std::collections::BTreeMap;

use super::{
    categories::{NULLS, TRUTHS},
    spelling::plain,
};

/// Plain spellings that leave a column of yes and no a flag, though each is a group of its own.
const UNKNOWNS: [&str; 7] = ["unknown", "unk", "?", "declined", "refused", "missing", "none"];
/// The pairs of spellings for no and yes that may also be groups of their own.
const SIGNS: [[&str; 2]; 2] = [["f", "t"], ["0", "1"]];

/// A value for each category of one column, under the spelling that came first.
#[derive(Clone, Default)]
pub struct ByCategory<T> {
    /// By plain spelling. Nulls go by the empty one.
    found: BTreeMap<Vec<u8>, (String, T)>,
    buffer: Vec<u8>,
}

impl<T: Default> ByCategory<T> {
    pub fn count(&self) -> usize {
        self.found.len()
    }

    pub fn entry(&mut self, cell: String) -> &mut T {
        let key = plain(cell.as_bytes(), &mut self.buffer);
        let key = if is_among(key, &NULLS) { Vec::new() } else { key.to_vec() };
        &mut self.found.entry(key).or_insert_with(|| (cell.trim().into(), T::default())).1
    }

    /// Each value with its category's name, or `None` for the nulls. `Y`, `yes` and `true` get one name, and so do `N`, `no` and
    /// `false`. A letter or digit such as `F` or `0` may well be a group of its own, so it joins them only if the column is a flag:
    /// one that has nothing else, or that has both no and yes in two spellings.
    pub fn named(self) -> Vec<(Option<String>, T)> {
        let truth = |key: &[u8]| TRUTHS.iter().position(|words| is_among(key, words));
        let has_only_truths =
            self.found.keys().all(|key| key.is_empty() || is_among(key, &UNKNOWNS) || truth(key).is_some());
        let is_a_code = |key: &[u8]| matches!(key, [b'a'..=b'z']) && truth(key).is_none() && key != b"u";
        let codes = self.found.keys().filter(|key| is_a_code(key)).count();
        // Among several other letters, `Y` and `N` are codes too.
        let is_word = |key: &[u8]| !is_among(key, SIGNS.as_flattened()) && (key.len() > 1 || codes < 2);
        let has_both_words =
            (0..2).all(|of| self.found.keys().any(|key| is_word(key) && truth(key) == Some(of)));
        let has = |key: &&str| self.found.contains_key(key.as_bytes());
        // Beside `2`, the digits are a scale's. Beside any other letter but `U` for unknown, `F` and `T` are codes.
        let is_of_a_series = |no: &str| if no == "0" { has(&"2") } else { codes > 0 };
        let is_a_pair = |pair: &[&str; 2]| pair.iter().all(has) && !is_of_a_series(pair[0]);
        let pairs = Vec::from_iter(SIGNS.into_iter().filter(is_a_pair));
        let is_paired =
            |key: &[u8]| pairs.len() + usize::from(has_both_words) > 1 && is_among(key, pairs.as_flattened());
        let mut names = [None, None];
        let name = |(key, (name, value)): (Vec<u8>, (String, T))| match truth(&key)
            .filter(|_| has_only_truths || is_word(&key) || is_paired(&key))
        {
            Some(truth) => (Some(names[truth].get_or_insert(name).clone()), value),
            None => ((!key.is_empty()).then_some(name), value),
        };
        self.found.into_iter().map(name).collect()
    }
}

fn is_among(key: &[u8], words: &[&str]) -> bool {
    words.iter().any(|word| word.as_bytes() == key)
}

#[test]
fn the_spellings_of_a_category_are_one_group_and_only_a_flag_has_words_for_yes() {
    let groups = |cells: &[&str]| {
        let (mut column, mut sums) = (ByCategory::<u32>::default(), BTreeMap::<_, u32>::new());
        cells.iter().for_each(|&cell| *column.entry(cell.into()) += 1);
        column.named().into_iter().for_each(|(name, count)| *sums.entry(name).or_default() += count);
        Vec::from_iter(sums.into_iter().map(|(name, count)| format!("{} {count}", name.unwrap_or_default())))
    };
    assert_eq!(groups(&["F", "f ", "M", "m", "N", "", "NULL"]), [" 2", "F 2", "M 2", "N 1"]);
    assert_eq!(groups(&["Y", "yes", "TRUE", "N", "no", ""]), [" 1", "N 2", "TRUE 3"]);
    assert_eq!(groups(&["Y", "yes", "N", "no", "F", "other"]), ["F 1", "N 2", "Y 2", "other 1"]);
    assert_eq!(groups(&["1", "T", "yes", "0", "no", "Unknown"]), ["0 2", "1 3", "Unknown 1"]);
    assert_eq!(groups(&["Y", "N", "T", "F", "U"]), ["F 2", "T 2", "U 1"]);
    assert_eq!(groups(&["Y", "N", "0", "1", "F", "M"]), ["0 2", "1 2", "F 1", "M 1"]);
    assert_eq!(groups(&["0", "1", "F", "M"]).len(), 4);
    assert_eq!(groups(&["0", "1", "2", "yes", "no"]).len(), 5);
    for codes in ["A B C D E F N T U Y", "M F T N Y", "F M T 0 1", "A B N Y 0 1", "A B N NO"] {
        let codes = Vec::from_iter(codes.split(' '));
        assert_eq!(groups(&codes).len(), codes.len(), "{codes:?}");
    }
    assert_eq!(groups(&["Métis", "METIS", "07", "7"]), ["07 2", "Métis 2"]);
}

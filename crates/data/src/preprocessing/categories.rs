//! The frequent categories have a byte and an input each. The rest, and the unseen, share "other".

use std::{cmp::Reverse, ops::Range};

use serde::{Deserialize, Serialize};

use super::{
    MIN_TO_LEARN, MISSING, SAMPLE_ROWS, is_common,
    spelling::{self, Category},
};
use crate::source::{Cells, Misfit, NO_NUMBER, Notation, unless_null};

pub(crate) const MAX_FREQUENT: usize = 24;
pub const OTHER: u8 = 1;
pub(super) const FIRST_FREQUENT: u8 = 2;
/// [Plain](spelling::plain) spellings of no and of yes.
pub(super) const TRUTHS: [[&str; 5]; 2] = [["n", "no", "f", "false", "0"], ["y", "yes", "t", "true", "1"]];
/// Plain spellings that are nulls, unless the model knows them as categories.
pub(super) const NULLS: [&str; 7] = ["", "n/a", "#n/a", "<na>", "nan", "null", "(null)"];

/// For each sampled value, the hash of its plain spelling, and that of its own.
pub(super) type Names = Vec<[Category; 2]>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CategoryBins {
    frequent: Vec<Category>,
    /// Whether "other" is common enough to train an input. If not, it decodes to all zeros.
    other_is_common: bool,
    /// Bins from before release 5.0.0 have none, and go on matching names exactly.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    spellings: Option<Spellings>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Spellings {
    /// The byte for each plain spelling. Of two entries, the first counts.
    plain: Vec<(Category, u8)>,
    /// The share of values that are "other", with a margin for the sample's error.
    other_share: f64,
}

/// One spelling that may get a byte.
struct Candidate {
    name: Category,
    plain: Category,
    rows: usize,
    /// Whether another spelling of it is commoner.
    is_variant: bool,
}

impl CategoryBins {
    pub fn fit(mut names: Names, sampled_rows: usize) -> Self {
        names.sort_unstable();
        let is_frequent = |rows: usize| rows > 1 && is_common(rows, sampled_rows);
        let mut chosen = candidates(&names, is_frequent);
        chosen.sort_by_key(|it| (Reverse(it.rows), it.name));
        // It takes two categories to tell customers apart, so less is asked of those: "Y" may be rare beside "N".
        let count = chosen.iter().enumerate();
        let count =
            count.take_while(|(at, it)| is_frequent(it.rows) || *at < 2 && it.rows >= MIN_TO_LEARN).count();
        chosen.truncate(count);
        chosen.sort_by_key(|it| it.is_variant);
        chosen.truncate(MAX_FREQUENT);
        chosen.sort_by_key(|it| (Reverse(it.rows), it.name));

        let mut plain: Vec<_> = chosen.iter().map(|it| it.plain).zip(FIRST_FREQUENT..).collect();
        let is_known = |name: Category| plain.iter().any(|it| it.0 == name);
        let (values, others) = (names.len(), names.iter().filter(|[plain, _]| !is_known(*plain)).count());
        let other_is_common = is_common(others, sampled_rows) || chosen.len() == 1 && others >= MIN_TO_LEARN;
        if !other_is_common {
            plain.extend(words_of_a_flag(&plain, values < sampled_rows));
        }
        let unsampled = if sampled_rows < SAMPLE_ROWS { 0 } else { 3 };
        let other_share = 1.25 * (others + unsampled) as f64 / values.max(1) as f64;
        Self {
            frequent: chosen.iter().map(|it| it.name).collect(),
            other_is_common,
            spellings: Some(Spellings { plain, other_share }),
        }
    }

    /// The bytes that have an input each. There are none if the column cannot tell customers apart.
    pub fn one_hot_bytes(&self) -> Range<u8> {
        let first = if self.other_is_common { OTHER } else { FIRST_FREQUENT };
        let bytes = first..self.bytes_end();
        if bytes.len() > 1 { bytes } else { 0..0 }
    }

    /// Every byte that these bins give is below this.
    pub fn bytes_end(&self) -> u8 {
        FIRST_FREQUENT + self.told_apart() as u8
    }

    pub fn told_apart(&self) -> usize {
        self.frequent.len().min(MAX_FREQUENT)
    }

    /// How many of so many rows, with so many values, may be expected to be "other".
    pub fn expected_others(&self, rows: u64, values: u64) -> f64 {
        match &self.spellings {
            Some(spellings) => spellings.other_share * values as f64,
            None if self.other_is_common => values as f64,
            None => super::COMMON_SHARE * rows as f64,
        }
    }

    pub fn matches_only_exactly(&self) -> bool {
        self.spellings.is_none()
    }

    pub fn knows_another_spelling_of(&self, name: &[u8]) -> bool {
        spelling::respellings(name).iter().any(|it| self.frequent.contains(it))
    }

    /// One rule for Parquet and CSV, since an update need not come in its table's format.
    pub fn bin(&self, cells: &Cells) -> Result<Vec<u8>, Misfit> {
        let Some(names) = cells.text() else {
            // A column of another type will do only if it is all null.
            let filled = cells.numbers(Notation::default())?.iter().position(|number| !number.is_nan());
            return filled.map_or(Ok(vec![MISSING; cells.len()]), |at| Err(Misfit(at)));
        };
        // Names recur, and recalling one by its hash costs less than even the search for a frequent one.
        let (mut recent, mut buffer) = (vec![None; cells.len().next_power_of_two()], Vec::new());
        let mut byte = |name: &[u8]| {
            let category = Category::named(name);
            let slot = category.0 as usize & (recent.len() - 1);
            match recent[slot] {
                Some((seen, byte)) if seen == category => byte,
                _ => recent[slot].insert((category, self.byte_of(name, &mut buffer))).1,
            }
        };
        Ok(names.iter().map(|name| name.map_or(MISSING, &mut byte)).collect())
    }

    /// A name that these bins know is taken as it is written, even if it is padded or is `NA`. Any other is read as
    /// CSV would read it, and failing that by its plain spelling.
    #[inline]
    fn byte_of(&self, name: &[u8], buffer: &mut Vec<u8>) -> u8 {
        let exact = |name| Some(self.byte(Category::named(name))).filter(|&byte| byte != OTHER);
        exact(name).unwrap_or_else(|| {
            let Some(trimmed) = unless_null(name) else { return MISSING };
            let known = (trimmed.len() < name.len()).then(|| exact(trimmed)).flatten();
            known.or_else(|| self.spellings.as_ref()?.byte_of(trimmed, buffer)).unwrap_or(OTHER)
        })
    }

    /// The category that [`Self::bin`] takes a name for, or `None` for a null.
    pub fn read(&self, name: &[u8]) -> Option<Category> {
        match self.byte_of(name, &mut Vec::new()) {
            OTHER => unless_null(name).map(Category::named),
            byte => self.category(byte),
        }
    }

    /// The byte that these bins give to one of `old`'s. Its "other" may be any category that it did not know.
    pub fn translate(&self, old: &Self, byte: u8, now: u8) -> u8 {
        let respelt = || {
            let (plain, _) = old.spellings.as_ref()?.plain.iter().find(|it| it.1 == byte)?;
            self.spellings.as_ref()?.byte(*plain)
        };
        match (old.category(byte).map(|before| self.byte(before)), self.category(now)) {
            (Some(OTHER), _) => respelt().unwrap_or(OTHER),
            (Some(byte), _) => byte,
            (None, Some(category)) if old.byte(category) == OTHER => now,
            (None, _) => OTHER,
        }
    }

    /// No two are equal, so a sum finds the one. A search would stop at a place that the processor cannot predict.
    fn byte(&self, category: Category) -> u8 {
        let places = self.frequent.iter().take(MAX_FREQUENT).zip(1u64..);
        OTHER + places.map(|(&it, place)| if it == category { place } else { 0 }).sum::<u64>() as u8
    }

    fn category(&self, byte: u8) -> Option<Category> {
        self.frequent.get(usize::from(byte.checked_sub(FIRST_FREQUENT)?)).copied()
    }
}

impl Spellings {
    fn byte_of(&self, name: &[u8], buffer: &mut Vec<u8>) -> Option<u8> {
        let plain = spelling::plain(name, buffer);
        let is_null = || NULLS.iter().any(|null| null.as_bytes() == plain);
        self.byte(Category::named(plain)).or_else(|| is_null().then_some(MISSING))
    }

    fn byte(&self, plain: Category) -> Option<u8> {
        self.plain.iter().find(|it| it.0 == plain).map(|it| it.1)
    }
}

/// Two spellings that are both frequent may be two codes, as `a` and `A` are in some schemes, so each is a candidate.
/// A rare spelling is a slip, and counts towards the commonest. The names must be sorted.
fn candidates(names: &Names, is_frequent: impl Fn(usize) -> bool) -> Vec<Candidate> {
    let candidate = |same: &[[Category; 2]]| Candidate {
        plain: same[0][0],
        name: same[0][1],
        rows: same.len(),
        is_variant: true,
    };
    let merge = |alike: &[[Category; 2]]| {
        let mut alike: Vec<_> = alike.chunk_by(|a, b| a == b).map(candidate).collect();
        alike.sort_by_key(|it| (Reverse(it.rows), it.name));
        let slips = alike.split_off(alike.partition_point(|it| is_frequent(it.rows)).max(1));
        alike[0].rows += slips.iter().map(|it| it.rows).sum::<usize>();
        alike[0].is_variant = false;
        alike
    };
    names.chunk_by(|a, b| a[0] == b[0]).flat_map(merge).collect()
}

/// If a column only says yes or no, these are the bytes of the other ways to say so. One that is "Y" or empty
/// reaches the model only by whether it is null, so there an "N" must be a null, or it would count as a "Y".
fn words_of_a_flag(known: &[(Category, u8)], has_nulls: bool) -> Vec<(Category, u8)> {
    let named = |word: &&str| Category::named(word.as_bytes());
    let [no, yes] = TRUTHS
        .map(|words| known.iter().find(|it| words.iter().any(|word| named(word) == it.0)).map(|it| it.1));
    let meanings: &[(&[&str], u8)] = match (known, no, yes) {
        ([_, _], Some(no), Some(yes)) => &[(&TRUTHS[0], no), (&TRUTHS[1], yes)],
        ([_], None, Some(yes)) if has_nulls => {
            &[(&TRUTHS[0], MISSING), (&NO_NUMBER, MISSING), (&TRUTHS[1], yes)]
        }
        ([_], None, None) if has_nulls => &[(&["no", "false"], MISSING), (&NO_NUMBER, MISSING)],
        _ => &[],
    };
    meanings.iter().flat_map(|&(words, byte)| words.iter().map(move |word| (named(word), byte))).collect()
}

//! The frequent categories have a byte and an input each. The rest, and the unseen, share "other".

use std::{cmp::Reverse, ops::Range};

use serde::{Deserialize, Serialize};

use super::{MISSING, is_common};
use crate::source::{Category, Cells, Misfit};

pub(crate) const MAX_FREQUENT: usize = 24;
pub(crate) const OTHER: u8 = 1;
const FIRST_FREQUENT: u8 = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CategoryBins {
    frequent: Vec<Category>,
    /// Whether "other" is common enough to train an input. If not, it decodes to all zeros.
    other_is_common: bool,
}

impl CategoryBins {
    pub fn fit(mut sample: Vec<Category>, sampled_rows: usize) -> Self {
        sample.sort_unstable();
        let mut groups: Vec<&[Category]> = sample.chunk_by(|a, b| a == b).collect();
        groups.retain(|group| group.len() > 1 && is_common(group.len(), sampled_rows));
        groups.sort_by_key(|group| Reverse(group.len()));
        groups.truncate(MAX_FREQUENT);
        let others = sample.len() - groups.iter().map(|group| group.len()).sum::<usize>();
        Self {
            frequent: groups.iter().map(|group| group[0]).collect(),
            other_is_common: is_common(others, sampled_rows),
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
        FIRST_FREQUENT + self.frequent.len().min(MAX_FREQUENT) as u8
    }

    /// One rule for Parquet and CSV, since an update need not come in its table's format. A name that these bins
    /// know is taken as it is written, even if it is padded or is `NA`. Any other is read as CSV would read it.
    pub fn bin(&self, cells: &Cells) -> Result<Vec<u8>, Misfit> {
        let Some(names) = cells.text() else {
            // A column of another type will do only if it is all null.
            return cells.categories(0..cells.len()).map(|nulls| vec![MISSING; nulls.len()]);
        };
        let byte = |name: &[u8]| match self.byte(Category::named(name)) {
            OTHER => Category::tidied(name).map_or(MISSING, |category| self.byte(category)),
            known => known,
        };
        Ok(names.iter().map(|name| name.map_or(MISSING, byte)).collect())
    }

    /// The category that [`Self::bin`] takes a name for, or `None` for a null.
    pub fn read(&self, name: &[u8]) -> Option<Category> {
        Some(Category::named(name)).filter(|it| self.frequent.contains(it)).or_else(|| Category::tidied(name))
    }

    /// The byte that these bins give to one of `old`'s. Its "other" may be any category that it did not know.
    pub fn translate(&self, old: &Self, byte: u8, now: u8) -> u8 {
        match (old.category(byte), self.category(now)) {
            (Some(before), _) => self.byte(before),
            (None, Some(category)) if old.byte(category) == OTHER => now,
            (None, _) => OTHER,
        }
    }

    fn byte(&self, category: Category) -> u8 {
        let mut bytes = (FIRST_FREQUENT..u8::MAX).zip(&self.frequent);
        bytes.find(|(_, frequent)| **frequent == category).map_or(OTHER, |(byte, _)| byte)
    }

    fn category(&self, byte: u8) -> Option<Category> {
        self.frequent.get(usize::from(byte.checked_sub(FIRST_FREQUENT)?)).copied()
    }
}

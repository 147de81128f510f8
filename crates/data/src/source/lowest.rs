//! Samples of a file's customers: those whose keys are lowest, who are the same in any order of its rows.
//! In a dated table each row counts as a customer, by its [own key](super::dated::row_key).

use bytes::{Buf, BufMut};
use charter::CustomerKey;
use rayon::prelude::*;

use super::{Batch, Misfit, Source, Stretch, first_error, id_form::without_fraction};
use crate::{DataError, LABEL_COLUMN, Problem};

#[derive(Clone)]
pub(super) struct Lowest {
    /// Each with the number of its row, and any label.
    kept: Vec<(CustomerKey, u64, bool)>,
    most: usize,
    /// No key with a higher prefix can be among them.
    highest: u64,
    ids: OddIds,
}

/// What any of a file's IDs is like.
#[derive(Clone, Copy, Default)]
pub(crate) struct OddIds {
    /// Like `42.0`, even in its final form.
    pub has_fractions: bool,
    /// See [`super::Ids::first_dotted`].
    pub has_dotted: bool,
    /// A bit for each count of [decimals](super::Ids::decimals).
    pub decimals: u32,
}

impl Lowest {
    pub fn new(most: usize, highest: u64) -> Self {
        Self { kept: Vec::new(), most, highest, ids: OddIds::default() }
    }

    /// It leaves out the labels.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = vec![u8::from(self.ids.has_fractions) | u8::from(self.ids.has_dotted) << 1];
        bytes.put_u32(self.ids.decimals);
        bytes.put_u64(self.highest);
        for (key, row, _) in &self.kept {
            bytes.put_u64(*row);
            bytes.put_slice(&key.0);
        }
        bytes
    }

    pub fn from_bytes(most: usize, mut bytes: &[u8]) -> Option<Self> {
        let (flags, decimals) = (bytes.try_get_u8().ok()?, bytes.try_get_u32().ok()?);
        let ids = OddIds { has_fractions: flags & 1 != 0, has_dotted: flags & 2 != 0, decimals };
        let mut found = Self { ids, ..Self::new(most, bytes.try_get_u64().ok()?) };
        while let Ok(row) = bytes.try_get_u64() {
            found.kept.push((CustomerKey(bytes.split_off(..32)?.try_into().ok()?), row, false));
        }
        Some(found)
    }

    /// An empty one that takes no key which this has ruled out.
    pub fn fork(&self) -> Self {
        Self { kept: Vec::new(), ..*self }
    }

    /// `label` is called for each row in turn. One that has none is left out.
    pub fn add(&mut self, batch: &Batch, mut label: impl FnMut() -> Option<bool>) {
        let ids = || batch.ids.text.iter().flatten();
        self.ids.has_dotted |= batch.ids.first_dotted.is_some();
        batch.ids.decimals.keys().for_each(|it| self.ids.decimals |= it.bit());
        self.ids.has_fractions |= !batch.ids.are_integers() && ids().any(|id| without_fraction(id).is_some());
        for (at, &key) in batch.ids.keys.iter().enumerate() {
            if let Some(label) = label().filter(|_| key.prefix() <= self.highest && !batch.is_deleted(at)) {
                self.kept.push((key, batch.row_number(at), label));
            }
        }
        self.trim();
    }

    pub fn join(&mut self, other: Self) {
        self.highest = self.highest.min(other.highest);
        self.kept.extend(other.kept.into_iter().filter(|it| it.0.prefix() <= self.highest));
        self.ids.has_fractions |= other.ids.has_fractions;
        self.ids.has_dotted |= other.ids.has_dotted;
        self.ids.decimals |= other.ids.decimals;
        self.trim();
    }

    fn trim(&mut self) {
        if self.kept.len() > self.most + self.most / 2 {
            self.highest = self.kept.select_nth_unstable(self.most).1.0.prefix();
            self.kept.truncate(self.most);
        }
    }
}

impl Source {
    /// A random sample of the file's customers, in the order of their keys.
    pub fn sample(&self, most: usize) -> Result<Vec<CustomerKey>, DataError> {
        Ok(self.lowest(&[], most)?.kept.into_iter().map(|(key, ..)| key).collect())
    }

    /// The [sample](Self::sample) in the file's order, each with its row counted from 0, and what all its IDs are like.
    pub(crate) fn sample_rows(&self, most: usize) -> Result<(Vec<(CustomerKey, u64)>, OddIds), DataError> {
        let Lowest { mut kept, ids, .. } = self.lowest(&[], most)?;
        kept.sort_unstable_by_key(|&(_, row, _)| row);
        Ok((kept.into_iter().map(|(key, row, _)| (key, row - 1)).collect(), ids))
    }

    /// A sample of the customers who have a label, with their labels.
    pub fn sample_labels(&self, most: usize) -> Result<Vec<(CustomerKey, bool)>, DataError> {
        self.require_undated().and_then(|()| self.require_labels())?;
        Ok(self.lowest(&[LABEL_COLUMN], most)?.kept.into_iter().map(|(key, _, label)| (key, label)).collect())
    }

    /// `label` is empty, or names the column of labels.
    fn lowest(&self, label: &[&str], most: usize) -> Result<Lowest, DataError> {
        // Keys are spread evenly, so the number of rows all but settles how high the sample reaches.
        let rows = if label.is_empty() { self.stretches().iter().map(Stretch::rows).sum() } else { 0 };
        let likely = (u64::MAX / rows.max(1)).saturating_mul((most + most / 8 + 100) as u64);
        let mut all = match self.sampled.get().filter(|it| label.is_empty() && it.most == most) {
            Some(sampled) => sampled.clone(),
            None => self.lowest_up_to(label, most, likely)?,
        };
        if all.kept.len() < most && likely < u64::MAX {
            all = self.lowest_up_to(label, most, u64::MAX)?;
        }
        all.kept.par_sort_unstable();
        all.kept.truncate(most);
        // A dated table has a check of its own.
        let repeat = all.kept.windows(2).find(|pair| pair[0].0 == pair[1].0).filter(|_| !self.is_dated());
        if let Some(&[(_, first, _), (_, row, _)]) = repeat {
            return Err(self.error(Problem::DuplicateRow { column: self.id_column(), row, first }));
        }
        Ok(all)
    }

    fn lowest_up_to(&self, label: &[&str], most: usize, highest: u64) -> Result<Lowest, DataError> {
        let (mut all, waves) = (Lowest::new(most, highest), self.waves(label.len()));
        let asked = waves.iter().flatten().filter(|it| label.is_empty() && !it.is_uncut());
        let mut answers = self.ask_for_lowest(asked, (most, highest));
        self.unless_changed(waves.iter().try_for_each(|wave| {
            let answered = Vec::from_iter(wave.iter().zip(&mut answers)).into_par_iter();
            let found =
                answered.map(|(it, answer)| answer.map_or_else(|| self.lowest_in(it, label, &all), Ok));
            for found in first_error(found)? {
                all.join(found);
            }
            Ok(())
        }))?;
        Ok(all)
    }

    pub(super) fn lowest_in(
        &self,
        stretch: &Stretch,
        label: &[&str],
        earlier: &Lowest,
    ) -> Result<Lowest, DataError> {
        self.fetch_ahead(stretch)?;
        let (mut found, mut labels) = (earlier.fork(), vec![Vec::new(); label.len()]);
        self.scan_stretch(
            stretch,
            (label, &mut labels),
            |labels, stored, first_row| {
                labels.extend(
                    stored
                        .cells()
                        .labels()
                        .map_err(|Misfit(at)| Problem::BadLabel { row: first_row + at as u64 })?,
                );
                Ok(())
            },
            |labels, batches| {
                let mut labels = labels.first_mut().map(|labels| labels.drain(..));
                for batch in batches {
                    found
                        .add(batch, || labels.as_mut().map_or(Some(false), |labels| labels.next().flatten()));
                }
                Ok(())
            },
        )?;
        Ok(found)
    }
}

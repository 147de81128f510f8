//! Noticing that most customers' rows have moved at once, as when IDs are shuffled or a unit changes.
//!
//! It compares the cells that the towers read, and not the embeddings that they make. The bank trains the
//! towers, and could shape them so that a halt answered a question about one customer.

use std::collections::BTreeMap;

use charter::Input;
use serde::{Deserialize, Serialize};

use super::{Bins, MISSING, Preprocessing};
use crate::{Change, Fall};

const CUSTOMERS: usize = 1024;
/// A column is judged only if this many customers have had some other value than its commonest.
const MIN_UNUSUAL: usize = 30;
/// Numbers are counted in bands of half a standard deviation.
const BAND: i32 = Input::ONE.0 as i32 / 2;
/// With this many different cells, a column is taken for a measurement, and not for a flag or a count.
pub(super) const MANY_VALUES: usize = 16;

/// The cells of those of a file's customers whose keys are lowest, who are much the same every night.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cohort(BTreeMap<u64, RowOfCells>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct RowOfCells(#[serde(with = "hex")] Vec<u8>);

impl Cohort {
    /// The highest prefix of a key that it would still take.
    pub fn highest(&self) -> u64 {
        self.0.keys().next_back().filter(|_| self.0.len() >= CUSTOMERS).copied().unwrap_or(u64::MAX)
    }

    pub fn offer(&mut self, prefix: u64, cells: &[u8]) {
        if prefix <= self.highest() {
            self.0.insert(prefix, RowOfCells(cells.into()));
            if self.0.len() > CUSTOMERS {
                self.0.pop_last();
            }
        }
    }

    /// Each with the prefix of its customer's key.
    pub fn rows(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.0.iter().map(|(&customer, row)| (customer, &row.0[..]))
    }

    /// Each cohort comes with the preprocessing that made its cells.
    pub fn changes(
        (earlier, old): (&Self, &Preprocessing),
        (now, new): (&Self, &Preprocessing),
    ) -> Vec<Change> {
        let rows = now.0.iter().filter_map(|(key, now)| Some((&earlier.0.get(key)?.0, &now.0)));
        let rows: Vec<_> = rows.collect();
        let (mut changes, mut has_moved, mut estranged) = (Vec::new(), vec![false; rows.len()], Vec::new());
        for (at, column) in new.columns.iter().enumerate() {
            let Some(old_at) = old.columns.iter().position(|old| old.name == column.name) else { continue };
            let mut pairs = Vec::new();
            for ((before, now), has_moved) in rows.iter().zip(&mut has_moved) {
                let cells = before.get(old_at).zip(now.get(at));
                let Some((&before, &now)) = cells.filter(|cells| ![cells.0, cells.1].contains(&&MISSING))
                else {
                    continue;
                };
                let Some(before) = column.bins.translate(&old.columns[old_at].bins, before, now) else {
                    break;
                };
                pairs.push([before, now]);
                *has_moved |= before != now;
            }
            let pairs = Pairs { pairs, are_numbers: matches!(column.bins, Bins::Numbers(_)) };
            let shift = pairs.shift();
            changes.extend(shift.map(|fall| Change::Shifted(column.name.clone(), fall)));
            estranged.extend(pairs.estrangement().filter(|_| shift != Some(Fall::Collapse)));
        }
        let (far, moved) = (estranged.iter().filter(|&&it| it > 0.5), has_moved.iter().filter(|&&it| it));
        if 4 * far.count() > 3 * estranged.len() && 2 * moved.count() > rows.len() {
            // Columns such as yesterday's spending owe little to the day before. One column that has stayed
            // with its customers suggests that the others are of that kind, since a shuffle moves them all.
            // A table of one or two columns may have none that is steady, so less is asked of those.
            let near = if estranged.len() <= 2 { 0.75 } else { 0.25 };
            let is_anchored = estranged.iter().any(|&it| it < near);
            changes.push(Change::Shuffled(if is_anchored { Fall::Notable } else { Fall::Collapse }));
        }
        changes
    }
}

impl Bins {
    /// What a cell of `old` would be in these bins. If it could be any of several, the one nearest to `now`.
    pub(super) fn translate(&self, old: &Self, cell: u8, now: u8) -> Option<u8> {
        match (self, old) {
            (Self::Numbers(new), Self::Numbers(old)) => Some(new.translate(old, cell, now)),
            (Self::Categories(new), Self::Categories(old)) => Some(new.translate(old, cell, now)),
            _ => None,
        }
    }
}

/// One column's cells, before and now, for the customers who have a value both times.
struct Pairs {
    pairs: Vec<[u8; 2]>,
    are_numbers: bool,
}

impl Pairs {
    /// Whether most values have changed, and changed the column's distribution with them. The measure is the
    /// least share of customers who must have changed bands, which churn within one distribution leaves at 0.
    fn shift(&self) -> Option<Fall> {
        let [before, now] = self.counts();
        let values = |counts: &[usize; 256]| counts.iter().filter(|&&count| count > 0).count();
        // A change of unit leaves zeros alone. So skip those who keep the commonest value, if a tenth or more remain.
        let stays = (0..=u8::MAX).max_by_key(|&cell| before[usize::from(cell)]).map(|cell| [cell; 2]);
        let mut judged: Vec<_> = self.pairs.iter().filter(|&&pair| Some(pair) != stays).collect();
        if values(&before).max(values(&now)) < MANY_VALUES || 10 * judged.len() < self.pairs.len() {
            judged = self.pairs.iter().collect();
        }
        let band =
            |cell: u8| if self.are_numbers { i32::from(cell as i8).div_euclid(BAND) } else { cell.into() };
        let mut gains = BTreeMap::<i32, i64>::new();
        for &&[before, now] in &judged {
            *gains.entry(band(before)).or_default() -= 1;
            *gains.entry(band(now)).or_default() += 1;
        }
        let displaced: u64 = gains.into_values().map(|gain| gain.max(0) as u64).sum();
        let (all, changed) = (judged.len(), judged.iter().filter(|[before, now]| before != now).count());
        Fall::of(all as u64, all as u64 - displaced).filter(|_| 2 * changed > all)
    }

    /// How far customers are from their former selves, as a share of how far they are from each other. For
    /// numbers that is one less the correlation. Shuffling a share of the IDs gives that share.
    fn estrangement(&self) -> Option<f64> {
        let distance = |a: u8, b: u8| match self.are_numbers {
            true => usize::from((a as i8).abs_diff(b as i8)).pow(2),
            false => usize::from(a != b),
        };
        let ([before, now], rows) = (self.counts(), self.pairs.len());
        let own: usize = self.pairs.iter().map(|&[before, now]| distance(before, now)).sum();
        let to_all = |cell: u8| {
            (0..=u8::MAX).zip(now).map(|(other, count)| count * distance(cell, other)).sum::<usize>()
        };
        let strangers: usize = (0..=u8::MAX).zip(before).map(|(cell, count)| count * to_all(cell)).sum();
        let unusual = rows - before.into_iter().max()?;
        (unusual >= MIN_UNUSUAL).then(|| (own * rows) as f64 / strangers as f64)
    }

    fn counts(&self) -> [[usize; 256]; 2] {
        let mut counts = [[0; 256]; 2];
        for &[before, now] in &self.pairs {
            counts[0][usize::from(before)] += 1;
            counts[1][usize::from(now)] += 1;
        }
        counts
    }
}

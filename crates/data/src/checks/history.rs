//! The tests as a run applies them. Today's table and the history are each held to their own predecessor, and then to
//! each other, since towers that learn from the one must score the other.
//!
//! A history is older, and a year moves honest columns, so the test between the two is more lenient. Whatever was true
//! of the served version's pair has been accepted, and halts no later night.

use std::{
    collections::{BTreeSet, HashMap},
    sync::atomic::AtomicBool,
};

use charter::CustomerKey;
use serde::{Deserialize, Serialize};

use super::{Change, Finding, Snapshot, Succession};
use crate::{
    DataError, Kind, MISSING, Preprocessing, Profile, Source, carry_on, has_record, preprocessing::Spread,
};

/// See [`columns_apart`].
const APART_PERCENT: u64 = 10;
/// Fewer values than this could lie apart from another sample's by chance.
const MIN_SAMPLE: u64 = 200;
/// In a sample with fewer distinct rows than this, the rarer values could lie apart by chance.
const FEW_ROWS: usize = 32;
/// Two tables are alike if so many sampled customers are in both, and none of them differs.
const MIN_ALIKE: usize = 100;

/// The profiles of all that a member has read in one run.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tables {
    pub preprocessing: Preprocessing,
    pub current: Profile,
    pub history: Option<Profile>,
    /// What [drift](Self::drift) is measured from: `current` when the bins were fitted or a change was last accepted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin: Option<Profile>,
}

impl Tables {
    /// One run's tables. A column that is volatile in either table is made so in both.
    pub fn new(preprocessing: Preprocessing, mut current: Profile, mut history: Option<Profile>) -> Self {
        if let Some(history) = &mut history {
            history.tolerance.extend(&current.tolerance);
            current.tolerance.volatile.clone_from(&history.tolerance.volatile);
        }
        Self { preprocessing, current, history, origin: None }
    }

    /// Takes over what the next run must still know of earlier ones. If `keeps_origin`, small steps go on adding up.
    pub fn follow(&mut self, earlier: &Self, keeps_origin: bool) {
        let (current, history) = self.successions(earlier, false);
        (self.current, self.history) =
            (current.remembered(), history.map(|it| it.remembered()).or(self.history.clone()));
        if let Some((history, earlier)) = self.history.as_mut().zip(earlier.history.as_ref()) {
            history.keep_accepted_months(earlier);
            history.is_copy |= history.is_still && earlier.is_copy;
        }
        self.origin = (keeps_origin && earlier.preprocessing == self.preprocessing)
            .then(|| earlier.origin.as_ref().unwrap_or(&earlier.current).clone());
        // Drift is measured only on customers who are in both, and the rows of one who was erased must not be handed on.
        self.origin.iter_mut().for_each(|origin| origin.cohort.keep_those_in(&self.current.cohort));
    }

    /// Today's table and the history, each beside its predecessor. The bins may have been `refitted` in this run.
    pub fn successions<'a>(
        &'a self,
        earlier: &'a Self,
        refitted: bool,
    ) -> (Succession<'a>, Option<Succession<'a>>) {
        let pair = |(before, now), is_refitted| Succession {
            earlier: Snapshot { profile: before, bins: &earlier.preprocessing },
            now: Snapshot { profile: now, bins: &self.preprocessing },
            is_refitted,
            withdrawn: &[],
        };
        // New bins are fitted to the history, if there is one, and today's rows must then go with them.
        let current = pair((&earlier.current, &self.current), refitted && self.history.is_none());
        (current, earlier.history.as_ref().zip(self.history.as_ref()).map(|both| pair(both, refitted)))
    }

    /// Each finding comes with the words that say where it is.
    pub fn findings(
        &self,
        earlier: Option<&Self>,
        refitted: bool,
        withdrawn: &[CustomerKey],
    ) -> Vec<(&'static str, Finding)> {
        let mut findings = Vec::new();
        let mut add = |place, found: Vec<Finding>| findings.extend(found.into_iter().map(|it| (place, it)));
        add("", self.parted_columns(earlier).into_iter().map(|it| Change::Apart(it).halting()).collect());
        let earlier_history = earlier.and_then(|it| it.history.as_ref());
        add(
            "in its history, ",
            self.history.iter().flat_map(|it| it.broken_months(earlier_history)).collect(),
        );
        add("beside its history, ", self.findings_beside_history(earlier));
        if let Some((current, history)) = earlier.map(|it| self.successions(it, refitted)) {
            let relearned = history.filter(|_| refitted).map(|it| self.moved_alike(it)).unwrap_or_default();
            add("", Succession { withdrawn, ..current }.findings_relearning(&relearned));
            add(
                "in its history, ",
                history.map(|it| Succession { withdrawn, ..it }.findings()).unwrap_or_default(),
            );
            add("", self.drift(&current));
        }
        findings
    }

    /// The columns that have moved in the history, and in which today's table is now like it, as after a change of grader.
    /// New towers learn from the history what today's values mean.
    fn moved_alike(&self, histories: Succession) -> BTreeSet<String> {
        let histories = Succession { is_refitted: false, ..histories };
        let has_moved = |it: &Finding| is_a_move(&it.change);
        let moved = histories.findings_in_columns().into_iter().filter(has_moved);
        let mut columns = BTreeSet::from_iter(moved.filter_map(|it| it.change.column().map(String::from)));
        let [history, current] = [histories.now.profile, &self.current].map(Profile::with_spreads);
        for unlike in Succession::under(&self.preprocessing, &history, &current).shifted() {
            columns.remove(&unlike.name());
        }
        columns
    }

    /// Finds a history that is far too short or is a copy of today's table, unless the served version had the same one.
    pub fn doubt_of_history(&self, earlier: Option<&Self>) -> Option<Finding> {
        let history = self.history.as_ref()?;
        // A history that never changes gains a snapshot each month, and stays what was accepted.
        if history.is_copy && earlier.and_then(|it| it.history.as_ref()).is_none_or(|it| !it.is_copy) {
            return Some(Change::DatedCopy.halting());
        }
        let is_known = earlier.and_then(|it| self.successions(it, false).1).is_some_and(|it| {
            // A checksum is of cells, so it holds only under the same bins.
            it.earlier.profile.customers == history.customers
                && if it.earlier.bins == it.now.bins { is_the_same(&it) } else { is_alike(&it) }
        });
        let pair = Succession::under(&self.preprocessing, history, &self.current);
        let change = if is_known || self.current.customers == 0 {
            None
        } else if 10 * history.customers < self.current.customers {
            Some(Change::ShortHistory)
        } else {
            (is_the_same(&pair) || is_alike(&pair)).then_some(Change::CopiedHistory)
        };
        change.map(Change::halting)
    }

    /// Warns of amounts that have moved, by small steps, as far as would halt a run in one night. A sum for the year to
    /// date does that too, so it is only a warning.
    fn drift(&self, tonight: &Succession) -> Vec<Finding> {
        let Some(origin) = &self.origin else { return Vec::new() };
        let in_all = Succession::under(&self.preprocessing, origin, &self.current).shifted_amounts();
        in_all
            .difference(&tonight.shifted_amounts())
            .map(|it| Change::Drifted(it.clone()).warning())
            .collect()
    }

    /// Compares today's table with the history. A column is compared only the first time that it is in both, since each
    /// is held to its own predecessor from then on. Only lost values and far ones halt the run.
    fn findings_beside_history(&self, earlier: Option<&Self>) -> Vec<Finding> {
        let Some(history) = &self.history else { return Vec::new() };
        let was_compared = |column: &str| {
            let had_values = |(name, kind)| name == column && kind != Kind::Nothing;
            let bins = earlier.filter(|it| it.history.is_some()).map(|it| &it.preprocessing);
            bins.is_some_and(|bins| bins.columns().zip(bins.kinds()).any(had_values))
        };
        let judge = |finding: Finding| match finding.change {
            _ if !finding.halts || finding.change.column().is_some_and(was_compared) => None,
            // Dormant customers, who lack the most values, have the fewest periods.
            change @ Change::FewerValues(_) if history.is_of_periods => Some(change.warning()),
            Change::FewerValues(_) | Change::FarOut(_) => Some(finding),
            change => Some(change.warning()),
        };
        let pair = Succession::under(&self.preprocessing, history, &self.current);
        let far_out =
            pair.columns().into_iter().filter_map(|column| super::range::of_numbers(&pair, &column));
        let mut findings =
            Vec::from_iter(pair.findings_in_columns().into_iter().chain(far_out).filter_map(judge));
        findings.sort_by(|a, b| (a.change.column(), b.halts).cmp(&(b.change.column(), a.halts)));
        findings.dedup_by(|a, b| a.change.column() == b.change.column());
        findings
    }

    /// The columns in which the history and today's table have come apart since the `earlier` run.
    fn parted_columns(&self, earlier: Option<&Self>) -> BTreeSet<String> {
        let Some(history) = &self.history else { return BTreeSet::new() };
        let mut columns = columns_apart(&self.current, history, APART_PERCENT);
        // The wider margin keeps a column that hovers at the limit from halting every other night.
        let accepted =
            earlier.and_then(|it| Some(columns_apart(&it.current, it.history.as_ref()?, 2 * APART_PERCENT)));
        let mut accepted = accepted.unwrap_or_default();
        // A column is also apart if its history has just shifted, and is still far from today's table.
        if let Some(histories) = earlier.and_then(|it| self.successions(it, false).1) {
            let pair = Succession::under(&self.preprocessing, history, &self.current);
            let [moved, far] =
                [histories, pair].map(|it| BTreeSet::from_iter(it.shifted().iter().map(|it| it.name())));
            columns.extend(moved.intersection(&far).cloned());
            // What was accepted of the former history's amounts does not cover this one. Dates move with every new
            // history.
            let amounts = pair.shifted_amounts();
            accepted.retain(|it| !(moved.contains(it) && amounts.contains(it)));
        }
        columns.retain(|it| !accepted.contains(it) && !self.current.tolerance.is_volatile(it));
        columns
    }
}

impl Succession<'_> {
    /// The findings, where a move in one of these columns is judged as if the bins had been fitted to the newer table.
    fn findings_relearning(&self, columns: &BTreeSet<String>) -> Vec<Finding> {
        let mut findings = self.findings();
        let is_relearned = |it: &mut Finding| {
            is_a_move(&it.change) && it.change.column().is_some_and(|it| columns.contains(it))
        };
        let moves = Vec::from_iter(findings.extract_if(.., is_relearned));
        if !moves.is_empty() {
            let again = Self { is_refitted: true, ..*self }.findings_in_columns().into_iter();
            findings
                .extend(again.filter(|it| moves.iter().any(|old| old.change.column() == it.change.column())));
        }
        findings
    }
}

/// Whether a column has moved as a whole, which new towers can learn.
fn is_a_move(change: &Change) -> bool {
    matches!(change, Change::Shifted(_) | Change::DatesMoved(_) | Change::Constant(_))
}

impl Profile {
    /// This profile with its sample's distributions, by which it can be compared with one that has other rows.
    fn with_spreads(&self) -> Self {
        let mut profile = self.clone();
        profile.columns.iter_mut().enumerate().for_each(|(at, it)| it.spread = Some(self.sampled_spread(at)));
        profile
    }

    fn sampled_spread(&self, column: usize) -> Spread {
        let cells = self.cohort.rows().filter_map(|(_, row)| row.get(column).copied());
        cells.filter(|&cell| cell != MISSING).collect()
    }

    /// Notes whether the dated `history` that this is the profile of has nothing but `todays` rows. Its rows go by other
    /// keys than their customers', so it is read again, but only if it is still, and only until a row differs.
    pub fn note_copy(
        &mut self,
        (history, bins): (&Source, &Preprocessing),
        todays: &Self,
        cancelled: &AtomicBool,
    ) -> Result<(), DataError> {
        if !self.is_still {
            return Ok(());
        }
        let (sampled, width) =
            (HashMap::<_, _>::from_iter(todays.cohort.rows()), bins.columns().len().max(1));
        let (mut alike, mut differs) = (BTreeSet::new(), false);
        let read = history.for_each_of_table(bins, |binned| {
            for (at, row) in binned.cells.chunks(width).enumerate().filter(|(_, row)| has_record(row)) {
                let customer = binned.customers_key(at).prefix();
                match sampled.get(&customer) {
                    Some(&today) if today == row => _ = alike.insert(customer),
                    today => differs |= today.is_some(),
                }
            }
            if differs { Err(DataError::Cancelled) } else { carry_on(cancelled) }
        });
        self.is_copy = !differs && read.map(|_| alike.len() >= MIN_ALIKE.min(sampled.len()).max(1))?;
        Ok(())
    }
}

fn is_the_same(it: &Succession) -> bool {
    it.earlier.profile.checksum == it.now.profile.checksum
}

fn is_alike(it: &Succession) -> bool {
    let (changed, rows) = it.changed_rows();
    changed == 0 && rows >= MIN_ALIKE.min(it.now.profile.customers as usize)
}

/// The columns of numbers in which nine tenths of our values lie in a range that has under `percent` of theirs. The same
/// bins must have made both profiles, but the tables need have no customer in common.
fn columns_apart(ours: &Profile, theirs: &Profile, percent: u64) -> BTreeSet<String> {
    let numbers = || ours.columns.iter().enumerate().filter(|(_, it)| it.kind == Kind::Numbers);
    let apart = |omits_commonest: bool| {
        let are_apart = |at: usize| {
            let mut spreads = [ours, theirs].map(|it| it.sampled_spread(at));
            let commonest = spreads[1].commonest();
            if omits_commonest && spreads.iter().all(|it| it.total() - it.0[commonest] >= MIN_SAMPLE) {
                spreads.iter_mut().for_each(|it| it.0[commonest] = 0);
            }
            let [ours, theirs] = &spreads;
            spreads.iter().all(|it| it.total() >= MIN_SAMPLE)
                && 100 * least_overlap(ours, theirs) < percent * theirs.total()
        };
        BTreeSet::from_iter(numbers().filter(|&(at, _)| are_apart(at)).map(|(_, it)| it.name.clone()))
    };
    // A change of unit leaves zeros alone, so it may show only in the other values.
    let columns = apart(true);
    // If the sample has only a few distinct rows, those other values may be just one or two, so count all values. But
    // not if most columns are apart, since changing most units also makes rows fall together.
    let rows = BTreeSet::from_iter(ours.cohort.rows().map(|(_, row)| row));
    if rows.len() < FEW_ROWS && 2 * columns.len() < numbers().count() { apart(false) } else { columns }
}

/// The fewest of `theirs` in any range of bins that has nine tenths of `ours`. A range may wrap round, since a larger
/// unit sends numbers of either sign to both ends.
fn least_overlap(ours: &Spread, theirs: &Spread) -> u64 {
    let all = ours.total();
    let from = |first: usize| {
        let (mut covered, mut shared) = (0, 0);
        for cell in (first..256).chain(0..first) {
            if 10 * covered < 9 * all {
                (covered, shared) = (covered + ours.0[cell], shared + theirs.0[cell]);
            }
        }
        shared
    };
    (0..256).filter(|&cell| ours.0[cell] > 0).map(from).min().unwrap_or(0)
}

//! What a member's notes of new IDs add up to.

use std::collections::BTreeMap;

use charter::{Digest, RunId};
use cluster::config::Limit;
use data::{Moment, Month};
use serde::{Deserialize, Serialize};

/// The default limit is the roster's size divided by this, or [`LEAST_DEFAULT`] if that is more.
const DEFAULT_PART: u64 = 50;
const LEAST_DEFAULT: u64 = 10_000;

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    /// A trainer's `consent.new_ids_a_month`, for the embedders. The highest turn stands.
    Limit {
        turn: u64,
        stated: Option<Limit>,
    },
    Asked(Asked),
    /// Of how many of a roster's new IDs the member holds a record.
    Matched {
        roster: Digest,
        matches: u64,
    },
}

/// A list of IDs from the bank, and what became of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Asked {
    pub run: RunId,
    pub kind: Kind,
    pub digest: Digest,
    pub ids: u64,
    pub new_ids: u64,
    pub verdict: Verdict,
    /// The pages that hold the new IDs, once those are let through.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pages: Vec<Digest>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Roster,
    History,
    /// Those whom the bank had added before the member set a limit.
    Additions,
}

/// What became of a list. Of several notes on one list, the verdict that comes last here counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Refused,
    /// A trainer was about to let the IDs through. They count against the limit, but are not yet known.
    Claimed,
    Counted,
    Free,
}

#[derive(Default)]
pub struct Tally {
    /// The notes, by Unix time and digest. A damaged one is `None`.
    pub notes: BTreeMap<(u64, Digest), Option<Note>>,
    /// How many of each day's additions were new, by the Unix time at which the day began.
    pub added: BTreeMap<u64, u64>,
    /// How many of those a list has counted as well, by the time of that list's note.
    pub repeats: BTreeMap<u64, u64>,
}

pub fn month_of(unix_seconds: u64) -> Month {
    Month::of(Moment((unix_seconds as i64).saturating_mul(1_000_000)))
}

/// When this calendar month began, by UTC. A sliding month would often span two of a lender's monthly exports.
pub fn month_start(now: u64) -> u64 {
    (month_of(now).start().0 / 1_000_000) as u64
}

impl Tally {
    /// The lists that the bank has asked about, each with its time, the oldest first.
    pub fn asked(&self) -> impl DoubleEndedIterator<Item = (u64, &Asked)> {
        self.notes.iter().filter_map(|(&(seconds, _), note)| match note {
            Some(Note::Asked(asked)) => Some((seconds, asked)),
            _ => None,
        })
    }

    pub fn has(&self, kind: Kind, digest: Digest, verdict: Verdict) -> bool {
        self.asked().any(|(_, it)| (it.kind, it.digest) == (kind, digest) && it.verdict >= verdict)
    }

    pub fn matches(&self, digest: Digest) -> Option<u64> {
        self.notes.values().find_map(|note| match note {
            Some(Note::Matched { roster, matches }) if *roster == digest => Some(*matches),
            _ => None,
        })
    }

    /// Whether no list of this kind has been let through. A damaged note may have been of one, so that says no.
    pub fn is_first(&self, kind: Kind) -> bool {
        self.damaged() == 0 && self.asked().all(|(_, it)| it.kind != kind || it.verdict < Verdict::Counted)
    }

    pub fn damaged(&self) -> usize {
        self.notes.values().filter(|note| note.is_none()).count()
    }

    /// The latest turn and what it stated, unless no trainer has ever had a limit.
    pub fn stated(&self) -> Option<(u64, Option<Limit>)> {
        let limits = self.notes.values().filter_map(|note| match note {
            Some(Note::Limit { turn, stated }) => Some((*turn, *stated)),
            _ => None,
        });
        limits.max_by_key(|&(turn, _)| turn)
    }

    /// The monthly limit, or `None` for no limit. The default goes by the largest roster that was current at any time
    /// in this month, so that one broken export does not shut out the next.
    pub fn limit(&self, stated: Option<Limit>, now: u64) -> Option<u64> {
        match stated {
            Some(Limit::Unlimited) => None,
            Some(Limit::AtMost(most)) => Some(most.into()),
            None => {
                let rosters = self.asked().filter(|(_, it)| it.kind == Kind::Roster);
                let (start, mut largest) = (month_start(now), 0);
                for (seconds, roster) in rosters.filter(|(_, it)| it.verdict >= Verdict::Counted) {
                    largest = if seconds < start { roster.ids } else { roster.ids.max(largest) };
                }
                Some(LEAST_DEFAULT.max(largest / DEFAULT_PART))
            }
        }
    }

    /// This month's new IDs, but for those of the lists that are `left_out`. A list counts once, however many terms and
    /// trainers have noted it. A note from the future counts too, so that a clock which goes back frees nothing.
    pub fn spent(&self, now: u64, left_out: &[(Kind, Digest)]) -> u64 {
        let (start, mut lists) = (month_start(now), BTreeMap::new());
        for (seconds, it) in self.asked() {
            if seconds >= start && matches!(it.verdict, Verdict::Claimed | Verdict::Counted) {
                let most = lists.entry((it.kind, it.digest)).or_default();
                *most = it.new_ids.max(*most);
            }
        }
        lists.retain(|list, _| !left_out.contains(list));
        let [added, repeats] =
            [&self.added, &self.repeats].map(|it| it.range(start..).map(|(_, count)| count).sum::<u64>());
        lists.values().sum::<u64>() + added.saturating_sub(repeats)
    }
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, *};

    /// Days count from 1 January 1970.
    const fn day(number: u64) -> u64 {
        number * 86_400
    }

    /// Each has its day, its name, its size and how many of its IDs were new.
    fn tally(rosters: &[(u64, &str, u64, u64, Verdict)]) -> Tally {
        let note = |&(number, name, ids, new_ids, verdict): &(_, &str, _, _, _)| {
            let (run, digest, pages) = (RunId(1), Digest::of(name.as_bytes()), Vec::new());
            let note = Note::Asked(Asked { run, kind: Kind::Roster, digest, ids, new_ids, verdict, pages });
            ((day(number), Digest::of_json(&note)), Some(note))
        };
        Tally { notes: rosters.iter().map(note).collect(), ..Tally::default() }
    }

    #[test]
    fn a_roster_counts_once_in_its_calendar_month_and_a_clock_that_goes_back_frees_nothing() {
        let mut tally = tally(&[
            (1, "first", 900, 900, Free),
            (30, "january", 900, 1, Counted),
            (31, "february", 900, 10, Claimed),
            (32, "february", 900, 10, Claimed),
            (32, "february", 900, 10, Counted),
            (33, "sweep", 900, 500, Refused),
        ]);
        tally.added.insert(day(58), 100);
        assert_eq!([30, 31, 58, 59].map(|it| tally.spent(day(it), &[])), [111, 110, 110, 0]);
    }

    #[test]
    fn the_default_follows_the_roster_but_neither_a_refused_one_nor_one_broken_export() {
        let tally = tally(&[
            (1, "first", 5_000_000, 0, Free),
            (2, "sweep", 9_000_000, 4_000_000, Refused),
            (40, "broken", 1000, 0, Counted),
        ]);
        assert_eq!([3, 41, 60].map(|it| tally.limit(None, day(it))), [100_000, 100_000, 10_000].map(Some));
    }

    #[test]
    fn a_damaged_note_frees_no_roster() {
        let mut tally = tally(&[(1, "sweep", 9, 9, Refused)]);
        assert!(tally.is_first(Kind::Roster));
        tally.notes.insert(Default::default(), None);
        assert!(!tally.is_first(Kind::Roster));
    }
}

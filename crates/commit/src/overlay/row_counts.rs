//! Which of a member's rows count against its quota for one version.
//!
//! A member is charged only for rows that it newly sends. Those that the bank has it send again are free, but a liar
//! could pass any row off as one of them. So a version takes no more free rows than the bank has had elsewhere.

use std::collections::BTreeMap;

use charter::Version;
use serde::{Deserialize, Serialize};

use super::Offer;

/// The rows that one member has sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RowCounts {
    /// Under all versions, less those that were sent again.
    had: u64,
    versions: BTreeMap<Version, VersionRows>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct VersionRows {
    /// All that the version's overlay has.
    sent: u64,
    charged: u64,
}

impl RowCounts {
    pub fn charged(&self, version: Version) -> u64 {
        self.versions.get(&version).map_or(0, |it| it.charged)
    }

    /// Counts an offer that goes into an entry. The next version only repeats what the active one is sent, and the
    /// active one does so while it is below the member's floor.
    pub(super) fn count<C>(&mut self, offer: &Offer<C>, is_active: bool) {
        let counts = self.versions.entry(offer.question.version).or_default();
        let (rows, own) = (offer.rows as u64, offer.own_rows() as u64);
        let is_catching_up = !is_active || !offer.question.floor.is_covered_by(&offer.since.log);
        let repeats = if is_catching_up { own.min(self.had.saturating_sub(counts.sent)) } else { 0 };
        self.had += rows - repeats;
        counts.sent += rows;
        counts.charged += own - repeats;
    }

    /// The version's overlay has been lost, so all its rows will be sent again.
    pub(super) fn restart(&mut self, version: Version) {
        self.versions.entry(version).and_modify(|it| it.sent = 0);
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(&Version) -> bool) {
        self.versions.retain(|version, _| is_kept(version));
    }
}

#[cfg(test)]
mod tests {
    use charter::{Cursor, Digest, MemberId};

    use super::*;
    use crate::{
        Moment,
        overlay::{Head, Origin, Sequencer, Wanted},
    };

    const MILLION: usize = 1_000_000;

    struct Bank(Sequencer<()>);

    impl Bank {
        /// Version 1 has had three pay runs of a million rows.
        fn after_three_pay_runs() -> Self {
            let mut bank = Self(Sequencer::new(Head::default(), Head::default(), false));
            bank.want(1, None);
            (1..=3).for_each(|position| bank.take("payroll", 1, (position, 0), MILLION));
            assert_eq!(bank.charged(1), 3 * MILLION);
            bank
        }

        fn want(&mut self, active: u64, next: Option<u64>) {
            let origin = |version| Origin {
                version: Version(version),
                members: ["bank", "payroll"].map(String::from).into(),
                bank: MemberId(0),
                cursors: vec![Cursor::default(); 2],
                follows_updates: false,
            };
            let kept = (1..=next.unwrap_or(active)).map(Version).collect();
            let (active, next) = (Some(origin(active)), next.map(origin));
            self.0.on_record(Wanted { active, next, kept, ..Wanted::default() });
        }

        /// Writes an entry whose rows take the member to this position, and this many roster changes.
        fn take(&mut self, member: &str, version: u64, (position, roster_changes): (u64, u64), rows: usize) {
            let question = self.0.questions_about(member, |it| it.0 == version).remove(0);
            let (since, until) = (question.since.clone(), Cursor::converted(position, roster_changes));
            let offer = Offer { question, since, until, changes: Some(()), rows, is_all: true };
            self.0.on_reply(member, vec![offer]).unwrap();
            self.write();
        }

        fn write(&mut self) {
            while self.0.draft(Moment::default()).is_some() {
                self.0.on_written(Digest::default());
            }
        }

        /// Another leader goes on from the head.
        fn change_leader(&mut self, has_lost_entries: bool) {
            let head = self.0.head().clone();
            self.0 = Sequencer::new(head.clone(), head, has_lost_entries);
        }

        fn charged(&self, version: u64) -> usize {
            self.0.head().summary.charged_rows("payroll", Version(version)) as usize
        }
    }

    #[test]
    fn a_version_catches_up_for_nothing_before_and_after_its_switch_and_under_any_leader() {
        let mut bank = Bank::after_three_pay_runs();
        for version in 2..=4 {
            bank.want(version - 1, Some(version));
            bank.take("payroll", version, (1, 0), MILLION);
            bank.change_leader(false);
            bank.want(version, None);
            (2..=3).for_each(|position| bank.take("payroll", version, (position, 0), MILLION));
            assert_eq!(bank.charged(version), 0);
        }
        bank.take("payroll", 4, (4, 0), 7);
        assert_eq!(bank.charged(4), 7);
    }

    #[test]
    fn a_version_whose_table_has_the_updates_gets_no_larger_quota() {
        let mut bank = Bank::after_three_pay_runs();
        bank.want(1, Some(2));
        bank.take("payroll", 2, (3, 0), 0);
        bank.want(2, None);
        bank.take("payroll", 2, (4, 0), MILLION);
        assert_eq!(bank.charged(2), MILLION);
    }

    #[test]
    fn rows_that_the_bank_has_lost_are_not_charged_twice() {
        let mut bank = Bank::after_three_pay_runs();
        bank.change_leader(true);
        bank.want(1, None);
        bank.write();
        (1..=3).for_each(|position| bank.take("payroll", 1, (position, 0), MILLION));
        assert_eq!(bank.charged(1), 3 * MILLION);
    }

    #[test]
    fn one_answer_for_each_addition_is_free() {
        let mut bank = Bank::after_three_pay_runs();
        bank.take("bank", 1, (1, 500), 500);
        bank.take("payroll", 1, (3, 500), 507);
        assert_eq!(bank.charged(1), 3 * MILLION + 7);
    }

    #[test]
    fn a_liar_that_never_catches_up_gets_no_more_for_nothing_than_the_bank_has_had() {
        let mut bank = Bank::after_three_pay_runs();
        bank.take("payroll", 1, (1000, 0), 0);
        bank.want(2, None);
        (1..=20).for_each(|position| bank.take("payroll", 2, (position, 0), MILLION));
        assert_eq!(bank.charged(2), 17 * MILLION);
    }
}

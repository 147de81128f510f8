//! Which customers a member holds a record of. A row that is absent, or all null, is no record.
//!
//! A member can force referrals by denying the records that it holds. So the bank remembers each record that
//! a member has *withdrawn*, for as long as it stays away, and small denials add up from night to night.

use charter::{Charter, MAX_MEMBERS, MemberId, MemberSet, Row, TopLayer};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Alerts, Examined, History, Records, Warning, history::MemberHistory};

/// The operator is warned once a member has withdrawn its records of this share of the roster.
const WITHDRAWN_SHARE: f64 = 0.01;
/// The operator is also warned once `no_record` names a member for this share of the roster.
const REFERRED_SHARE: f64 = 0.001;

/// Who must hold a record of a customer, so that no one liar can have invented them.
#[derive(Clone, Copy, Debug)]
pub struct RecordRule {
    everyone: MemberSet,
    min_records: usize,
    /// The bank, under the anchored layer.
    anchor: Option<MemberId>,
}

impl RecordRule {
    pub fn of(charter: &Charter) -> Self {
        let mut rule = Self::majority_of(charter.everyone());
        if charter.top_layer == TopLayer::Anchored {
            rule = Self { min_records: 1, anchor: Some(charter.bank()), ..rule };
        }
        Self { min_records: charter.policy.min_records.unwrap_or(rule.min_records), ..rule }
    }

    pub fn majority_of(everyone: MemberSet) -> Self {
        Self { everyone, min_records: everyone.len() / 2 + 1, anchor: None }
    }

    /// `no_record` and `unknown_to`, for a customer of whom each member `holds` a record or not.
    pub fn alerts(self, holds: impl Fn(usize) -> bool) -> Alerts {
        let unknown_to: MemberSet = self.everyone.iter().filter(|member| !holds(member.index())).collect();
        let lacks_anchor = self.anchor.is_some_and(|bank| unknown_to.contains(bank));
        let needed = if lacks_anchor { self.min_records.max(2) } else { self.min_records };
        Alerts {
            no_record: self.everyone.len() - unknown_to.len() < needed,
            unknown_to: if self.anchor.is_some() { unknown_to } else { MemberSet::EMPTY },
            ..Alerts::default()
        }
    }

    /// Whether the member holds a record, as far as sealed alerts can tell. Under the panels they say only whether
    /// enough members do, and all are then taken to.
    pub(super) fn is_held(self, sealed: Alerts, member: MemberId) -> bool {
        if self.anchor.is_some() { !sealed.unknown_to.contains(member) } else { !sealed.no_record }
    }
}

/// The records that one member has withdrawn.
#[derive(Serialize, Deserialize)]
pub struct Denials {
    customers: usize,
    referred: usize,
    by_update: bool,
}

impl Denials {
    pub fn add(&mut self, other: Self) {
        self.customers += other.customers;
        self.referred += other.referred;
        self.by_update |= other.by_update;
    }

    /// The warning that these denials call for, if any, in a roster of so many `rows`.
    pub fn warning(&self, rows: usize) -> Option<Warning> {
        let &Self { customers, referred, by_update } = self;
        (customers as f64 > WITHDRAWN_SHARE * rows as f64 || referred as f64 > REFERRED_SHARE * rows as f64)
            .then_some(Warning::Withdrawn { customers, referred, by_update })
    }
}

/// For each member, the records that it once held and that its new table lacks.
pub fn withdrawn(members: &[Examined], history: &History) -> Vec<Records> {
    let of_member = |(member, past): (&Examined, &MemberHistory)| past.held().without(&member.records);
    members.iter().zip(&history.members).map(of_member).collect()
}

/// Compares each member's records with the checkpoint's, and raises `no_record`.
pub fn compare(members: &[Examined], history: &mut History) -> (Vec<Alerts>, Vec<Denials>) {
    let (mut held, mut denied, mut by_update) = (Vec::new(), Vec::new(), Vec::new());
    for ((member, withdrawn), past) in
        members.iter().zip(withdrawn(members, history)).zip(&mut history.members)
    {
        let ever_held = past.held();
        let before = std::mem::replace(&mut past.records, member.records.clone());
        past.withdrawn = withdrawn;
        // A table's record ends the acceptance, unless the update that withdrew it may still be served in its place.
        for row in Vec::from_iter(past.released.rows().filter(|&row| member.records.holds(row))) {
            past.released.set(row, past.all.get(Row(row as u32)).is_updated);
        }
        let (holds, denies) = with_updates(past, &before, &ever_held);
        by_update.push(updates(past).any(|(row, holds)| !holds && denies.holds(row)));
        held.push(holds);
        denied.push(denies);
    }
    let (rows, everyone) = (members[0].views.len(), || (0..).map(MemberId).zip(&history.members));
    let rule = members[0].record_rule;
    let by_holders: [_; 1 << MAX_MEMBERS] =
        std::array::from_fn(|bits| rule.alerts(|member| bits >> member & 1 == 1));
    let of_row = |row| {
        let holders =
            members.iter().rfold(0, |bits, member| bits << 1 | usize::from(member.records.holds(row)));
        let alerts = by_holders[holders];
        if !alerts.no_record {
            return alerts;
        }
        let named = everyone().filter(|(_, past)| past.withdrawn.holds(row) && !past.released.holds(row));
        Alerts { withdrawn: named.map(|(member, _)| member).collect(), ..alerts }
    };
    let alerts: Vec<_> = (0..rows).into_par_iter().map(of_row).collect();

    let is_referred = |row| rule.alerts(|member| held[member].holds(row)).no_record;
    let denials = |(denied, by_update): (&Records, bool)| Denials {
        customers: denied.count(),
        referred: denied.rows().filter(|&row| row < rows && is_referred(row)).count(),
        by_update,
    };
    (alerts, denied.iter().zip(by_update).map(denials).collect())
}

/// Each updated row, and whether it is a record.
fn updates(past: &MemberHistory) -> impl Iterator<Item = (usize, bool)> {
    let updated = past.all.notes.iter().filter(|(_, it)| it.is_updated && it.view != super::UNSEEN);
    updated.map(|(row, it)| (row.0 as usize, it.holds))
}

/// The records that a member holds, and those that it has withdrawn, once its updates count. Otherwise it could keep
/// them all in its table, and withdraw them again after each run. An update of a record that was sealed `before` says
/// nothing new, so a table may still withdraw that. Nor does an empty row for a customer who was not `ever_held`, which is
/// how a member answers for one whom the bank has just added.
pub(super) fn with_updates(
    past: &MemberHistory,
    before: &Records,
    ever_held: &Records,
) -> (Records, Records) {
    let (mut held, mut denied) = (past.records.clone(), past.withdrawn.without(&past.released));
    let is_news =
        |&(row, holds): &(usize, bool)| if holds { !before.holds(row) } else { ever_held.holds(row) };
    for (row, holds) in updates(past).filter(is_news) {
        denied.set(row, !holds && !past.released.holds(row) && (held.holds(row) || denied.holds(row)));
        held.set(row, holds);
    }
    (held, denied)
}

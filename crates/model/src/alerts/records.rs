//! Which customers a member holds a record of. A row that is absent, or all null, is no record.
//!
//! A member can force referrals by denying the records that it holds. So the bank remembers each record that
//! a member has *withdrawn*, for as long as it stays away, and small denials add up from night to night.

use charter::MemberId;
use rayon::prelude::*;

use super::{Alerts, Examined, History, Raised, Records, Warning, history::MemberHistory};

/// The operator is warned once a member has withdrawn its records of this share of the roster,
const WITHDRAWN_SHARE: f64 = 0.01;
/// or once `no_record` names it for this share.
const REFERRED_SHARE: f64 = 0.001;

/// Compares each member's records with the served version's, and raises `no_record`.
pub fn compare(members: &[Examined], history: &mut History) -> Raised {
    for (member, past) in members.iter().zip(&mut history.members) {
        for ((withdrawn, before), now) in
            past.withdrawn.0.iter_mut().zip(&past.records.0).zip(&member.records.0)
        {
            *withdrawn = (*withdrawn | before) & !now;
        }
        past.records = member.records.clone();
    }
    let (rows, everyone) = (members[0].views.len(), || (0..).map(MemberId).zip(&history.members));
    let of_row = |row| {
        let holders = members.iter().filter(|member| member.records.holds(row)).count();
        if 2 * holders > members.len() {
            return Alerts::default();
        }
        let withdrawn = everyone().filter(|(_, past)| past.withdrawn.holds(row)).map(|(member, _)| member);
        Alerts { no_record: true, withdrawn: withdrawn.collect(), ..Alerts::default() }
    };
    let alerts: Vec<_> = (0..rows).into_par_iter().map(of_row).collect();

    let (held, denied): (Vec<_>, Vec<_>) = history.members.iter().map(with_updates).unzip();
    let is_referred = |row| 2 * held.iter().filter(|held| held.holds(row)).count() <= members.len();
    let mut warnings = Vec::new();
    for ((member, past), denied) in everyone().zip(&denied) {
        let customers = denied.count();
        let referred = (0..rows).into_par_iter().filter(|&row| denied.holds(row) && is_referred(row)).count();
        if customers as f64 > WITHDRAWN_SHARE * rows as f64 || referred as f64 > REFERRED_SHARE * rows as f64
        {
            let by_update = past.updated.values().any(|updated| updated.record == Some(false));
            warnings.push((member, Warning::Withdrawn { customers, referred, by_update }));
        }
    }
    Raised { alerts, warnings }
}

/// The records that a member holds, and those that it has withdrawn, once its updates count. Otherwise it could keep
/// them all in its table, and withdraw them again after each run.
fn with_updates(past: &MemberHistory) -> (Records, Records) {
    let (mut held, mut denied) = (past.records.clone(), past.withdrawn.clone());
    for (row, holds) in past.updated.iter().filter_map(|(row, it)| Some((row.0 as usize, it.record?))) {
        denied.set(row, !holds && (held.holds(row) || denied.holds(row)));
        held.set(row, holds);
    }
    (held, denied)
}

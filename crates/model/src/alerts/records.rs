//! Which customers a member holds a record of. A row that is absent, or all null, is no record.
//!
//! A member can force referrals by denying the records that it holds. So the bank remembers each record that
//! a member has *withdrawn*, for as long as it stays away, and small denials add up from night to night.

use charter::MemberId;
use rayon::prelude::*;

use super::{Alerts, Examined, History, Raised, Warning};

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

    let mut warnings = Vec::new();
    for (member, past) in everyone() {
        let customers = past.withdrawn.count();
        let referred = alerts.par_iter().filter(|alerts| alerts.withdrawn.contains(member)).count();
        if customers as f64 > WITHDRAWN_SHARE * rows as f64 || referred as f64 > REFERRED_SHARE * rows as f64
        {
            warnings.push((member, Warning::Withdrawn { customers, referred }));
        }
    }
    Raised { alerts, warnings }
}

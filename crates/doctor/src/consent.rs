//! Whether a trainer's consent covers its table, and the charter's schedule.

use cluster::{
    config::{Consent, Limit, RoleConfig},
    identity::Identity,
};
use tokio::time::timeout;

use crate::{Check, Finding, data_files::PATIENCE};

/// There is no finding if all is well, or if the table cannot be read, which has a finding of its own.
pub async fn check(role: &RoleConfig, identity: &Identity) -> Option<Finding> {
    let RoleConfig::Trainer(trainer) = role else { return None };
    let (charter, subject) = (identity.charter(), Check::Data.of(identity.name()));
    let consent = Consent::in_force(trainer.consent, charter, identity.name());
    let (folder, member) = (trainer.data.clone(), identity.name().to_owned());
    let table = cluster::blocking(move || cluster::tables::find(&folder, &member));
    let table = timeout(PATIENCE, table).await.ok()?.ok()?;
    if Consent::default().covers(table.features(false).into_iter().filter(|it| !charter.bans(it))) {
        return None;
    }
    if !consent.raw_columns {
        return Some(subject.failed("its table has raw columns, so every run would halt", Consent::CHOICES));
    }
    let (schedule, Limit::AtMost(limit)) = (charter.schedule.as_ref()?, consent.trainings_a_year) else {
        return None;
    };
    let due = Consent::YEAR
        .as_secs()
        .div_ceil(u64::from(schedule.every_seconds) * u64::from(schedule.towers_every_nights));
    (due > limit.into()).then(|| {
        subject.warning(
            format!(
                "the charter's schedule trains towers {due} times a year, and its consent allows {limit}"
            ),
            "raise `consent.trainings_a_year`, or the charter's `schedule.towers_every_nights`",
        )
    })
}

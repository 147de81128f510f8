//! Which updates a table contains. That is stated or proved, and never guessed from a date.
//!
//! Too many would discard updates, and too few would let them outrank newer rows. So the first of these rules that fits
//! decides:
//!
//! 1. The table's description states a position.
//! 2. An earlier run read the same bytes, and found what they contain. If the description has changed since, or a
//!    column is no longer left out, that [reading](readings) must be confirmed, or the run halts.
//! 3. The table has each customer's latest update. It then contains the batches that were compared.
//!    What the table before it contained is not enough, since this one may come from a stale replica. So
//!    no update may be lost, even if a repair has made up for it, and the log may have let go of none. It keeps each
//!    customer's latest until every kept table [states](Contains::by_statement) that it contains it.
//! 4. Otherwise the run halts. A row that differs from its update may be older or newer, and only its owner knows.
//!
//! A stated position must be 0, or lie among those that the log has given out or reported as lost. It is believed only
//! of new bytes: those that have been [sighted](sightings) before must [bear it out](unchanged). A run also halts on a table that lacks
//! updates which the log has let go of. It only warns if a changed table repeats the last position and differs from later
//! updates.

mod dropped;
mod error;
mod later_losses;
mod left_out;
mod pending;
mod readings;
mod roster;
mod sightings;
#[cfg(test)]
mod tests;
mod unchanged;

use std::sync::Arc;

use charter::Digest;
use data::{Preprocessing, Source};

pub use self::{
    dropped::{require_later_updates, will_drop},
    error::TableError,
    later_losses::{may_have_lost_after, open_loss},
    pending::MembersLog,
    roster::Erased,
    sightings::{SIGHTINGS, sight_files},
};
use self::{readings::Reading, sightings::Sighting};
use crate::rule::Contains;

/// A member's table, as a run has opened it.
pub struct Table {
    pub source: Source,
    /// What [`Source::digest`] gave.
    pub digest: Digest,
    pub preprocessing: Preprocessing,
    pub is_label_holder: bool,
}

#[derive(Debug)]
pub struct Found {
    pub contains: Contains,
    pub warning: Option<String>,
}

/// Finds what the table contains, and remembers it. `signed` is what the table contained in the member's latest signed
/// run. `log` was read before the table was opened, so that updates which come meanwhile are not held against it.
pub async fn find(
    log: &MembersLog,
    table: Arc<Table>,
    signed: Option<&Contains>,
) -> Result<Found, TableError> {
    let store = log.store();
    let readings = Reading::all(store).await?;
    let known = readings.iter().find(|it| it.digest == table.digest);
    let last = readings.iter().rfind(|it| it.has_bytes_of(&table));
    // Releases before 8.0.0 kept only readings.
    let read_at = last.map(|it| Sighting::at(it.contains().highest_position()));
    let vouched = log.sighted_at(&table.source).await?.into_iter().chain(read_at).min();
    let plainly = |contains| Found { contains, warning: None };
    let stated = table.source.stated_position()?;
    let found = match (stated, known.and_then(|it| Some((it, it.claim()?)))) {
        (Some(stated), _) => {
            let borne_out = last.map_or(0, |last| last.borne_out_for(&table));
            let believed =
                vouched.map(|it| if borne_out < it.position { it } else { Sighting::at(borne_out) });
            check_statement(log, &table, stated, believed, &readings, signed).await
        }
        (None, Some((known, claim))) => confirm(log, &table, known, claim).await.map(plainly),
        (None, None) => compare(log, &table).await.map(plainly),
    };
    let accepted = stated.filter(|_| found.is_ok()).map(Sighting::at);
    log.sight_at(&table.source, vouched.into_iter().chain(accepted).min()).await?;
    let found = found?;
    // Remember even the last one again, or a put that failed in an earlier run could still land and replace it.
    Reading::of(&table, &found, last)?.remember(store).await?;
    require_later_updates(store, &found.contains).await?;
    log.require_order_with_repairs(&found.contains)?;
    Ok(found)
}

/// What [`find`] will give for a table, unless it halts the run. The coordinator makes the roster from this, while the
/// bank's trainer is still comparing.
pub async fn expect(log: &MembersLog, stated: Option<u64>, digest: Digest) -> anyhow::Result<Contains> {
    if let Some(stated) = stated {
        return Ok(Contains::up_to(stated));
    }
    let known = Reading::all(log.store()).await?.into_iter().find(|it| it.digest == digest);
    Ok(known.and_then(|it| it.claim()).unwrap_or_else(|| Contains::up_to(log.position())))
}

/// `believed` is the highest position that these bytes may state unchecked, unless they are new.
async fn check_statement(
    log: &MembersLog,
    table: &Arc<Table>,
    stated: u64,
    believed: Option<Sighting>,
    readings: &[Reading],
    signed: Option<&Contains>,
) -> Result<Found, TableError> {
    let was_accepted = stated <= log.position() && readings.iter().any(|it| it.contains().stated == stated);
    if stated > 0 && !was_accepted && !log.has_given_out(stated) {
        let later = log.again().await?;
        if !later.has_given_out(stated) {
            return Err(TableError::NoSuchPosition { stated, head: later.position() });
        }
    }
    let contains = Contains::up_to(stated);
    let warning = match believed {
        Some(believed) => {
            log.require_borne_out(table, believed, stated).await?;
            None
        }
        None if stated > 0
            && signed == Some(&contains)
            && !log.differing(table, &contains).await?.is_empty() =>
        {
            Some(format!(
                "its table has changed, but still states `contains_updates = {stated}`, so the later updates outrank its \
                 rows; raise that if the table was exported after them"
            ))
        }
        None => None,
    };
    Ok(Found { contains, warning })
}

async fn compare(log: &MembersLog, table: &Arc<Table>) -> Result<Contains, TableError> {
    require_every_update(log).await?;
    let differing = log.differing(table, &Contains::NOTHING).await?;
    if differing.is_empty() {
        return Ok(log.with_every_row());
    }
    Err(TableError::InDoubt { head: log.position(), differing: differing.len() })
}

/// Unless the `known` reading still holds, checks that the table has each latest update that its `claim` would discard. A
/// claim that came from a comparison needs every update again, whereas the owner's statement stands for those that can
/// no longer be compared.
async fn confirm(
    log: &MembersLog,
    table: &Arc<Table>,
    known: &Reading,
    claim: Contains,
) -> Result<Contains, TableError> {
    match known.holds_for(table)? {
        Some(true) => return Ok(claim),
        Some(false) if claim.highest_position() > claim.stated => require_every_update(log).await?,
        _ => {}
    }
    match log.differing_within(table, &claim).await?.len() {
        0 => Ok(claim),
        differing => Err(TableError::InDoubt { head: log.position(), differing }),
    }
}

async fn require_every_update(log: &MembersLog) -> Result<(), TableError> {
    match dropped::lacked_by(log.store(), &Contains::NOTHING).await? {
        Some(dropped) => Err(TableError::FollowsDroppedRows { dropped, head: log.position() }),
        None => log.require_no_loss(),
    }
}

//! Which updates a table contains. That is stated or proved, and never guessed from a date.
//!
//! Too many would discard updates, and too few would let them outrank newer rows. So the first of these rules that fits
//! decides:
//!
//! 1. The table's description states a position.
//! 2. An earlier run read the same bytes, and found what they contain. If the description has changed since, that
//!    [reading](readings) must be confirmed, or the run halts.
//! 3. The table has each customer's latest update. It then contains the batches that were compared.
//!    What the table before it contained is not enough, since this one may come from a stale replica. So
//!    no update may be lost, even if a repair has made up for it, and the log may have let go of none. It keeps each
//!    customer's latest until every kept table [states](Contains::by_statement) that it contains it.
//! 4. Otherwise the run halts. A row that differs from its update may be older or newer, and only its owner knows.
//!
//! A stated position must be 0, or lie among those that the log has given out or reported as lost. A run also halts on
//! a table that lacks updates which the log has let go of, and on a signed version's very bytes under a higher position, if
//! they lack a row that has come between. It only warns if no version was signed with those bytes, if an earlier table is
//! put back under a later position, or if a changed table repeats the last position and differs from later updates.

mod dropped;
mod error;
mod later_losses;
mod left_out;
mod pending;
mod readings;
mod roster;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use charter::Digest;
use data::{Preprocessing, Source};

use self::readings::Reading;
pub use self::{
    dropped::{require_later_updates, will_drop},
    error::TableError,
    later_losses::may_have_lost_after,
    pending::MembersLog,
    roster::Erased,
};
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

/// What the tables contained in the versions that the member has signed.
#[derive(Default)]
pub struct SignedTables {
    /// What the latest run's table contained.
    pub last: Option<Contains>,
    /// What the table contained in the latest run that read the same bytes as tonight's.
    pub same_bytes: Option<Contains>,
}

/// Finds what the table contains, and remembers it. `log` was read before the table was opened, so that updates which
/// come meanwhile are not held against it.
pub async fn find(log: &MembersLog, table: Arc<Table>, signed: &SignedTables) -> Result<Found, TableError> {
    let store = log.store();
    let readings = Reading::all(store).await?;
    let known = readings.iter().find(|it| it.digest == table.digest);
    let plainly = |contains| Found { contains, warning: None };
    let description = table.source.description_digest()?;
    let found = match (table.source.stated_position()?, known.and_then(Reading::claim)) {
        (Some(stated), _) => check_statement(log, &table, stated, &readings, signed).await,
        (None, Some(claim)) if known.is_some_and(|it| it.holds_under(description)) => Ok(plainly(claim)),
        (None, Some(claim)) => confirm(log, &table, claim).await.map(plainly),
        (None, None) => compare(log, &table).await.map(plainly),
    }?;
    // Remember even a table that is too old, since the next export may be made from it. Remember even the last one
    // again, or a put that failed in an earlier run could still land and replace it.
    Reading::of(&table, &found, known)?.remember(store).await?;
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

async fn check_statement(
    log: &MembersLog,
    table: &Arc<Table>,
    stated: u64,
    readings: &[Reading],
    signed: &SignedTables,
) -> Result<Found, TableError> {
    let was_accepted = stated <= log.position() && readings.iter().any(|it| it.contains().stated == stated);
    if stated > 0 && !was_accepted && !log.has_given_out(stated) {
        let later = log.again().await?;
        if !later.has_given_out(stated) {
            return Err(TableError::NoSuchPosition { stated, head: later.position() });
        }
    }
    let (contains, known) = (Contains::up_to(stated), readings.iter().find(|it| it.digest == table.digest));
    if let Some(had) = signed.same_bytes.as_ref().filter(|had| had.highest_position() < stated)
        && lacks_later_rows(log, table, had, &contains).await?
    {
        return Err(TableError::NotExportedAgain { had: had.highest_position(), stated });
    }
    let is_repeated = known.is_none() && stated > 0 && signed.last.as_ref() == Some(&contains);
    let warning = if is_repeated && !log.differing(table, &contains).await?.is_empty() {
        Some(format!(
            "its table has changed, but still states `contains_updates = {stated}`, so the later updates outrank its \
             rows; raise that if the table was exported after them"
        ))
    } else if let Some(had) = known.map(Reading::contains).filter(|had| had.highest_position() < stated)
        && (readings.last() != known || lacks_later_rows(log, table, &had, &contains).await?)
    {
        Some(format!(
            "its table has been put back to one that contained the updates up to position {}, or was not exported \
             again, but states `contains_updates = {stated}`; correct that line unless it has the later ones",
            had.highest_position()
        ))
    } else {
        None
    };
    Ok(Found { contains, warning })
}

/// Whether a table that contained only `had` would discard a row if it were taken to contain `claim`. Rows that the log
/// has let go of cannot be compared, and so count as lacking.
async fn lacks_later_rows(
    log: &MembersLog,
    table: &Arc<Table>,
    had: &Contains,
    claim: &Contains,
) -> Result<bool, TableError> {
    Ok(dropped::lacked_by(log.store(), had).await?.is_some()
        || !log.differing_between(table, had, claim).await?.is_empty())
}

async fn compare(log: &MembersLog, table: &Arc<Table>) -> Result<Contains, TableError> {
    require_every_update(log).await?;
    let differing = log.differing(table, &Contains::NOTHING).await?;
    if differing.is_empty() {
        return Ok(log.with_every_row());
    }
    Err(TableError::InDoubt { head: log.position(), differing: differing.len() })
}

/// Checks that the table has each latest update that `claim` would discard. A claim that came from a comparison needs
/// every update again, whereas the owner's statement stands for those that can no longer be compared.
async fn confirm(log: &MembersLog, table: &Arc<Table>, claim: Contains) -> Result<Contains, TableError> {
    if claim.highest_position() > claim.stated {
        require_every_update(log).await?;
    }
    match log.differing_between(table, &Contains::NOTHING, &claim).await?.len() {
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

//! Holding the bank's additions to the member's limit on [new IDs](crate::new_ids).
//!
//! The member is missing for an addition that is beyond the limit, and otherwise treats them as a stranger. So neither
//! their later rows nor the length of a reply show whether it holds them.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use charter::{CustomerKey, Row};
use cluster::store::Store;
use parking_lot::Mutex;
use updates::rule::Logged;

use super::{
    Draft,
    reach::Reach,
    roster_changes::Addition,
    values::{Contribution, Decision},
};
use crate::{
    new_ids::{Book, MATCHED, REFUSED, day_folder, now},
    strangers::given::ADDITIONS,
};

/// A reply lets through at most this part of the limit, or else this many. Two embedders that are asked at the same
/// moment do not see each other's, and can pass the limit by no more.
const PART_PER_REPLY: u64 = 50;
const LEAST_PER_REPLY: u64 = 1024;

pub struct Admissions {
    pub book: Book,
    /// These have been let through, and no reply may leave until they are in the store.
    unwritten: Mutex<Vec<CustomerKey>>,
    turn: tokio::sync::Mutex<()>,
}

impl Admissions {
    pub fn new(store: &Store) -> Self {
        Self { book: Book::new(store, None), unwritten: Mutex::default(), turn: Default::default() }
    }
}

impl Draft<'_> {
    /// Lets through as many of the unanswered additions as the limit has room for, in the bank's order.
    pub async fn admit_additions(&mut self) -> Result<()> {
        let Admissions { book, unwritten, turn } = &self.home.admissions;
        let (answered, held) =
            (self.followed.since.roster_changes as usize, self.followed.roster_changes.len());
        let unanswered =
            answered..if self.is_storeless { answered } else { held.min(answered + self.limit / 2) };
        if held == 0 || book.limit().is_none() {
            return Ok(());
        }
        let _turn = if unanswered.is_empty() { None } else { Some(turn.lock().await) };
        if !unanswered.is_empty() {
            if !unwritten.lock().is_empty() {
                self.sealed.newcomers.require_store().await?;
                self.write_admitted().await?;
            }
            book.glance().await?;
        }
        let Some(limit) = book.limit() else { return Ok(()) };
        self.limited_to = Some(unanswered.end);
        book.learn().await?;
        // A peer may have answered for them, and their later rows must then follow.
        let changes = &self.followed.roster_changes;
        if changes.additions(changes.checked..answered).any(|it| !self.is_admitted(&it.key)) {
            book.list_additions(&self.sealed.newcomers.folder(ADDITIONS)).await?;
            book.learn().await?;
        }
        self.followed.roster_changes.checked = answered;
        if unanswered.is_empty() {
            return Ok(());
        }
        let left = limit.saturating_sub(book.tally().spent(now(), &[]));
        let room = left.min(LEAST_PER_REPLY.max(limit / PART_PER_REPLY));
        let mut new =
            self.followed.roster_changes.additions(unanswered).filter(|it| !self.is_admitted(&it.key));
        let admitted = Vec::from_iter(new.by_ref().take(room as usize).map(|it| it.key));
        let next = { new }.next().filter(|_| room < left).map(|it| it.place);
        self.limited_to = next.or(self.limited_to);
        unwritten.lock().extend(&admitted);
        book.known.write().add(admitted.iter().map(CustomerKey::prefix));
        Ok(())
    }

    /// Whether the member may say anything of someone whom the bank has added.
    pub fn is_admitted(&self, customer: &CustomerKey) -> bool {
        self.limited_to.is_none()
            || self.home.admissions.book.known.read().has(customer.prefix())
            || self.table.roster.row_of_key(customer).is_some()
    }

    pub fn is_refused(&self, customer: &CustomerKey, row: Row) -> bool {
        row.0 as usize >= self.table.roster.len() && !self.is_admitted(customer)
    }

    async fn write_admitted(&self) -> Result<()> {
        let Admissions { book, unwritten, .. } = &self.home.admissions;
        let admitted = unwritten.lock().clone();
        book.wrote(&self.sealed.newcomers.note(day_folder(now()), admitted).await?);
        unwritten.lock().clear();
        Ok(())
    }

    fn answered_in(&self, reach: &Reach) -> impl Iterator<Item = Addition<'_>> {
        self.followed.roster_changes.additions(self.followed.since.roster_changes as usize..reach.answered)
    }

    /// Notes whom the bank has added, before it hears the member's answer for them. Those who were refused are noted
    /// apart, so that no reason code is released for them.
    pub async fn note_additions(&self, reach: &Reach) -> Result<()> {
        let (Admissions { book, unwritten, turn }, newcomers) =
            (&self.home.admissions, &self.sealed.newcomers);
        let (admitted, refused): (Vec<_>, _) =
            self.answered_in(reach).map(|it| it.key).partition(|it| self.is_admitted(it));
        if !refused.is_empty() {
            let count = refused.len();
            tracing::warn!(
                "this member is missing for {count} added customers, by its `consent.new_ids_a_month`"
            );
        }
        let must_count = !self.is_storeless && !unwritten.lock().is_empty();
        if admitted.is_empty() && refused.is_empty() && !must_count {
            return Ok(());
        }
        // With no limit, looking for one takes no round trip of its own.
        let is_unchecked = self.limited_to.is_none() && !admitted.is_empty();
        let look_for_a_limit = async {
            if is_unchecked {
                book.glance().await?;
                ensure!(book.limit().is_none(), "it has just heard of its limit on new IDs");
            }
            Ok(())
        };
        tokio::try_join!(newcomers.require_store(), look_for_a_limit)?;
        let count = async {
            let _turn = if must_count { turn.lock().await } else { return Ok(()) };
            self.write_admitted().await
        };
        let note = |folder, customers| newcomers.note(newcomers.folder(folder), customers);
        tokio::try_join!(count, note(ADDITIONS, admitted), note(REFUSED, refused)).map(drop)
    }

    /// Only the member's audit reads these notes, so no answer waits for them.
    pub fn note_matches(&self, reach: &Reach, decisions: &[Decision]) {
        if self.limited_to.is_none() {
            return;
        }
        let held = HashSet::<_>::from_iter(decisions.iter().filter_map(|decision| match decision {
            Decision::Give(row, Contribution::Kept(_)) => Some(*row),
            Decision::Give(row, Contribution::Logged(logged)) if !logged.is_withdrawal() => Some(*row),
            _ => None,
        }));
        let row = |key| self.followed.roster_changes.row(&self.table.roster, &key, reach.answered);
        let matches = self
            .answered_in(reach)
            .map(|it| it.key)
            .filter(|&it| row(it).is_some_and(|it| held.contains(&it)));
        let newcomers = &self.sealed.newcomers;
        tokio::spawn(newcomers.note(newcomers.folder(MATCHED), matches.collect()));
    }
}

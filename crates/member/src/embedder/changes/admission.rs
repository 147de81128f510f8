//! Holding the bank's additions to the member's limit on [new IDs](crate::new_ids).
//!
//! The member is missing for an addition that is beyond the limit, and otherwise treats them as a stranger. So neither
//! their later rows nor the length of a reply show whether it holds them.

use std::{collections::HashSet, ops::Range};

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

/// One reply admits at most the limit divided by this, or [`LEAST_PER_REPLY`] if that is more. Two embedders that are
/// asked at the same moment do not see each other's admissions, and can pass the limit by no more than that.
const PART_PER_REPLY: u64 = 50;
const LEAST_PER_REPLY: u64 = 1024;

pub struct Admissions {
    pub book: Book,
    /// The additions that have been admitted and not yet counted in the store. No reply may leave until they are.
    unwritten: Mutex<Vec<CustomerKey>>,
    turn: tokio::sync::Mutex<()>,
}

impl Admissions {
    pub fn new(store: &Store) -> Self {
        Self { book: Book::new(store, None), unwritten: Mutex::default(), turn: Default::default() }
    }
}

impl Draft<'_> {
    /// Admits as many of the uncounted additions as the limit has room for, in the bank's order.
    ///
    /// Some may have been answered already, if the member's store and disks have since lost its notes. They come first,
    /// since the gateways hold their rows, which would otherwise never change again.
    pub async fn admit_additions(&mut self) -> Result<()> {
        let Admissions { book, unwritten, turn } = &self.home.admissions;
        let (answered, held) =
            (self.followed.since.roster_changes as usize, self.followed.roster_changes.len());
        if held == 0 || self.home.is_bank || book.read_limit().await?.is_none() {
            return Ok(());
        }
        let start = self.followed.roster_changes.checked.min(answered);
        let end = if self.is_storeless { answered } else { held.min(answered + self.limit / 2) };
        self.limited_to = Some(end);
        while self.uncounted(start..end).next().is_some() {
            ensure!(!self.is_storeless, "it cannot count new IDs without its store");
            let _turn = turn.lock().await;
            if !unwritten.lock().is_empty() {
                self.sealed.newcomers.require_store().await?;
                self.write_admitted().await?;
            }
            book.glance().await?;
            let Some(limit) = book.limit() else {
                self.limited_to = None;
                return Ok(());
            };
            book.learn().await?;
            // A peer that knew of no limit may have answered for them.
            if self.uncounted(start..answered).next().is_some() {
                book.list_additions(&self.sealed.newcomers.folder(ADDITIONS)).await?;
                book.learn().await?;
            }
            let left = limit.saturating_sub(book.tally().spent(now(), &[]));
            let room = left.min(LEAST_PER_REPLY.max(limit / PART_PER_REPLY));
            let mut new = self.uncounted(start..end);
            let admitted = Vec::from_iter(new.by_ref().take(room as usize).map(|it| it.key));
            let next = { new }.next().filter(|_| room < left).map_or(end, |it| it.place);
            unwritten.lock().extend(&admitted);
            book.known.write().add(admitted.iter().map(CustomerKey::prefix));
            if next >= answered {
                self.limited_to = Some(next);
                break;
            }
        }
        self.followed.roster_changes.checked = answered;
        Ok(())
    }

    fn uncounted(&self, places: Range<usize>) -> impl Iterator<Item = Addition<'_>> {
        self.followed.roster_changes.additions(places).filter(|it| !self.is_admitted(&it.key))
    }

    /// Whether the member may say anything about a customer whom the bank has added.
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
        let ids = Vec::from_iter(admitted.iter().map(CustomerKey::prefix));
        book.wrote(&self.sealed.newcomers.note(day_folder(now()), admitted).await?, &ids);
        unwritten.lock().clear();
        Ok(())
    }

    fn answered_in(&self, reach: &Reach) -> impl Iterator<Item = Addition<'_>> {
        self.followed.roster_changes.additions(self.followed.since.roster_changes as usize..reach.answered)
    }

    /// Notes in the store whom the bank has added, before it hears the member's answer for them. Those who were refused
    /// are noted apart, so that no reason code is released for them.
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
        // A limit may have been set just now. Look for one alongside the check of the store, to save a round trip.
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

    /// Notes which additions the member holds a record of. Only its audit reads that, so no answer waits for it.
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

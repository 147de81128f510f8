//! The check of a position that is stated for bytes which have been [sighted](super::sightings) before.
//!
//! **Such bytes pass under a higher position only if they match each customer's latest update among those newly
//! claimed.** An export that fails leaves the last file, and its script may still write tonight's position. It does not
//! matter what the files are called now, how the earlier run ended, nor whether the log has since dropped the update, or an erasure has ended it. An
//! update that can no longer be compared does not match.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use charter::CustomerKey;
use cluster::blocking;

use super::{MembersLog, Table, TableError, dropped, sightings::Sighting};
use crate::{
    LoggedRow, Loss,
    rule::{Contains, History, Verdict},
};

/// Each customer's latest update, among those that are newly claimed.
#[derive(Default)]
struct Claimed {
    rows: Vec<LoggedRow>,
    /// The customers whose row an erasure has ended. A table with no row for them brings nothing back.
    ended: HashSet<CustomerKey>,
}

impl MembersLog {
    /// Fails unless the table, which is believed to contain the updates up to `had`, matches the rest up to `stated`.
    pub(super) async fn require_borne_out(
        &self,
        table: &Arc<Table>,
        Sighting { position: had, is_a_bound }: Sighting,
        stated: u64,
    ) -> Result<(), TableError> {
        if stated <= had {
            return Ok(());
        }
        let halt = |why: String| {
            Err(TableError::NotExportedAgain { had: (!is_a_bound).then_some(had), stated, why })
        };
        let is_claimed = |it: &Loss| it.last > had && it.first <= stated;
        let lost = self.view.index().losses_of_rows().into_iter().find(is_claimed);
        if let Some(Loss { first, last }) = lost {
            return halt(format!("its store has lost the updates from {first} to {last}"));
        }

        let mut latest = HashMap::<CustomerKey, LoggedRow>::new();
        let note = |row: LoggedRow| {
            let last = latest.entry(row.customer).or_insert(row);
            *last = std::cmp::max_by_key(*last, row, |it| (it.position, it.batch));
        };
        let thinned = self.view.reader().visit_rows(had, |_| true, note).await?;
        if let Some(dropped) = dropped::lacked_by(self.store(), &Contains::up_to(had)).await?
            && (thinned.positions().is_some_and(|it| is_claimed(&it)) || !self.has_given_out(dropped))
        {
            return halt(format!("its log no longer keeps all the updates up to {dropped}"));
        }
        let (log, is_banks) = (self.clone(), table.is_label_holder);
        let Claimed { rows, ended } = blocking(move || log.claimed(latest, had, stated, is_banks)).await;
        let (unreadable, rows): (Vec<_>, Vec<_>) = rows.into_iter().partition(|row| row.is_thinned);
        let differing = self.differing_from(table, rows).await?;
        let (doubted, differing): (HashSet<_>, HashSet<_>) =
            unreadable.iter().map(|row| row.customer).chain(differing).partition(|it| ended.contains(it));
        let table = table.clone();
        match differing.len() + blocking(move || table.source.ids_of(&doubted)).await?.len() {
            0 => Ok(()),
            rows => halt(format!("it does not match {rows} of the rows that were updated since")),
        }
    }

    /// `stored` has each customer's last row in the store above `had`. This blocks.
    fn claimed(
        &self,
        stored: HashMap<CustomerKey, LoggedRow>,
        had: u64,
        stated: u64,
        is_banks: bool,
    ) -> Claimed {
        let (index, mut claimed) = (self.view.index(), Claimed::default());
        let (had, claim) = (Contains::up_to(had), Contains::up_to(stated));
        for (customer, last) in stored {
            let mut rows = index.history(&customer);
            // The index may have let go of the row, or of its cells.
            match rows.iter_mut().find(|it| (it.batch, it.row) == (last.batch, last.row)) {
                Some(listed) => listed.is_thinned = last.is_thinned,
                None => rows.push(last),
            }
            let history = History::new(&customer, &rows, &*index, index.register(), &self.member);
            let Some(row) = history.winner(&claim) else { continue };
            let is_ended = history.judge(row) == Verdict::Ended;
            // The bank's table speaks for an erased customer only once it contains their return, which is a later row.
            if history.is_in(&claim, row) && !history.is_in(&had, row) && !(is_ended && is_banks) {
                claimed.rows.push(*row);
                claimed.ended.extend(is_ended.then_some(customer));
            }
        }
        claimed
    }
}

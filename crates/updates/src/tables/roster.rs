//! Whom a run leaves off its roster, and for whom it keeps a row beside it.

use std::collections::{HashMap, HashSet};

use charter::{CustomerKey, Life, Lives};
use data::{DataError, Roster, SortedFile, Source};

use super::MembersLog;
use crate::{
    Loss,
    rule::{Contains, Hold, Value},
    version_table::{KeptRow, WithheldReturns},
};

/// Everyone whom the bank has ever erased, as one of its tables finds them.
#[derive(Default)]
pub struct Erased {
    /// They stay off the roster, even if the table still has them.
    pub gone: HashSet<CustomerKey>,
    /// The table contains the update that added them again, so the members' tables count for them once more.
    pub returned: HashMap<CustomerKey, Life>,
}

impl Erased {
    /// The lives of all who have returned, even if they have left the roster since, as the bank may add them once more.
    /// That tells members nothing new, since each knows of their erasure and their addition.
    pub fn lives(&self) -> Lives {
        self.returned.iter().map(|(&customer, &life)| (customer, life)).collect()
    }
}

/// Every method here blocks.
impl MembersLog {
    /// At the bank: who is erased, and who has returned. It fails during a gap, which may hide an erasure or a return.
    pub fn erased(&self, table: &Contains) -> Result<Erased, Loss> {
        let index = self.view.index();
        index.gap().map_or(Ok(()), Err)?;
        let mut erased =
            Erased { gone: index.register().customers().copied().collect(), ..Erased::default() };
        self.each_history(&index, |customer, history| {
            if !history.life().is_empty() && history.has_returned_in(table) {
                erased.gone.remove(&customer);
                erased.returned.insert(customer, history.life());
            }
        });
        Ok(erased)
    }

    /// At the bank: whether the coordinator made this roster from the same table, and sealed no return that it lacks.
    /// A return that the coordinator missed is served from a kept row, and a later erasure changes its customer's life.
    pub fn agrees_with(
        &self,
        roster: &Roster,
        lives: &Lives,
        file: &SortedFile,
        table: &Contains,
    ) -> Result<Result<bool, DataError>, Loss> {
        let gone = self.erased(table)?.gone;
        let index = self.view.index();
        let register = index.register();
        let is_premature = |(customer, life)| gone.contains(&customer) && register.life(&customer) == life;
        let matches = file.matches(roster, |customer| !register.of(customer).is_empty());
        Ok(matches.map(|matches| matches && !lives.iter().any(is_premature)))
    }

    /// Everyone whom the bank has erased, but for those whose return its table contains.
    pub fn standing_erased(&self, lives: &Lives) -> HashSet<CustomerKey> {
        self.view.index().register().customers().copied().filter(|it| lives.of(it).is_empty()).collect()
    }

    /// The erased customers for whom this table would be withheld, if the roster had them again.
    pub fn withheld_returns(&self, source: &Source, table: &Contains) -> Result<WithheldReturns, DataError> {
        let mut customers = HashSet::new();
        self.each_history(&self.view.index(), |customer, history| {
            if !history.life().is_empty() && matches!(history.value(table, Hold::Speaks), Value::Withheld) {
                customers.insert(customer);
            }
        });
        let mut ids = source.ids_of(&customers)?;
        Ok(customers.into_iter().map(|customer| (customer, ids.remove(&customer))).collect())
    }

    /// What the file says of each customer who will not be sealed, and [needs that](crate::rule::History::needs_its_row_in).
    pub fn kept_rows(
        &self,
        file: &SortedFile,
        table: &Contains,
        roster: &Roster,
        lives: &Lives,
        is_banks: bool,
    ) -> Result<HashMap<CustomerKey, KeptRow>, DataError> {
        let mut waiting = HashMap::new();
        self.each_history(&self.view.index(), |customer, history| {
            let is_sealed = lives.of(&customer) == history.life() && roster.row_of_key(&customer).is_some();
            if !is_sealed && history.needs_its_row_in(table, is_banks) {
                waiting.insert(customer, history.life());
            }
        });
        let mut cells = match waiting.is_empty() {
            true => HashMap::new(),
            false => file.cells_of(&waiting.keys().copied().collect())?,
        };
        Ok(waiting
            .into_iter()
            .map(|(customer, life)| (customer, KeptRow { life, cells: cells.remove(&customer) }))
            .collect())
    }
}

//! Finds the *dead* rows, which can change no answer under any kept version. This reads no file and no clock.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
};

use charter::{BatchId, CustomerKey, LogCursor, Version};

use crate::{
    Index, LoggedRow, RowKind,
    batch::Keep,
    rule::{Batches, History, Hold, Verdict},
    version_table::VersionTable,
    waits::{STRANGERS_KEPT, Waits},
};

/// What the versions that the bank keeps need of the log.
#[derive(Clone)]
pub struct Needs {
    pub member: String,
    pub active: Version,
    /// No later version has been served.
    pub newest: Version,
    /// What every gateway serves. No row outside this is dead yet.
    pub served: LogCursor,
    /// The table of every kept version. [`crate::tables::will_drop`] must have been told of them before they were
    /// listed.
    pub tables: Vec<Arc<VersionTable>>,
    /// The customers whom the bank has added to the served version. Only the embedder that the coordinator asks knows
    /// them, so only that one thins the store.
    pub added: Option<HashSet<CustomerKey>>,
}

/// One customer's dead rows.
#[derive(Default)]
pub(crate) struct DeadRows {
    /// The rows of which nothing need stay.
    pub omitted: Vec<LoggedRow>,
    /// The rows that stay in the index until the store is thinned, each with how much of it stays for good.
    pub condemned: Vec<(LoggedRow, Keep)>,
    /// Those of the condemned that an erasure has ended. The index lets go of their cells at once.
    pub hollowed: Vec<LoggedRow>,
    /// The customer has a row that cannot be served now, and may be later.
    pub is_waiting: bool,
}

/// One customer's served rows.
struct Served<'a> {
    /// The rows that cannot win, whatever comes later.
    replaced: Vec<&'a LoggedRow>,
    candidates: Vec<&'a LoggedRow>,
    /// All of the customer's rows are needed to find the winner, as when a submission was stored twice.
    has_repeat: bool,
}

impl<'a> Served<'a> {
    fn among(index: &Index, rows: &'a [LoggedRow], history: &History<LoggedRow>, exact: &LogCursor) -> Self {
        let is_served = |row: &&LoggedRow| exact.contains_row(row.batch, row.row);
        let mut replaced = Vec::from_iter(rows.iter().filter(is_served));
        // A submission's first copy is never skipped unless it is undated. So whatever comes later, the winner is the last
        // of those or follows it.
        let mut submissions = HashSet::new();
        let originals = Vec::from_iter(rows.iter().filter(|row| submissions.insert(row.submission)));
        let last_original =
            originals.iter().copied().rfind(|row| is_served(row) && row.undated_from.is_none());
        let candidates =
            replaced.split_off(replaced.iter().position(|&row| Some(row) == last_original).unwrap_or(0));
        let parted = parted_batches(
            &Vec::from_iter(rows.iter().map(|row| (row.position, row.batch))),
            |batch, other| index.lists_as_seen(batch, other),
            |one, other| index.were_parted(one, other),
        );
        let has_repeat = originals.len() < rows.len()
            || history.has_a_contested_repair()
            || rows[replaced.len()..]
                .iter()
                .any(|row| parted.contains(&row.batch) && history.is_unordered(row));
        Self { replaced, candidates, has_repeat }
    }
}

/// The customer's rows that a later served row has replaced, which are dead whatever the tables contain. `served` must
/// be an exact cursor.
pub(crate) fn replaced_rows(
    index: &Index,
    member: &str,
    served: &LogCursor,
    customer: &CustomerKey,
) -> Vec<LoggedRow> {
    let rows = index.history(customer);
    let history = History::new(customer, &rows, index, index.register(), member);
    let Served { replaced, has_repeat, .. } = Served::among(index, &rows, &history, served);
    let the_return = the_return(&rows, &history).filter(|_| index.is_banks());
    replaced.into_iter().filter(|&row| !has_repeat && Some(row) != the_return).copied().collect()
}

/// The bank's row that added an erased customer again. Each run needs it to tell whether its table contains that.
fn the_return<'a>(rows: &'a [LoggedRow], history: &History<LoggedRow>) -> Option<&'a LoggedRow> {
    let is_return = |row: &&LoggedRow| row.kind == RowKind::Whole && history.judge(row) == Verdict::Good;
    (!history.life().is_empty()).then(|| rows.iter().find(is_return)).flatten()
}

/// Finds one customer's dead rows. `needs.served` must be an exact cursor.
pub(crate) fn dead_rows(index: &Index, needs: &Needs, waits: &Waits, customer: &CustomerKey) -> DeadRows {
    let (rows, register) = (index.history(customer), index.register());
    let history = History::new(customer, &rows, index, register, &needs.member);
    let is_bank = needs.tables.iter().any(|table| table.is_banks);
    let Served { replaced, candidates, has_repeat } = Served::among(index, &rows, &history, &needs.served);

    // Elsewhere than at the bank, a run keeps a customer who is off the roster only because the log has their row.
    let is_settled = needs.tables.iter().all(|table| {
        table.hold(customer, register) == Hold::Speaks
            && !table.left_out.contains(customer)
            && (is_bank || table.sealed_row(customer, register).is_some())
            && candidates.iter().all(|row| history.is_in(&table.contains.by_statement(), row))
    });
    let is_stranger = !is_bank
        && needs.added.as_ref().is_some_and(|added| !added.contains(customer))
        && needs.tables.iter().all(|table| table.roster.row_of_key(customer).is_none());
    let outranks_a_table = |row| {
        needs.tables.iter().any(|table| {
            table.hold(customer, register) == Hold::Speaks
                && table.may_keep_a_row(customer)
                && !history.is_in(&table.contains, row)
        })
    };
    let was_erased = !history.life().is_empty();
    let the_return = is_bank.then(|| the_return(&rows, &history)).flatten();
    // A table that does not state this row may hold the one that it replaced, which must not return with the customer.
    let is_unstated =
        |row| needs.tables.iter().any(|table| !history.is_in(&table.contains.by_statement(), row));
    let will_outrank_a_table = |row| {
        needs.tables.iter().any(|table| table.may_have(customer) && !history.is_in(&table.contains, row))
    };

    let mut dead = DeadRows::default();
    let mut bury = |row: &LoggedRow, keep: Option<Keep>| match if has_repeat || the_return == Some(row) {
        Some(Keep::Head)
    } else {
        keep
    } {
        Some(keep) => dead.condemned.push((*row, keep)),
        None => dead.omitted.push(*row),
    };
    replaced.iter().for_each(|row| bury(row, None));
    for row in candidates {
        let (keep, must_wait) = match history.judge(row) {
            // The row's head shows that the member's table is from this life, even to a run whose bank table lacks the
            // return.
            Verdict::Good if is_settled && was_erased && !is_bank => (Some(Keep::Head), false),
            Verdict::Ended if !is_bank && is_unstated(row) => {
                dead.hollowed.extend((!row.is_thinned).then_some(*row));
                (Some(Keep::Head), false)
            }
            _ if is_settled => (None, false),
            Verdict::Ended => (None, false),
            // The row's cells have the ID by which each version adds the customer.
            Verdict::Withheld if is_bank && history.adds_in_either_order(row) => continue,
            Verdict::Withheld => (Some(Keep::Head), true),
            // A withdrawal's cells are only the ID.
            Verdict::Good if is_bank && was_erased && row.kind == RowKind::Withdrawn => {
                (Some(Keep::Head), true)
            }
            Verdict::Good if is_stranger && !outranks_a_table(row) => {
                (Some(if was_erased && will_outrank_a_table(row) { Keep::Head } else { Keep::Nothing }), true)
            }
            Verdict::Good => continue,
        };
        dead.is_waiting |= must_wait;
        let has_waited =
            || waits.has_waited_in_vain(customer) && row.position <= waits.older_than(STRANGERS_KEPT);
        if !must_wait || has_waited() {
            bury(row, keep);
        }
    }
    dead
}

/// The batches that a restore parted from the batch of a row at the same position or a lower one. Only their rows can
/// be [unordered](History::is_unordered). `rows` must be sorted by position.
fn parted_batches(
    rows: &[(u64, BatchId)],
    lists_as_seen: impl Fn(BatchId, BatchId) -> bool,
    were_parted: impl Fn(BatchId, BatchId) -> bool,
) -> BTreeSet<BatchId> {
    let (mut by_stream, mut parted) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
    for level in rows.chunk_by(|a, b| a.0 == b.0) {
        for &(_, batch) in level {
            by_stream.entry(batch.stream).or_default().insert(batch);
        }
        for &(_, batch) in level {
            let others = by_stream.iter().filter(|&(&stream, _)| stream != batch.stream);
            // A writer that had seen a batch had seen all before it in its stream.
            let mut unseen =
                others.flat_map(|(_, lower)| lower.iter().rev().take_while(|&&it| !lists_as_seen(batch, it)));
            if unseen.any(|&other| were_parted(batch, other)) {
                parted.insert(batch);
            }
        }
    }
    parted
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use charter::StreamId;

    use super::*;

    /// E94. Two streams take turns, and each batch has seen all lower ones, unless they were parted.
    #[test]
    fn parted_batches_are_found_with_a_few_questions_a_row() {
        let batch = |number| BatchId { stream: StreamId { first_position: 1, random: number % 2 }, number };
        let rows = Vec::from_iter((1..=1000).map(|at| (at, batch(at))));
        for (parted, found) in [([0, 0], None), ([501, 500], Some(batch(501)))] {
            let questions = Cell::new(0);
            let were_parted = |one: BatchId, other: BatchId| {
                questions.set(questions.get() + 1);
                [one.number, other.number] == parted
            };
            let lists = |one, other| !were_parted(one, other);
            assert_eq!(parted_batches(&rows, lists, were_parted), BTreeSet::from_iter(found));
            assert!(questions.get() < 2 * rows.len());
        }
        let level = [(7, batch(1)), (7, batch(2))];
        assert_eq!(parted_batches(&level, |_, _| false, |_, _| true), [batch(1), batch(2)].into());
    }
}

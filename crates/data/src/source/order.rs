//! Which of a customer's rows in one submission counts: the latest by the feed's own order.
//!
//! The columns of order are read only if a customer is repeated, so one that cannot be read harms no other file.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, HashMap, HashSet},
};

use charter::{CustomerKey, column_key};

use self::Role::{Clock, Number, Position, Stated, Transaction};
use super::{
    Cells, Source,
    changes::{Change, Mark, is_named, is_snapshot},
    envelope::{EVENT, EVENTS_KIND},
    named_tables::GOLDENGATES_KIND,
    stamp::Stamp,
};
use crate::{DataError, Problem};

#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// A place in the database's log.
    Position,
    /// A plain number that counts up.
    Number,
    /// When the change was made or read, as a time or a number.
    Clock,
    /// A time or a number that the description names. It outranks the tool's own columns.
    Stated,
    /// It has no order itself. A number that follows it counts only between rows that agree in this one.
    Transaction,
}

/// Columns with their roles, in the order in which they are compared.
type Columns = &'static [(&'static str, Role)];

/// What the envelopes of Debezium, GoldenGate, Maxwell and DMS say.
const ENVELOPES: Columns = &[
    ("event.xid", Transaction),
    ("event.xoffset", Number),
    ("event.metadata.transaction-id", Transaction),
    ("event.metadata.transaction-record-id", Number),
    ("event.source.commit_lsn", Position),
    ("event.source.change_lsn", Position),
    ("event.source.event_serial_no", Number),
    ("event.source.lsn", Position),
    ("event.source.file", Position),
    ("event.source.pos", Position),
    ("event.source.row", Number),
    ("event.source.commit_scn", Position),
    ("event.source.scn", Position),
    ("event.pos", Position),
    ("event.position", Position),
    ("event.source.ts_ms", Clock),
    ("event.source.ts_us", Clock),
    ("event.source.ts_ns", Clock),
    ("event.ts_ms", Clock),
    ("event.ts_us", Clock),
    ("event.ts_ns", Clock),
    ("event.op_ts", Clock),
    ("event.ts", Clock),
    ("event.metadata.commit-timestamp", Clock),
    ("event.metadata.timestamp", Clock),
];
/// These plain names count only beside GoldenGate's `op_type`.
const GOLDENGATE: Columns = &[("pos", Position), ("op_ts", Clock), ("current_ts", Clock)];
/// Each tool's columns. Only the first tool that a file shows counts, since a warehouse's feed may be of a table that
/// a loader fills, and the loader's stamps are then mere cells. But if the warehouse has only inserted a customer's rows,
/// its table is the second tool's log, whose order then counts too.
const TOOLS: &[Columns] = &[
    ENVELOPES,
    &[("_commit_version", Number), ("_change_ordinal", Number), ("_commit_timestamp", Clock)],
    &[("_change_sequence_number", Position), ("_change_timestamp", Clock)],
    &[("sys_change_version", Number)],
    &[("__$start_lsn", Position), ("__$command_id", Number), ("__$seqval", Position)],
    &[("header__change_seq", Position), ("header__timestamp", Clock)],
    &[("ar_h_change_seq", Position), ("ar_h_commit_timestamp", Clock), ("ar_h_timestamp", Clock)],
    &[
        ("_metadata_timestamp", Clock),
        ("_metadata_log_file", Position),
        ("_metadata_log_position", Position),
        ("_metadata_lsn", Position),
        ("_metadata_scn", Position),
        ("_metadata_rs_id", Position),
        ("_metadata_ssn", Number),
    ],
    &[
        ("__commit_lsn", Position),
        ("__change_lsn", Position),
        ("__event_serial_no", Number),
        ("__lsn", Position),
        ("__file", Position),
        ("__pos", Position),
        ("__row", Number),
        ("__commit_scn", Position),
        ("__scn", Position),
        ("__source_ts_ms", Clock),
        ("__source_ts_us", Clock),
        ("__source_ts_ns", Clock),
        ("__ts_ms", Clock),
        ("__ts_us", Clock),
        ("__ts_ns", Clock),
    ],
    GOLDENGATE,
    &[("_hoodie_commit_time", Clock), ("_hoodie_commit_seqno", Position)],
    &[
        ("_ab_cdc_lsn", Position),
        ("_ab_cdc_log_file", Position),
        ("_ab_cdc_log_pos", Position),
        ("_ab_cdc_cursor", Position),
        ("_ab_cdc_updated_at", Clock),
    ],
    &[("_sdc_sequence", Number)],
    &[("_fivetran_synced", Clock)],
    &[("_peerdb_version", Number), ("_peerdb_synced_at", Clock)],
    &[("__hevo__source_modified_at", Clock), ("__hevo__ingested_at", Clock)],
    &[("_snowflake_updated_at", Clock)],
];
/// Rows that tie in one of these are the net result of one commit or one load, and their lines are in no order. A
/// customer who is deleted and inserted there has been rewritten.
const OF_NET_CHANGES: [&str; 10] = [
    "_commit_version",
    "_change_ordinal",
    "_commit_timestamp",
    "_change_timestamp",
    "sys_change_version",
    "__$seqval",
    "_fivetran_synced",
    "_peerdb_synced_at",
    "__hevo__ingested_at",
    "_snowflake_updated_at",
];

/// The columns in which a warehouse's own feed says what kind of change a row is, the outermost first.
const WAREHOUSES_KINDS: [&str; 2] = ["metadata$action", "_change_type"];

fn is_of_net_changes(column: &str) -> bool {
    OF_NET_CHANGES.iter().any(|ours| is_named(column, ours))
}

/// The paths of the fields that give an envelope's order, each after [`EVENT`].
pub(super) fn fields_of_envelopes() -> impl Iterator<Item = &'static str> {
    ENVELOPES.iter().map(|it| it.0)
}

/// A submission's columns of order.
struct Order<'a> {
    columns: Vec<(String, Role)>,
    is_net: bool,
    /// Whether the lines are in the order of the changes, which a warehouse's never are.
    is_a_stream: bool,
    /// Each row's kind of change.
    kinds: &'a [Change],
    /// Each batch's first row, with the cells of those columns, and then of those that give the kind of change.
    batches: Vec<(u64, Vec<Cells>)>,
}

/// How a row stands to an earlier line of its customer.
struct Standing {
    ordering: Ordering,
    /// A column that might have decided, had it been whole.
    doubted: Option<usize>,
}

impl Order<'_> {
    fn cells(&self, row: u64) -> (&[Cells], usize) {
        let (first, columns) = &self.batches[self.batches.partition_point(|it| it.0 <= row) - 1];
        (columns, (row - first) as usize)
    }

    fn is_of_snapshot(&self, row: u64) -> bool {
        let (columns, at) = self.cells(row);
        columns[self.columns.len()..].iter().any(|kinds| is_snapshot(kinds.value(at).trim()))
    }

    fn unclear(&self, column: usize, row: u64, first: u64) -> Problem {
        Problem::UnclearOrder { column: self.columns[column].0.clone(), row, first }
    }

    fn stamp(&self, column: usize, row: u64) -> Stamp {
        let ((cells, at), role) = (self.cells(row), self.columns[column].1);
        let stamp = Stamp::read(&cells[column], at, role == Position);
        // A database may log only a deleted row's key, and its tool then puts zeros in the other columns.
        let is_filler = role == Stated && self.kind(row) == Change::Deleted && stamp.is_zero();
        if is_filler { Stamp::Absent } else { stamp }
    }

    fn kind(&self, row: u64) -> Change {
        self.kinds[row as usize - 1]
    }

    /// Takes a `column` by which `row` is older than the earlier line `first`. A log starts afresh after a failover, and a
    /// snapshot may have no place in it, so the clock must not side with the lines. Only the first clock counts, since
    /// the others tell when an event was sent, and an old one may be sent again.
    fn confirm_older(&self, column: usize, [row, first]: [u64; 2], is_whole: bool) -> Result<(), Problem> {
        if matches!(self.columns[column].1, Stated | Clock) {
            return Ok(());
        }
        let by_clock = |at| {
            let [ours, theirs] = [row, first].map(|row| self.stamp(at, row));
            // A snapshot may have zero for its time, as for its place in the log.
            Some((at, ours.compare(&theirs).filter(|_| ours != Stamp::Absent && !ours.is_zero())?))
        };
        let name = |at: usize| self.columns[at].0.clone();
        match (0..self.columns.len()).filter(|&at| self.columns[at].1 == Clock).find_map(by_clock) {
            Some((clock, Ordering::Greater)) => {
                Err(Problem::OrdersDisagree { column: name(column), clock: name(clock), row, first })
            }
            Some((_, Ordering::Less)) => Ok(()),
            _ if is_whole => Ok(()),
            _ => Err(self.unclear(column, row, first)),
        }
    }

    /// Compares `row` with `first`, which is an earlier line.
    fn compare(&self, row: u64, first: u64) -> Result<Standing, Problem> {
        let (mut doubted, mut columns) = (None, self.columns.iter().enumerate().peekable());
        let mut unless_decided = Ordering::Equal;
        while let Some((column, &(_, role))) = columns.next() {
            let [ours, theirs] = [row, first].map(|row| self.stamp(column, row));
            match (&ours, &theirs) {
                _ if role == Transaction => {
                    columns
                        .next_if(|(_, next)| next.1 == Number && (ours != theirs || ours == Stamp::Absent));
                }
                (Stamp::Absent, Stamp::Absent) => {}
                // A first load has no place in the log, and comes before the changes.
                (_, Stamp::Absent) => unless_decided = Ordering::Greater,
                (Stamp::Absent, _) => doubted = Some(column),
                _ => match ours.compare(&theirs).ok_or_else(|| self.unclear(column, row, first))? {
                    Ordering::Equal if matches!(ours, Stamp::Rounded(_)) => doubted = Some(column),
                    Ordering::Equal => {}
                    // A snapshot is stamped as it is read, which may be after a change that it lacks.
                    Ordering::Less if self.is_of_snapshot(first) && !self.is_of_snapshot(row) => {
                        return Err(self.unclear(column, row, first));
                    }
                    ordering => {
                        if ordering == Ordering::Less {
                            let is_whole = doubted.is_none_or(|at: usize| self.columns[at].1 != Position);
                            self.confirm_older(column, [row, first], is_whole)?;
                        }
                        return Ok(Standing { ordering, doubted: None });
                    }
                },
            }
        }
        Ok(Standing { ordering: unless_decided, doubted })
    }
}

impl Source {
    /// Every column of the file, with the fields of any envelopes.
    fn names_with_envelopes(&self) -> Vec<&str> {
        match self.feed() {
            Some(feed) => feed.every_name().collect(),
            None => self.columns.values().chain(&self.ignored).map(String::as_str).collect(),
        }
    }

    fn columns_of_order(&self) -> Vec<(String, Role)> {
        self.columns_of_tools(1)
    }

    /// The columns that the description names, and then those of the first few tools that the file shows.
    fn columns_of_tools(&self, count: usize) -> Vec<(String, Role)> {
        let names = self.names_with_envelopes();
        let find =
            |is_it: &dyn Fn(&str) -> bool| names.iter().find(|name| is_it(name)).map(|&it| it.to_owned());
        let stated = self.description.feed.order.iter().filter_map(|stated| {
            let by_key = |key: String| find(&|name| column_key(name) == key);
            by_key(column_key(stated)).or_else(|| by_key(column_key(&format!("{EVENT}{stated}"))))
        });
        let tools_own = |&(ours, role): &(&str, Role)| {
            // Debezium's fields are flattened with or without the name of their block.
            let is_flattened = |name: &str| {
                let fields = name.strip_prefix("__source_").zip(ours.strip_prefix("__"));
                fields.is_some_and(|(theirs, ours)| theirs == ours)
            };
            find(&|name| is_named(name, ours)).or_else(|| find(&is_flattened)).map(|name| (name, role))
        };
        let is_goldengate = find(&|name| is_named(name, GOLDENGATES_KIND)).is_some();
        let tools = TOOLS.iter().filter(|&&tool| is_goldengate || tool != GOLDENGATE);
        let shown =
            tools.map(|tool| Vec::from_iter(tool.iter().filter_map(tools_own))).filter(|it| !it.is_empty());
        // Snowflake's streams are a tool with no order.
        let own = shown.take(count - usize::from(self.is_snowflakes())).flatten();
        stated.map(|name| (name, Stated)).chain(own).collect()
    }

    fn is_snowflakes(&self) -> bool {
        self.marks.iter().any(|(_, mark)| *mark == Mark::Action)
    }

    /// A bare `_change_type` may be the member's own. A warehouse's comes with its commits.
    pub(super) fn is_warehouses_kind(&self, mark: &str) -> bool {
        let has_commits = || self.columns_of_order().iter().any(|it| is_of_net_changes(&it.0));
        WAREHOUSES_KINDS.iter().any(|it| is_named(mark, it)) && (self.is_snowflakes() || has_commits())
    }

    pub(super) fn gives_order(&self, column: &str) -> bool {
        self.columns_of_order().iter().any(|it| it.0 == column)
    }

    /// Whether it may have several rows for a customer, of which [the latest](Self::latest_rows) counts. A table has a
    /// loader's stamps too, so those count only in a file that may be a submission.
    pub(crate) fn may_repeat_customers(&self) -> bool {
        self.feed().is_some()
            || self.has_kinds_of_change()
            || self.may_be_submission() && !self.columns_of_order().is_empty()
    }

    /// The order by the first few `tools`. The last of them says whether the changes are net.
    fn order<'a>(&self, tools: usize, kinds: &'a [Change]) -> Result<Order<'a>, DataError> {
        let columns = self.columns_of_tools(tools);
        let of_last = &columns[if tools == 1 { 0 } else { self.columns_of_tools(tools - 1).len() }..];
        let is_net = tools == 1 && self.is_snowflakes() || of_last.iter().any(|it| is_of_net_changes(&it.0));
        let marks = self.marks.iter().filter(|it| it.1 == Mark::Kind).map(|it| it.0.as_str());
        let (names, mut batches) =
            (Vec::from_iter(columns.iter().map(|it| it.0.as_str()).chain(marks)), Vec::new());
        let source = Self { description: self.description.of_order(), ..self.clone() };
        if let Some(feed) = self.feed() {
            let cells = |&name: &&str| Some(source.description.interpret(name, feed.cells(name)?));
            batches.push((1, names.iter().chain(&[EVENTS_KIND]).filter_map(cells).collect()));
        } else if !columns.is_empty() {
            source.scan_unmarked(&names, |batch| batches.push((batch.first_row, batch.columns)))?;
        }
        Ok(Order {
            is_a_stream: tools == 1 && !is_net && !columns.is_empty(),
            columns,
            is_net,
            kinds,
            batches,
        })
    }

    /// If this is a warehouse's feed of another tool's table, whether the warehouse has inserted each row.
    fn insertions(&self) -> Result<Option<Vec<bool>>, DataError> {
        let kind = WAREHOUSES_KINDS.iter().find_map(|it| self.change_marks().find(|name| is_named(name, it)));
        let has_events = |&kind: &&str| {
            self.columns_of_tools(2).len() > self.columns_of_tools(1).len()
                || self.marks.iter().any(|(name, mark)| *mark == Mark::Kind && name != kind)
        };
        let Some(kind) = kind.filter(has_events) else { return Ok(None) };
        let mut all = Vec::new();
        self.scan_unmarked(&[kind], |batch| {
            let cells = &batch.columns[0];
            all.extend((0..cells.len()).map(|at| cells.value(at).trim().eq_ignore_ascii_case("insert")));
        })?;
        Ok(Some(all))
    }

    /// How many customers it has, if a loader's stamps alone let a deleted row beat a live one. In a whole table that
    /// is an old row beside its customer's present one, which counts there.
    pub fn customers_if_stamps_delete(&self) -> Result<Option<usize>, DataError> {
        let has_only_stamps = self.feed().is_none() && !self.has_kinds_of_change() && !self.is_dated();
        if !has_only_stamps
            || self.marks.iter().all(|it| it.1 != Mark::Deleted)
            || !self.may_repeat_customers()
        {
            return Ok(None);
        }
        let (latest, mut live, mut deleted) = (self.latest_rows()?.0, HashSet::new(), Vec::new());
        self.scan(&[], |batch| {
            for (at, &customer) in batch.ids.keys.iter().enumerate() {
                match batch.change(at) {
                    Change::Live => _ = live.insert(customer),
                    _ => deleted
                        .extend((latest.get(&customer) == Some(&batch.row_number(at))).then_some(customer)),
                }
            }
            Ok(())
        })?;
        Ok(deleted.iter().any(|it| live.contains(it)).then_some(latest.len()))
    }

    /// For an update, the number of each customer's row that counts, and how many rows there are in all.
    pub(crate) fn latest_rows(&self) -> Result<(HashMap<CustomerKey, u64>, u64), DataError> {
        let (mut latest, mut kinds) = (HashMap::new(), Vec::new());
        // Each repeated customer with their rows, by the first of those.
        let mut repeated = BTreeMap::<u64, (CustomerKey, Vec<u64>)>::new();
        self.scan(&[], |batch| {
            for (at, &customer) in batch.ids.keys.iter().enumerate() {
                let (change, row) = (batch.change(at), batch.row_number(at));
                let first = *latest.entry(customer).or_insert(row);
                if first != row || change == Change::OldImage {
                    let (_, rows) = repeated.entry(first).or_insert_with(|| (customer, vec![first]));
                    rows.extend((first != row).then_some(row));
                }
                kinds.push(change);
            }
            Ok(())
        })?;
        if !repeated.is_empty() {
            let (outer, inserted) = (self.order(1, &kinds)?, self.insertions()?);
            let inner = inserted.as_ref().map(|_| self.order(2, &kinds)).transpose()?;
            for (customer, rows) in repeated.into_values() {
                let are_inserted =
                    inserted.as_ref().is_some_and(|all| rows.iter().all(|&row| all[row as usize - 1]));
                let order = inner.as_ref().filter(|_| are_inserted).unwrap_or(&outer);
                let row = self.latest_of(&rows, order).map_err(|problem| self.error(problem))?;
                latest.insert(customer, row);
            }
        }
        Ok((latest, kinds.len() as u64))
    }

    /// Which of one customer's rows counts. An old image never does.
    fn latest_of(&self, rows: &[u64], order: &Order) -> Result<u64, Problem> {
        let kind = |row: u64| order.kind(row);
        let (old_images, changes): (Vec<u64>, Vec<u64>) =
            rows.iter().partition(|&&it| kind(it) == Change::OldImage);
        let (mut best, mut tie) = (*changes.first().ok_or(Problem::LoneOldImage { row: rows[0] })?, None);
        let lines_tell = self.feed().is_some() || order.is_a_stream;
        for &row in &changes[1..] {
            if let Some(lacking) = self.description.feed.order.first().filter(|_| order.columns.is_empty()) {
                return Err(Problem::UnclearOrder { column: lacking.clone(), row, first: best });
            }
            let Standing { ordering, doubted } = order.compare(row, best)?;
            doubted.map_or(Ok(()), |column| Err(order.unclear(column, row, best)))?;
            let [ours, theirs] = [row, best].map(|row| order.is_net && kind(row) == Change::Live);
            match ordering.then(ours.cmp(&theirs)) {
                Ordering::Less => {}
                Ordering::Equal if !lines_tell => _ = tie.get_or_insert(row),
                Ordering::Equal | Ordering::Greater => (best, tie) = (row, None),
            }
        }
        if let Some(row) = tie {
            return Err(Problem::Unordered { column: self.id_column(), row, first: best });
        }
        // Refuse an old image that no new row follows. Most tools give both images the same place in the order.
        for row in old_images {
            let later_line = order.compare(row.max(best), row.min(best))?.ordering;
            if later_line == if row > best { Ordering::Greater } else { Ordering::Less } {
                return Err(Problem::LoneOldImage { row });
            }
        }
        Ok(best)
    }
}

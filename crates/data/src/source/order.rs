//! Which of a customer's rows in one submission counts: the latest by the feed's own order.
//!
//! One tool's feed may be of a table that another fills, so a file may show several, and may not say whose order is the
//! true one. **Each [reading](Evidence::readings) that the file allows names the rows that may be the latest. If those are
//! all alike, one of them counts, and otherwise the file is refused.** So is a file that any reading cannot put in order.
//!
//! Within a reading, a deletion by a net tool's *own* mark loses a tie, since such a tool writes a rewritten row as a
//! deletion and an insertion. Any other tie goes to the later line, if [the lines can tell](Order::lines_tell).
//!
//! The columns of order are read only if a customer is repeated, so one that cannot be read harms no other file.

use std::{
    cell::OnceCell,
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
};

use charter::{CustomerKey, column_key};
use xxhash_rust::xxh3::xxh3_128;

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
/// Each tool's columns, the outermost first. Snowflake's streams come before them all, and have no order.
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
/// The columns of the tools of net changes, each with its tool's own mark. Rows that tie in one of these are the result of
/// one commit or one load, and their lines are in no order.
const OF_NET_CHANGES: [(&str, &str); 10] = [
    ("_commit_version", WAREHOUSES_KIND),
    ("_change_ordinal", WAREHOUSES_KIND),
    ("_commit_timestamp", WAREHOUSES_KIND),
    ("_change_timestamp", WAREHOUSES_KIND),
    ("sys_change_version", "sys_change_operation"),
    ("__$seqval", "__$operation"),
    ("_fivetran_synced", "_fivetran_deleted"),
    ("_peerdb_synced_at", "_peerdb_is_deleted"),
    ("__hevo__ingested_at", "__hevo__marked_deleted"),
    ("_snowflake_updated_at", "_snowflake_deleted"),
];
/// The mark of Delta, Iceberg and BigQuery. With none of their commits, it may also be the member's own.
const WAREHOUSES_KIND: &str = "_change_type";
const SNOWFLAKES_KIND: &str = "metadata$action";
/// These tools give each row an ID of its own, even if it repeats an event.
const ROW_IDS: [&str; 2] = ["metadata$row_id", "_airbyte_raw_id"];

/// Whether a mark may say only that a row was appended, whatever event that row holds.
pub(super) fn may_mark_appended(mark: &str) -> bool {
    OF_NET_CHANGES.iter().map(|it| it.1).chain([SNOWFLAKES_KIND]).any(|it| is_named(mark, it))
}

/// The paths of the fields that give an envelope's order, each after [`EVENT`].
pub(super) fn fields_of_envelopes() -> impl Iterator<Item = &'static str> {
    ENVELOPES.iter().map(|it| it.0)
}

/// A tool that a file shows.
struct Tool {
    /// Its columns of order, by their names in the file.
    columns: Vec<(String, Role)>,
    /// The name of its own mark, if it gives net changes.
    net_mark: Option<&'static str>,
}

/// All that a submission says of its order.
struct Evidence<'a> {
    source: &'a Source,
    stated: Vec<(String, Role)>,
    tools: Vec<Tool>,
    /// Each row's kind of change.
    kinds: &'a [Change],
    /// The columns of order, and the marks.
    names: Vec<String>,
    /// Each batch's first row, with the cells of those columns, and then any envelopes' kinds of change.
    batches: Vec<(u64, Vec<Cells>)>,
    /// A hash of each row's features, if they can be read. Only a tie needs it.
    contents: OnceCell<Option<Vec<u128>>>,
}

/// One reading of the order of one customer's rows.
struct Order<'a> {
    evidence: &'a Evidence<'a>,
    /// Each by its place among the evidence's names, with its role and its tool's place among the `tools`.
    columns: Vec<(usize, Role, Option<usize>)>,
    /// The tools that count, the outermost first.
    tools: Vec<&'a Tool>,
}

/// How a row stands to an earlier line of its customer.
struct Standing {
    ordering: Ordering,
    /// A column that might have decided, had it been whole.
    doubted: Option<usize>,
}

impl Evidence<'_> {
    fn cells(&self, row: u64) -> (&[Cells], usize) {
        let (first, columns) = &self.batches[self.batches.partition_point(|it| it.0 <= row) - 1];
        (columns, (row - first) as usize)
    }

    fn place(&self, name: &str) -> usize {
        self.names.iter().position(|it| it == name).expect("the columns of order and the marks were read")
    }

    fn is_of_snapshot(&self, row: u64) -> bool {
        let (columns, at) = self.cells(row);
        let marks = self.source.marks.iter().filter(|it| it.1 == Mark::Kind);
        let mut kinds = marks.map(|it| &columns[self.place(&it.0)]).chain(&columns[self.names.len()..]);
        kinds.any(|kinds| is_snapshot(kinds.value(at).trim()))
    }

    /// A row's cell of a mark, if the file has that mark.
    fn marked(&self, name: &str, row: u64) -> Option<(Mark, &Cells, usize)> {
        let (name, mark) = self.source.marks.iter().find(|it| is_named(&it.0, name))?;
        let (columns, at) = self.cells(row);
        Some((*mark, &columns[self.place(name)], at))
    }

    fn is_inserted_by(&self, mark: &str, row: u64) -> bool {
        self.marked(mark, row).is_some_and(|(mark, cells, at)| mark.says_inserted(cells.value(at).trim()))
    }

    fn is_deleted_by(&self, mark: &str, row: u64) -> bool {
        self.marked(mark, row)
            .is_some_and(|(mark, cells, at)| mark.read(cells, at) == Some(Some(Change::Deleted)))
    }

    fn kind(&self, row: u64) -> Change {
        self.kinds[row as usize - 1]
    }

    /// Whether it makes no difference which of two rows counts.
    fn are_alike(&self, rows: [u64; 2]) -> bool {
        let contents = || self.contents.get_or_init(|| self.source.hashes_of_rows().ok()).as_ref();
        match rows.map(|row| self.kind(row)) {
            _ if rows[0] == rows[1] => true,
            [Change::Live, Change::Live] => {
                contents().is_some_and(|all| all[rows[0] as usize - 1] == all[rows[1] as usize - 1])
            }
            [one, other] => one == other,
        }
    }

    fn has_appended(&self, tool: &Tool, rows: &[u64]) -> bool {
        tool.net_mark.is_some_and(|mark| rows.iter().all(|&row| self.is_inserted_by(mark, row)))
    }

    /// Every way to read one customer's rows.
    ///
    /// The outermost tool counts, and the others' stamps are mere cells. But one that has only inserted the rows may have
    /// appended the next tool's events, perhaps late, so that tool counts too, and either may have the true order. Snowflake
    /// may be outside another warehouse or within it.
    fn readings(&self, rows: &[u64]) -> Vec<Order<'_>> {
        let mut stacks = vec![Vec::from_iter(&self.tools)];
        if let [first, second, ..] = &self.tools[..]
            && [first.net_mark, second.net_mark] == [Some(SNOWFLAKES_KIND), Some(WAREHOUSES_KIND)]
        {
            stacks.push([second, first].into_iter().chain(&self.tools[2..]).collect());
        }
        let mut readings = Vec::new();
        for mut tools in stacks {
            tools.truncate(1 + tools.iter().take_while(|it| self.has_appended(it, rows)).count());
            for leader in 0..tools.len().max(1) {
                let mut ranked = Vec::from_iter(tools.iter().enumerate());
                ranked.sort_by_key(|it| it.0 != leader);
                let own =
                    ranked.iter().flat_map(|&(at, tool)| tool.columns.iter().map(move |it| (it, Some(at))));
                let columns = self.stated.iter().map(|it| (it, None)).chain(own);
                let columns = columns.map(|((name, role), tool)| (self.place(name), *role, tool)).collect();
                readings.push(Order { evidence: self, columns, tools: tools.clone() });
            }
        }
        readings
    }

    /// Which of one customer's rows counts.
    fn latest_of(&self, rows: &[u64]) -> Result<u64, Problem> {
        let readings = self.readings(rows);
        let row = readings[0].latest_of(rows)?;
        let mut others = Vec::from_iter(readings[1..].iter().map(|it| (it, rows)));
        let events = readings[0].appended_beside(row, rows);
        let of_events = events.as_ref().map(|it| self.readings(it)).unwrap_or_default();
        others.extend(of_events.iter().map(|it| (it, events.as_deref().unwrap_or_default())));
        for (reading, rows) in others {
            let first = reading.latest_of(rows)?;
            if !self.are_alike([row, first]) {
                let own = reading.columns.iter().position(|it| it.1 != Stated);
                let column = own.map_or_else(|| self.source.id_column(), |at| reading.name(at));
                return Err(Problem::ToolsDisagree { column, row, first });
            }
        }
        Ok(row)
    }
}

impl Order<'_> {
    fn name(&self, column: usize) -> String {
        self.evidence.names[self.columns[column].0].clone()
    }

    fn is_of_snapshot(&self, row: u64) -> bool {
        self.evidence.is_of_snapshot(row)
    }

    fn are_of_one_tool(&self, column: usize, other: usize) -> bool {
        self.columns[column].2 == self.columns[other].2
    }

    /// A warehouse that has not only inserted the `rows` may still keep a log, from which it clears old events. If it has
    /// inserted the `latest`, these are the insertions that may be such events: that one, those that hold a deletion, and
    /// those that come after all its other changes.
    fn appended_beside(&self, latest: u64, rows: &[u64]) -> Option<Vec<u64>> {
        let mark = self.tools.first()?.net_mark.filter(|_| self.evidence.tools.len() > 1)?;
        let (mut events, others): (Vec<u64>, Vec<u64>) =
            rows.iter().partition(|&&row| self.evidence.is_inserted_by(mark, row));
        if others.is_empty() || !events.contains(&latest) {
            return None;
        }
        let follows = |row, other| self.compare(row, other).is_ok_and(|it| it.ordering == Ordering::Greater);
        events.retain(|&row| {
            row == latest || self.kind(row) == Change::Deleted || others.iter().all(|&it| follows(row, it))
        });
        (events.len() > 1).then_some(events)
    }

    fn unclear(&self, column: usize, row: u64, first: u64) -> Problem {
        Problem::UnclearOrder { column: self.name(column), row, first }
    }

    fn stamp(&self, column: usize, row: u64) -> Stamp {
        let ((cells, at), (place, role, _)) = (self.evidence.cells(row), self.columns[column]);
        let stamp = Stamp::read(&cells[place], at, role == Position);
        // A database may log only a deleted row's key, and its tool then puts zeros in the other columns.
        let is_filler = role == Stated && self.kind(row) == Change::Deleted && stamp.is_zero();
        if is_filler { Stamp::Absent } else { stamp }
    }

    fn kind(&self, row: u64) -> Change {
        self.evidence.kind(row)
    }

    /// Takes a `column` by which `row` is older than the earlier line `first`. A log starts afresh after a failover, and a
    /// snapshot may have no place in it, so the clock must not side with the lines. Only that tool's first clock counts,
    /// since the others tell when an event was sent, and an old one may be sent again.
    fn confirm_older(&self, column: usize, [row, first]: [u64; 2], is_whole: bool) -> Result<(), Problem> {
        if matches!(self.columns[column].1, Stated | Clock) {
            return Ok(());
        }
        let by_clock = |at| {
            let [ours, theirs] = [row, first].map(|row| self.stamp(at, row));
            // A snapshot may have zero for its time, as for its place in the log.
            Some((at, ours.compare(&theirs).filter(|_| ours != Stamp::Absent && !ours.is_zero())?))
        };
        let name = |at: usize| self.name(at);
        let is_its_clock = |&at: &usize| self.columns[at].1 == Clock && self.are_of_one_tool(at, column);
        match (0..self.columns.len()).filter(is_its_clock).find_map(by_clock) {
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
        // A tool's column in which just one row has a stamp, and how that makes them stand.
        let mut half_stamped = None;
        while let Some((column, &(_, role, _))) = columns.next() {
            let [ours, theirs] = [row, first].map(|row| self.stamp(column, row));
            let are_stamped = [&ours, &theirs].map(|it| *it != Stamp::Absent);
            if are_stamped[0] != are_stamped[1] && !matches!(role, Stated | Transaction) {
                half_stamped = Some((column, are_stamped[0].cmp(&are_stamped[1])));
            }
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
                        // Another tool may have appended a first load late.
                        if let Some((at, by_stamp)) = half_stamped
                            && by_stamp != ordering
                            && !self.are_of_one_tool(at, column)
                        {
                            return Err(self.unclear(at, row, first));
                        }
                        if ordering == Ordering::Less {
                            let is_whole = doubted.is_none_or(|at: usize| {
                                self.columns[at].1 != Position || !self.are_of_one_tool(at, column)
                            });
                            self.confirm_older(column, [row, first], is_whole)?;
                        }
                        return Ok(Standing { ordering, doubted: None });
                    }
                },
            }
        }
        Ok(Standing { ordering: unless_decided, doubted })
    }

    /// Whether a row loses every tie, as the first half of a rewriting. Snowflake has no stamps, so its mark cannot show that
    /// once another tool may have appended several of its results together.
    fn yields(&self, row: u64) -> bool {
        let is_own = |mark| self.evidence.is_deleted_by(mark, row);
        match self.tools[..] {
            [only] => {
                only.net_mark.is_some_and(is_own)
                    || only.net_mark == Some(WAREHOUSES_KIND) && is_own(SNOWFLAKES_KIND)
            }
            [.., innermost] => !innermost.columns.is_empty() && innermost.net_mark.is_some_and(is_own),
            [] => false,
        }
    }

    /// Whether the later line of two rows that tie is the later change. It is in NDJSON with no order, and in one file of a
    /// stream. It never is among events that a warehouse has appended. `all` are the customer's rows.
    fn lines_tell(&self, rows: [u64; 2], all: &[u64]) -> bool {
        let (evidence, is_ndjson) = (self.evidence, self.evidence.source.feed().is_some());
        if self.columns.is_empty() {
            // Snowflake's net changes are in no order, so its lines overrule neither another tool's stamps nor its deletion.
            let is_plain = evidence.tools.len() <= 1 && self.kind(rows[0]) == self.kind(rows[1]);
            return is_ndjson && (is_plain || self.tools.iter().all(|it| evidence.has_appended(it, all)));
        }
        let are_inserted_by = |mark| rows.iter().all(|&row| evidence.is_inserted_by(mark, row));
        let net_marks = || self.tools.iter().filter_map(|it| it.net_mark);
        let is_in_envelopes = self.columns.iter().any(|it| evidence.names[it.0].starts_with(EVENT));
        let are_appended =
            net_marks().chain((!is_in_envelopes).then_some(WAREHOUSES_KIND)).any(are_inserted_by);
        evidence.source.files.len() <= 1
            && !are_appended
            && (net_marks().next().is_none() || is_ndjson && self.kind(rows[0]) == self.kind(rows[1]))
    }

    /// Which of one customer's rows counts. An old image never does.
    fn latest_of(&self, rows: &[u64]) -> Result<u64, Problem> {
        let source = self.evidence.source;
        let (old_images, changes): (Vec<u64>, Vec<u64>) =
            rows.iter().partition(|&&it| self.kind(it) == Change::OldImage);
        let (mut best, mut tie) = (*changes.first().ok_or(Problem::LoneOldImage { row: rows[0] })?, None);
        for &row in &changes[1..] {
            if let Some(lacking) = source.description.feed.order.first().filter(|_| self.columns.is_empty()) {
                return Err(Problem::UnclearOrder { column: lacking.clone(), row, first: best });
            }
            let Standing { ordering, doubted } = self.compare(row, best)?;
            doubted.map_or(Ok(()), |column| Err(self.unclear(column, row, best)))?;
            match ordering.then_with(|| self.yields(best).cmp(&self.yields(row))) {
                Ordering::Less => {}
                Ordering::Equal if self.lines_tell([row, best], rows) => best = row,
                Ordering::Equal if !self.columns.is_empty() && self.evidence.are_alike([row, best]) => {}
                Ordering::Equal => _ = tie.get_or_insert((row, best)),
                Ordering::Greater => (best, tie) = (row, None),
            }
        }
        if let Some((row, first)) = tie {
            return Err(Problem::Unordered { column: source.id_column(), row, first });
        }
        // Refuse an old image that no new row follows. Most tools give both images the same place in the order.
        for row in old_images {
            let later_line = self.compare(row.max(best), row.min(best))?.ordering;
            if later_line == if row > best { Ordering::Greater } else { Ordering::Less } {
                return Err(Problem::LoneOldImage { row });
            }
        }
        Ok(best)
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

    /// The columns that the description names, and those of the outermost tool.
    fn columns_of_order(&self) -> Vec<(String, Role)> {
        let outermost = self.tools().into_iter().take(1).flat_map(|it| it.columns);
        self.stated_order().into_iter().chain(outermost).collect()
    }

    fn stated_order(&self) -> Vec<(String, Role)> {
        let names = self.names_with_envelopes();
        let by_key = |key: String| names.iter().find(|name| column_key(name) == key);
        let stated = self.description.feed.order.iter().filter_map(|stated| {
            by_key(column_key(stated)).or_else(|| by_key(column_key(&format!("{EVENT}{stated}"))))
        });
        stated.map(|&name| (name.into(), Stated)).collect()
    }

    /// The tools that the file shows, the outermost first.
    fn tools(&self) -> Vec<Tool> {
        let names = self.names_with_envelopes();
        let find =
            |is_it: &dyn Fn(&str) -> bool| names.iter().find(|name| is_it(name)).map(|&it| it.to_owned());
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
        let tool = |columns: Vec<(String, Role)>| {
            let net = OF_NET_CHANGES.iter().find(|(ours, _)| columns.iter().any(|it| is_named(&it.0, ours)));
            Tool { net_mark: net.map(|it| it.1), columns }
        };
        let is_snowflakes = self.marks.iter().any(|(_, mark)| *mark == Mark::Action);
        let snowflake = is_snowflakes.then(|| Tool { columns: Vec::new(), net_mark: Some(SNOWFLAKES_KIND) });
        snowflake.into_iter().chain(shown.map(tool)).collect()
    }

    pub(super) fn gives_order(&self, column: &str) -> bool {
        self.columns_of_order().iter().any(|it| it.0 == column)
    }

    /// Whether it may have several rows for a customer, of which [the latest](Self::latest_rows) counts. A table has a
    /// loader's stamps too, so those count only in what may be a submission: a small file, or a small folder that can
    /// delete rows.
    pub(crate) fn may_repeat_customers(&self) -> bool {
        let can_delete = || self.marks.iter().any(|it| it.1 == Mark::Deleted);
        self.feed().is_some()
            || self.has_kinds_of_change()
            || (self.may_be_submission() || self.is_small() && can_delete())
                && !self.columns_of_order().is_empty()
    }

    fn evidence_of_order<'a>(&'a self, kinds: &'a [Change]) -> Result<Evidence<'a>, DataError> {
        let (stated, tools) = (self.stated_order(), self.tools());
        // No tool within a stream ever counts.
        let counted = tools.iter().take(1 + tools.iter().take_while(|it| it.net_mark.is_some()).count());
        let columns = stated.iter().chain(counted.flat_map(|it| &it.columns)).map(|it| it.0.as_str());
        let marks = self.marks.iter().filter(|it| it.1 == Mark::Kind || may_mark_appended(&it.0));
        let names = Vec::from_iter(BTreeSet::from_iter(columns.chain(marks.map(|it| it.0.as_str()))));
        let (source, mut batches) =
            (Self { description: self.description.of_order(), ..self.clone() }, Vec::new());
        if let Some(feed) = self.feed() {
            let cells = |&name: &&str| Some(source.description.interpret(name, feed.cells(name)?));
            batches.push((1, names.iter().chain(&[EVENTS_KIND]).filter_map(cells).collect()));
        } else if !names.is_empty() {
            source.scan_unmarked(&names, |batch| batches.push((batch.first_row, batch.columns)))?;
        }
        let names = names.into_iter().map(String::from).collect();
        Ok(Evidence { source: self, stated, tools, kinds, names, batches, contents: OnceCell::new() })
    }

    fn hashes_of_rows(&self) -> Result<Vec<u128>, DataError> {
        let (mut features, mut hashes) = (self.features(false), Vec::new());
        features.retain(|name| ROW_IDS.iter().all(|id| column_key(id) != column_key(name)));
        self.scan(&Vec::from_iter(features.iter().map(|it| &it[..])), |batch| {
            let row =
                |at| Vec::from_iter(batch.columns.iter().map(|it| (!it.is_null(at)).then(|| it.value(at))));
            hashes.extend((0..batch.ids.keys.len()).map(|at| xxh3_128(format!("{:?}", row(at)).as_bytes())));
            Ok(())
        })?;
        Ok(hashes)
    }

    /// How many customers it has, if a loader's stamps alone overrule a live row where a whole table would keep it: by a
    /// deleted row, or by another live one in a folder, which may hold two nights' exports.
    pub fn customers_if_stamps_overrule(&self) -> Result<Option<usize>, DataError> {
        let has_only_stamps = self.feed().is_none() && !self.has_kinds_of_change() && !self.is_dated();
        if !has_only_stamps
            || self.marks.iter().all(|it| it.1 != Mark::Deleted)
            || !self.may_repeat_customers()
        {
            return Ok(None);
        }
        let (latest, mut live, mut deleted) = (self.latest_rows()?.0, HashSet::new(), Vec::new());
        let mut is_exported_twice = false;
        self.scan(&[], |batch| {
            for (at, &customer) in batch.ids.keys.iter().enumerate() {
                match batch.change(at) {
                    Change::Live => is_exported_twice |= !live.insert(customer) && self.files.len() > 1,
                    _ => deleted
                        .extend((latest.get(&customer) == Some(&batch.row_number(at))).then_some(customer)),
                }
            }
            Ok(())
        })?;
        Ok((is_exported_twice || deleted.iter().any(|it| live.contains(it))).then_some(latest.len()))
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
            let evidence = self.evidence_of_order(&kinds)?;
            for (customer, rows) in repeated.into_values() {
                latest.insert(customer, evidence.latest_of(&rows).map_err(|problem| self.error(problem))?);
            }
        }
        Ok((latest, kinds.len() as u64))
    }
}

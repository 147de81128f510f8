//! What one reader knows of the log. It is a function of the batches that it was given, in whatever order, and it
//! reads no file and no clock.

mod ages;
mod blind;
mod bounds;
mod cursors;
mod losses;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use charter::{BatchId, CustomerKey, Digest, Life, LogCursor, Register, StreamId, StreamMark};
use serde::{Deserialize, Serialize};

pub use self::{
    ages::Look,
    cursors::{Step, StepKind},
    losses::WriteOff,
};
pub(crate) use self::{
    ages::Looks,
    bounds::{Recall, Saved},
};
use self::{ages::Time, losses::Losses};
use crate::{
    BatchSet, Likeness, RowKind,
    batch::{Content, Head, Keep, Receipt, RowHead, RowList},
    pack::Heads,
    rule,
};

#[derive(Default)]
pub struct Index {
    /// An exact cursor of every batch that is known to have existed.
    named: LogCursor,
    /// The highest position that a short cursor has left out.
    omitted_by_others: u64,
    /// The batches that have been read. One that is not in `heads` holds nothing that can change an answer.
    held: BatchSet,
    heads: BTreeMap<BatchId, Held>,
    /// Each batch's [`Head::unlisted`], unless that is empty.
    unlisted: BTreeMap<BatchId, LogCursor>,
    /// The batches that have had repaired rows, by those rows' position. With no gap, these lie in an ordinary stream.
    repairs: BTreeMap<u64, BTreeSet<BatchId>>,
    /// Every row's place, sorted by customer. It is a tree, since a hash table would stop everything while it grew.
    places: BTreeSet<Place>,
    streams: Vec<StreamId>,
    stream_numbers: HashMap<StreamId, u32>,
    submissions: BTreeMap<Digest, Known>,
    /// The IDs up to this position have expired.
    forgotten: u64,
    /// No row above this position has been left out of [`Self::places`].
    omitted_through: u64,
    /// How many rows have left [`Self::places`] since the last tidying, and are still in their heads.
    uncompacted: usize,
    /// See [`Self::sheddings`].
    sheddings: u64,
    /// See [`Self::taken_in`].
    taken_in: usize,
    register: Register,
    /// By each erasure's name, the position at which this log first stored it.
    erasures_stored: HashMap<Digest, u64>,
    losses: Losses,
    /// The least cursor that has every change whose age is unknown.
    overdue: LogCursor,
    /// Those of the process before this one.
    earlier_looks: Looks,
    is_bank: bool,
}

struct Held {
    head: Arc<Head>,
    /// The last time at which the batch was known not to be stored yet. `None` if its age is unknown.
    arrived: Option<Time>,
}

/// Where one of a customer's rows is. It counts only if a head has that row.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    key_prefix: u64,
    number: u64,
    stream: u32,
    offset: u32,
}

/// What the index knows of a submission ID, from its copy with the highest position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Known {
    pub body: Digest,
    pub position: u64,
    pub batch: BatchId,
    pub erases: bool,
    #[serde(default)]
    pub likeness: Likeness,
}

/// A row without its cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoggedRow {
    pub customer: CustomerKey,
    /// Names the row's submission. It is equal for every copy of that, within one customer's history.
    pub submission: Digest,
    pub body: Digest,
    pub likeness: Likeness,
    pub position: u64,
    pub batch: BatchId,
    /// The row's offset in its batch, for [`LogCursor::contains_row`].
    pub row: u32,
    pub life: Life,
    pub is_repaired: bool,
    /// See [`rule::Logged::undated_from`].
    pub undated_from: Option<u64>,
    /// See [`rule::Logged::is_estimated`].
    pub is_estimated: bool,
    /// An earlier release had dropped it. Only [`crate::LogView::of_customers`] shows such rows.
    pub is_retired: bool,
    pub kind: RowKind,
    /// The row's cells have been deleted.
    pub is_thinned: bool,
}

impl LoggedRow {
    /// Whether a repair handed the row in without the position at which it was first acknowledged.
    pub fn is_guessed(&self) -> bool {
        self.undated_from.is_some() || self.is_estimated
    }

    pub(crate) fn new(head: &Head, list: &RowList, row: &RowHead) -> Self {
        let Receipt { id, body, position, likeness, .. } = list.receipt;
        let name = [&id.unwrap_or_default().0[..], &body.0, &position.to_be_bytes()].concat();
        Self {
            customer: row.customer,
            submission: Digest::of(&name),
            body,
            likeness,
            position,
            batch: head.id,
            row: row.offset,
            life: row.life,
            is_repaired: list.is_repaired,
            undated_from: list.is_undated.then(|| head.repairs_from.unwrap_or(position)),
            is_estimated: list.is_estimated,
            is_retired: row.is_retired,
            kind: row.kind,
            is_thinned: row.is_thinned,
        }
    }
}

impl Index {
    pub(crate) fn new(register: Register, is_bank: bool) -> Self {
        Self { register, is_bank, ..Self::default() }
    }

    #[must_use]
    pub(crate) fn after(self, earlier_looks: Looks) -> Self {
        Self { earlier_looks, ..self }
    }

    /// An exact cursor of every batch that is known of, whether it is held, lost, or has only been named.
    pub fn cursor(&self) -> &LogCursor {
        &self.named
    }

    pub fn register(&self) -> &Register {
        &self.register
    }

    /// How many rows and erased customers it has.
    pub fn len(&self) -> usize {
        self.places.len() + self.register.customers().len()
    }

    /// How many rows and erased customers it has ever been given. Unlike [`Self::len`], this never falls.
    pub fn taken_in(&self) -> usize {
        self.taken_in
    }

    /// A counter that rises whenever the index lets go of a row, or takes in batches that may have been thinned.
    pub fn sheddings(&self) -> u64 {
        self.sheddings
    }

    pub(crate) fn has_rows_in(&self, batches: &BatchSet) -> bool {
        batches.spans().flat_map(|span| self.heads.range(span.ids())).any(|(_, it)| it.head.len() > 0)
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The submission with this ID, unless the ID has expired.
    pub fn submission(&self, id: Digest) -> Option<Known> {
        self.last_use(id).filter(|known| known.position > self.forgotten)
    }

    /// The last submission with this ID, even if it has expired. An erasure's is kept, so that its next use gets a new
    /// name.
    pub(crate) fn last_use(&self, id: Digest) -> Option<Known> {
        self.submissions.get(&id).copied()
    }

    /// The lowest position at which these bytes or rows like them were handed in, under any ID that has not expired.
    pub fn first_position_of(&self, body: Digest, likeness: Likeness) -> Option<u64> {
        let copies = self.submissions.values().filter(|it| it.body == body || it.likeness.matches(likeness));
        copies.map(|known| known.position).min()
    }

    /// The lowest position of rows that [`Self::first_position_of`] might not know again, since their ID has expired or
    /// an earlier release took them. It is 0 if the log cannot say.
    pub fn first_unrecognisable(&self) -> Option<u64> {
        let unknown = self.submissions.values().filter(|it| !it.erases && it.likeness.is_unknown());
        let has_forgotten = self.forgotten > 0 || self.named.mark(StreamId::CONVERTED).is_some();
        unknown.map(|it| it.position).chain(has_forgotten.then_some(0)).min()
    }

    /// Whether this batch is part of a repair of the loss that is open now.
    pub fn repairs_the_gap(&self, batch: BatchId) -> bool {
        let from = self.heads.get(&batch).and_then(|it| it.head.repairs_from);
        from.is_some() && from == self.gap().map(|gap| gap.first)
    }

    pub(crate) fn forgotten(&self) -> u64 {
        self.forgotten
    }

    pub(crate) fn held(&self) -> &BatchSet {
        &self.held
    }

    /// Whether the position lies within one of the streams, lost ones too, or a repair has named it. This catches a
    /// table that states a count of submissions in place of a position.
    pub fn has_given_out(&self, position: u64) -> bool {
        self.named.marks().any(|(stream, mark)| (stream.first_position..=mark.position).contains(&position))
            || self.submissions.values().any(|known| known.position == position)
    }

    /// The customer's life, by the erasures that this log had stored below a position.
    pub(crate) fn life_before(&self, customer: &CustomerKey, position: u64) -> Life {
        let erasures = self.register.of(customer).iter();
        Life::after(erasures.filter(|it| self.erasures_stored.get(&it.name).is_some_and(|&at| at < position)))
    }

    /// The customer's rows that can still change an answer, by position and then by stream.
    pub fn history(&self, customer: &CustomerKey) -> Vec<LoggedRow> {
        self.history_among(customer, |_| true)
    }

    /// Whether the customer may have over `count` rows. It reads none, so it also counts others' with the same key
    /// prefix.
    pub(crate) fn has_more_rows_than(&self, customer: &CustomerKey, count: usize) -> bool {
        self.places_from(customer.prefix())
            .take_while(|it| it.key_prefix == customer.prefix())
            .nth(count)
            .is_some()
    }

    pub fn history_within(&self, customer: &CustomerKey, exact: &LogCursor) -> Vec<LoggedRow> {
        self.history_among(customer, |place| exact.contains_row(self.batch_of(place), place.offset))
    }

    /// Whether this batch's `seen` lists the other, without being expanded. If so, no restore has parted them.
    pub(crate) fn lists_as_seen(&self, batch: BatchId, other: BatchId) -> bool {
        self.heads.get(&batch).is_some_and(|it| it.head.seen.contains(other))
    }

    fn history_among(&self, customer: &CustomerKey, is_wanted: impl Fn(&&Place) -> bool) -> Vec<LoggedRow> {
        let places = self.places_from(customer.prefix()).take_while(|it| it.key_prefix == customer.prefix());
        let rows = places
            .filter(is_wanted)
            .filter_map(|place| self.row(place))
            .filter(|(_, _, row)| row.customer == *customer);
        let mut rows = Vec::from_iter(rows);
        rows.sort_by_key(|(head, list, _)| (list.receipt.position, head.id));
        let mut history =
            Vec::from_iter(rows.iter().map(|&(head, list, row)| LoggedRow::new(head, list, row)));
        if rows.len() > 1 {
            let mut last_uses = HashMap::new();
            for (at, (_, list, _)) in rows.iter().enumerate() {
                let Receipt { id: Some(id), body, forgotten, .. } = list.receipt else { continue };
                let earlier = last_uses.insert((id, body), at).filter(|&it| history[it].position > forgotten);
                history[at].submission = history[earlier.unwrap_or(at)].submission;
            }
        }
        history
    }

    /// Everyone who has a history, once each.
    pub fn customers(&self) -> impl Iterator<Item = CustomerKey> + '_ {
        self.customers_from(0)
    }

    /// The customers who have a history, in the order of their keys' prefixes, from this one on.
    pub(crate) fn customers_from(&self, key_prefix: u64) -> impl Iterator<Item = CustomerKey> + '_ {
        let mut alike = Vec::<CustomerKey>::new();
        let keys = self.places_from(key_prefix).filter_map(|place| Some(self.row(place)?.2.customer));
        keys.filter(move |key| {
            alike.retain(|other| other.prefix() == key.prefix());
            let is_new = !alike.contains(key);
            alike.extend(is_new.then_some(key));
            is_new
        })
    }

    /// The customers who have rows in two batches that [a restore parted](rule::Batches::were_parted), or in one that
    /// it parted from a batch that is still lost. Some may come twice.
    pub fn customers_with_parted_rows(&self) -> Vec<CustomerKey> {
        let (mut alike, mut customers) =
            (Vec::<&Place>::new(), Vec::from_iter(self.customers_blind_to_a_loss()));
        for place in &self.places {
            if alike.last().is_some_and(|other| other.key_prefix != place.key_prefix) {
                alike.clear();
            }
            let is_parted = |other: &&Place| {
                other.stream != place.stream
                    && rule::Batches::were_parted(self, self.batch_of(place), self.batch_of(other))
            };
            if alike.iter().any(is_parted) {
                customers.extend(self.row(place).map(|(.., row)| row.customer));
            }
            alike.push(place);
        }
        customers
    }

    /// The customers for whom the submission at this position has rows.
    pub fn customers_at(&self, position: u64) -> Vec<CustomerKey> {
        let streams = self.named.marks().filter(|(_, mark)| mark.position >= position);
        // Positions rise with the numbers, but for the rows of a repair.
        let numbered =
            streams.filter_map(|(stream, mark)| self.heads_reaching(stream, mark, position).next());
        let repairs = self.repairs.get(&position).into_iter().flatten().filter_map(|it| self.heads.get(it));
        let contents = numbered.chain(repairs).flat_map(|it| it.head.contents());
        let lists = contents.filter(|it| it.receipt().is_some_and(|it| it.position == position));
        let mut customers = Vec::from_iter(lists.flat_map(Content::rows).map(|row| row.customer));
        // Two attempts may both have stored it.
        customers.sort_unstable();
        customers.dedup();
        customers
    }

    /// Whether the batch has been read that reaches this position in a stream.
    pub(crate) fn holds(&self, stream: StreamId, position: u64) -> bool {
        self.held.spans().any(|it| it.stream == stream && it.positions().contains(position))
    }

    /// Every batch whose position is at least this.
    pub(crate) fn heads_from_position(&self, position: u64) -> impl Iterator<Item = &Head> {
        let streams = self.named.marks().filter(move |(_, mark)| mark.position >= position);
        streams
            .flat_map(move |(stream, mark)| self.heads_reaching(stream, mark, position))
            .map(|it| &*it.head)
    }

    /// A stream's batches, from the first whose position is at least this.
    fn heads_reaching(
        &self,
        stream: StreamId,
        end: StreamMark,
        position: u64,
    ) -> impl Iterator<Item = &Held> {
        let reaches =
            |number| self.heads_from(stream, number).next().is_none_or(|it| it.head.position >= position);
        let (mut low, mut high) = (0, end.number);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if reaches(middle) { (low, middle) } else { (middle + 1, high) };
        }
        self.heads_from(stream, low)
    }

    fn heads_from(&self, stream: StreamId, number: u64) -> impl Iterator<Item = &Held> {
        self.heads
            .range(BatchId { stream, number }..=BatchId { stream, number: u64::MAX })
            .map(|(_, held)| held)
    }

    fn places_from(&self, key_prefix: u64) -> impl Iterator<Item = &Place> {
        self.places.range(Place { key_prefix, ..Place::default() }..)
    }

    fn batch_of(&self, place: &Place) -> BatchId {
        BatchId { stream: self.streams[place.stream as usize], number: place.number }
    }

    fn row(&self, place: &Place) -> Option<(&Head, &RowList, &RowHead)> {
        let head = &*self.heads.get(&self.batch_of(place))?.head;
        head.row(place.offset).map(|(list, row)| (head, list, row))
    }

    fn place(&mut self, batch: BatchId, customer: &CustomerKey, offset: u32) -> Place {
        let stream = *self.stream_numbers.entry(batch.stream).or_insert_with(|| {
            self.streams.push(batch.stream);
            self.streams.len() as u32 - 1
        });
        Place { key_prefix: customer.prefix(), number: batch.number, stream, offset }
    }

    pub(crate) fn is_banks(&self) -> bool {
        self.is_bank
    }

    /// Whether this cursor shows nothing new.
    pub fn has_named(&self, cursor: &LogCursor) -> bool {
        cursor.omitted() <= self.omitted_by_others && self.named.covers(&LogCursor::new(cursor.marks(), 0))
    }

    pub(crate) fn name(&mut self, cursor: &LogCursor) {
        self.omitted_by_others = self.omitted_by_others.max(cursor.omitted());
        for (stream, mark) in cursor.marks() {
            self.named.advance(stream, charter::StreamMark { rows: None, ..mark });
        }
    }

    /// The slow half of [`Self::add`], for one part. Readers may come in between, since it shows no row yet.
    pub(crate) fn prepare(&mut self, batch: BatchId, content: &Content) {
        if let Content::Erasure { erasure, .. } = content {
            self.register.insert(erasure.clone());
        }
        if !self.held.contains(batch) {
            for row in content.rows().iter().filter(|row| !row.is_retired) {
                let place = self.place(batch, &row.customer, row.offset);
                self.places.insert(place);
            }
        }
    }

    /// Takes in some batches, whose parts have been prepared. If it holds one already, only the rows in both copies
    /// stay.
    pub(crate) fn add(&mut self, Heads { label, heads }: &Heads, arrived: Option<Duration>) {
        if label.is_thinned {
            self.sheddings += 1;
            let copies = HashMap::<_, _>::from_iter(heads.iter().map(|head| (head.id, head)));
            for id in self.ids_among(&label.batches) {
                self.thin(id, |row| copies.get(&id).map_or(Keep::Nothing, |copy| copy.has(row.offset)));
            }
        }
        let arrived = arrived.map(Time::at);
        for head in heads {
            if !self.held.contains(head.id) {
                let arrived = arrived.or_else(|| self.earlier_looks.before(head.position));
                self.add_head(head.clone(), arrived.filter(|_| !self.losses.is_absent(head.id)));
            }
        }
        // A cursor moves from head to head, so each span must end in one.
        for span in label.batches.without(&self.held).spans() {
            let blank = || Held { head: Head::new(span.last(), span.through.position).into(), arrived };
            self.heads.entry(span.last()).or_insert_with(blank);
        }
        self.held.add(&label.batches);
        self.name(&label.batches.cursor());
        self.losses.note_stored(&label.batches);
    }

    fn add_head(&mut self, head: Arc<Head>, arrived: Option<Time>) {
        self.taken_in += head.len();
        self.name(&head.seen);
        if !head.unlisted.is_empty() {
            self.name(&head.unlisted);
            self.unlisted.insert(head.id, head.unlisted.clone());
        }
        for part in &head.parts {
            let erases = matches!(part.content, Content::Erasure { .. });
            if let Some(&Receipt { id: Some(id), body, position, likeness, .. }) = part.content.receipt() {
                let copy = Known { body, position, batch: head.id, erases, likeness };
                let highest = self.submissions.entry(id).or_insert(copy);
                *highest = std::cmp::max_by_key(*highest, copy, |it| (it.position, it.batch));
            }
            if let Content::Rows(list) = &part.content
                && (list.is_repaired || head.repairs_from.is_some())
            {
                self.repairs.entry(list.receipt.position).or_default().insert(head.id);
            }
            if let Content::Erasure { erasure, receipt } = &part.content {
                let stored = self.erasures_stored.entry(erasure.name).or_insert(head.position);
                *stored = head.position.min(*stored);
                let origin = erasure.origin.as_ref().filter(|_| self.is_bank && receipt.is_none());
                if let Some(origin) = origin.filter(|it| !self.held.contains(it.batch)) {
                    let copied = self.losses.handed_back.entry(origin.batch).or_insert(head.position);
                    *copied = head.position.min(*copied);
                }
            }
            let is_news =
                arrived.is_some() && head.repairs_from.is_none() && part.content.receipt().is_some();
            if !is_news && self.is_backlog(&part.content) {
                self.overdue.advance(head.id.stream, head.span().through.mark());
            }
            self.losses.read(&head, part);
        }
        self.heads.insert(head.id, Held { head, arrived });
    }

    /// Whether a gateway that lacks this may be giving stale answers.
    fn is_backlog(&self, content: &Content) -> bool {
        match content {
            Content::Erasure { .. } => self.is_bank,
            _ => content.len() > 0,
        }
    }

    pub(crate) fn batch_set(&self, ids: &BTreeSet<BatchId>) -> BatchSet {
        ids.iter().filter_map(|id| Some(self.heads.get(id)?.head.span())).collect()
    }

    fn ids_among(&self, batches: &BatchSet) -> Vec<BatchId> {
        batches.spans().flat_map(|span| self.heads.range(span.ids())).map(|(&id, _)| id).collect()
    }

    fn thin(&mut self, batch: BatchId, keep: impl Fn(&RowHead) -> Keep) {
        let Some(head) = self.heads.get(&batch).map(|held| held.head.clone()) else { return };
        if head.rows().all(|row| keep(row) == Keep::All) {
            return;
        }
        self.sheddings += 1;
        for row in head.rows().filter(|row| keep(row) == Keep::Nothing) {
            let place = self.place(batch, &row.customer, row.offset);
            self.places.remove(&place);
        }
        self.replace(head.thinned(keep));
    }

    fn replace(&mut self, mut head: Head) {
        head.parts.retain(|part| !matches!(&part.content, Content::Rows(list) if list.rows.is_empty()));
        head.parts.shrink_to_fit();
        let arrived = self.heads.get(&head.id).and_then(|held| held.arrived);
        self.heads.insert(head.id, Held { head: head.into(), arrived });
    }
}

impl rule::Batches for Index {
    fn has_seen(&self, batch: BatchId, other: BatchId) -> bool {
        match batch.stream == other.stream {
            true => other.number < batch.number,
            false => self.heads.get(&batch).is_some_and(|held| self.expand(&held.head.seen).contains(other)),
        }
    }

    fn were_parted(&self, one: BatchId, other: BatchId) -> bool {
        let heads = self.heads.get(&one).zip(self.heads.get(&other));
        heads.is_some_and(|(a, b)| a.head.was_blind_to(&b.head) && b.head.was_blind_to(&a.head))
    }

    fn was_blind_to_a_loss(&self, batch: BatchId) -> bool {
        self.follows_a_loss_blindly(batch)
    }

    fn was_put_back(&self, batch: BatchId) -> bool {
        self.losses.put_back.contains(batch)
    }

    fn was_lost_at(&self, batch: BatchId, other: BatchId) -> bool {
        self.losses.was_lost_after(batch, self.heads.get(&other).map_or(0, |held| held.head.position))
    }

    fn still_lost(&self, loss: RangeInclusive<u64>) -> Option<RangeInclusive<u64>> {
        // A later loss in a stream that had long been idle may span these positions too.
        let lost = Vec::from_iter(self.write_offs().into_iter().map(|it| it.batches));
        let spans = lost.iter().chain([self.gaps()]).flat_map(BatchSet::spans);
        let own = BatchSet::from_iter(spans.filter(|span| loss.contains(&span.through.position)));
        own.positions().map(|it| it.first..=it.last)
    }
}

impl rule::Logged for LoggedRow {
    fn position(&self) -> u64 {
        self.position
    }

    fn batch(&self) -> BatchId {
        self.batch
    }

    fn life(&self) -> Life {
        self.life
    }

    fn is_copy_of(&self, other: &Self) -> bool {
        self.submission == other.submission
    }

    fn is_repaired(&self) -> bool {
        self.is_repaired
    }

    fn undated_from(&self) -> Option<u64> {
        self.undated_from
    }

    fn is_estimated(&self) -> bool {
        self.is_estimated
    }

    fn has_body_of(&self, other: &Self) -> bool {
        self.body == other.body
    }

    fn may_have_rows_of(&self, other: &Self) -> bool {
        self.has_body_of(other) || self.likeness.matches(other.likeness)
    }

    fn is_withdrawal(&self) -> bool {
        self.kind == RowKind::Withdrawn
    }
}

//! One shard of a checkpoint: what the facts add up to for each row of a run's roster.

use std::{collections::BTreeMap, ops::Range};

use bytes::{Buf, BufMut};
use charter::{MemberId, Row};
use rayon::prelude::*;

use super::{
    Records,
    facts::{Memory, UNSEEN},
    former,
    own_head::Steps,
};
use crate::tensors::{Reader, WeightsError, Writer};

/// Troughs only calibrate the threshold, so they are kept for this many rows. A roster is in the order
/// of a hash, so its first rows are a fair sample, and much the same one every night.
pub(super) const TROUGH_ROWS: usize = 1 << 18;

/// What the bank remembers of each member and each row in one shard of a roster. It takes 20 bits for each member and
/// customer, and 27 bytes for each alert or updated row. Rows count from the shard's first.
#[derive(Clone, Debug, PartialEq)]
pub struct History {
    pub(super) members: Vec<MemberHistory>,
    /// The roster's row at which the shard begins.
    pub(super) first: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct MemberHistory {
    pub all: Memories,
    /// The memories as they would be if no member had ever sent an update. Thresholds are learned from these, since a
    /// member could otherwise update some customers to excuse leaps by others.
    pub of_seals: Memories,
    /// The safest view that the member has sealed, less what has faded, for the first rows only.
    pub troughs: Vec<Steps>,
    /// How far a view may fall from its peak. It is 0 if earlier views have been forgotten, as in an overhaul.
    pub threshold: Steps,
    /// How far the peaks, the troughs and the threshold fade before the next version is compared with them.
    pub fade: Steps,
    /// The records that the member has sealed.
    pub records: Records,
    /// The records that the member once held, and that are not in `records`.
    pub withdrawn: Records,
    /// The records whose withdrawal the bank has accepted. See [`Memory::is_released`].
    pub released: Records,
    /// The customers whom every panel approved, for every product, in the last version in which this member's sealed view
    /// of them was no leap.
    pub approved: Records,
}

/// One member's [`Memory`] of each row.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Memories {
    pub peaks: Vec<Steps>,
    /// The rest of each memory that is not [plain](Memory::is_plain).
    pub notes: BTreeMap<Row, Memory>,
}

impl Memories {
    pub fn get(&self, row: Row) -> Memory {
        Memory { peak: self.peaks[row.0 as usize], ..self.notes.get(&row).copied().unwrap_or(Memory::NONE) }
    }

    pub fn put(&mut self, row: Row, memory: Memory) {
        self.peaks[row.0 as usize] = memory.peak;
        match memory.is_plain() {
            true => self.notes.remove(&row),
            false => {
                let (has_held, is_released) = (false, false);
                self.notes
                    .insert(row, Memory { peak: UNSEEN, has_held, is_released, towers: 0, idle: 0, ..memory })
            }
        };
    }

    pub fn change_notes(&mut self, mut change: impl FnMut(Row, &mut Memory)) {
        for row in Vec::from_iter(self.notes.keys().copied()) {
            let mut memory = self.get(row);
            change(row, &mut memory);
            self.put(row, memory);
        }
    }

    pub fn is_alerted(&self, row: usize) -> bool {
        self.notes.get(&Row(row as u32)).is_some_and(Memory::is_alerted)
    }
}

impl MemberHistory {
    pub fn get(&self, row: Row) -> Memory {
        let (at, memory) = (row.0 as usize, self.all.get(row));
        let holds = if memory.view == UNSEEN { self.records.holds(at) } else { memory.holds };
        let has_held = self.records.holds(at) || self.withdrawn.holds(at);
        Memory { has_held, holds, is_released: self.released.holds(at), ..memory }
    }

    /// The records that the member is known to have held at any time.
    pub fn held(&self) -> Records {
        Records(self.records.0.iter().zip(&self.withdrawn.0).map(|(now, once)| now | once).collect())
    }

    /// The rows whose records the member has withdrawn, in its table or by update.
    fn denied(&self) -> Records {
        super::records::with_updates(self, &self.records, &self.held()).1
    }

    pub fn put(&mut self, row: Row, memory: Memory) {
        self.withdrawn.set(row.0 as usize, memory.has_held && !self.records.holds(row.0 as usize));
        self.released.set(row.0 as usize, memory.is_released);
        self.all.put(row, memory);
    }
}

impl History {
    /// A history in which no customer has been seen, so that nobody can leap.
    pub fn empty(members: usize, rows: usize) -> Self {
        Self::empty_shard(members, 0..rows)
    }

    /// An [empty](Self::empty) history of these rows of a roster.
    pub fn empty_shard(members: usize, shard: Range<usize>) -> Self {
        let all = Memories { peaks: vec![UNSEEN; shard.len()], notes: BTreeMap::new() };
        let member = MemberHistory {
            of_seals: all.clone(),
            all,
            troughs: vec![Steps::MAX; trough_rows(&shard)],
            threshold: 0,
            fade: 0,
            records: Records::none(shard.len()),
            withdrawn: Records::none(shard.len()),
            released: Records::none(shard.len()),
            approved: Records::none(shard.len()),
        };
        Self { first: shard.start, members: vec![member; members] }
    }

    /// The roster's rows that this shard covers.
    pub fn rows(&self) -> Range<usize> {
        self.first..self.first + self.members[0].all.peaks.len()
    }

    /// On the rows that are chosen, ends the member's `replay` and `anomaly` alerts that also stood in the history that
    /// the operator has `seen`. Returns the rows that had one.
    pub fn clear_alerts(
        &mut self,
        member: MemberId,
        seen: &Self,
        is_chosen: impl Fn(Row) -> bool,
    ) -> Vec<Row> {
        let (past, seen, mut cleared) =
            (&mut self.members[member.index()], &seen.members[member.index()], Vec::new());
        past.of_seals.change_notes(|row, memory| _ = is_chosen(row) && memory.clear(&seen.of_seals.get(row)));
        past.all.change_notes(|row, memory| {
            cleared.extend((is_chosen(row) && memory.clear(&seen.all.get(row))).then_some(row));
        });
        cleared
    }

    /// On the rows that are chosen, accepts the member's withdrawals that the operator has `seen`. Returns the rows that
    /// had one.
    pub fn clear_withdrawals(
        &mut self,
        member: MemberId,
        seen: &Self,
        is_chosen: impl Fn(Row) -> bool,
    ) -> Vec<Row> {
        let (past, seen) = (&mut self.members[member.index()], seen.members[member.index()].denied());
        let denied = past.denied();
        let rows = denied.rows().filter(|&at| at < past.all.peaks.len() && seen.holds(at));
        let rows = Vec::from_iter(rows.map(|at| Row(at as u32)).filter(|&row| is_chosen(row)));
        rows.iter().for_each(|row| past.released.set(row.0 as usize, true));
        rows
    }

    /// Carries the history over to another membership. For each of its members, `earlier` gives their place
    /// in this history, unless they are new.
    #[must_use]
    pub fn reseated(self, earlier: &[Option<MemberId>]) -> Self {
        let (first, rows) = (self.first, self.rows());
        let mut members: Vec<_> = self.members.into_iter().map(Some).collect();
        let take = |place: &Option<MemberId>| {
            let known = place.and_then(|place| members[place.index()].take());
            known.unwrap_or_else(|| Self::empty_shard(1, rows.clone()).members.remove(0))
        };
        Self { first, members: earlier.iter().map(take).collect() }
    }

    /// Carries the history over to another roster. For each of its rows, `earlier` gives the same
    /// customer's row in this history's roster, if they were on it.
    #[must_use]
    pub fn reordered(self, earlier: &[Option<Row>]) -> Self {
        let mut later = Self::empty(self.members.len(), earlier.len());
        later.take_over(&self, earlier);
        later
    }

    /// Copies what one shard of another roster's history has of this one's customers. For each row here, `earlier` gives
    /// the same customer's row on that roster, if they were on it.
    pub fn take_over(&mut self, from: &Self, earlier: &[Option<Row>]) {
        let theirs = from.rows();
        let within = |(row, earlier): (usize, &Option<Row>)| {
            Some(earlier.as_ref()?.0 as usize)
                .filter(|it| theirs.contains(it))
                .map(|it| (it - from.first, row))
        };
        let mut pairs = Vec::from_iter(earlier.iter().enumerate().filter_map(within));
        pairs.sort_unstable();
        // Few customers come or go in a night, so most rows move in long runs.
        let runs = pairs.chunk_by(|a, b| (a.0 + 1, a.1 + 1) == *b);
        let runs =
            Vec::from_iter(runs.map(|run| (run[0].0..run[0].0 + run.len(), run[0].1..run[0].1 + run.len())));
        self.members.par_iter_mut().zip(&from.members).for_each(|(new, old)| {
            (new.threshold, new.fade) = (old.threshold, old.fade);
            for (were, rows) in runs.iter().cloned() {
                new.all.peaks[rows.clone()].copy_from_slice(&old.all.peaks[were.clone()]);
                new.of_seals.peaks[rows.clone()].copy_from_slice(&old.of_seals.peaks[were.clone()]);
                let troughs =
                    new.troughs.iter_mut().skip(rows.start).zip(old.troughs.iter().skip(were.start));
                troughs.take(rows.len()).for_each(|(new, &old)| *new = old);
                new.records.copy(rows.clone(), &old.records, were.start);
                new.withdrawn.copy(rows.clone(), &old.withdrawn, were.start);
                new.released.copy(rows.clone(), &old.released, were.start);
                new.approved.copy(rows, &old.approved, were.start);
            }
            for (new, old) in [(&mut new.all, &old.all), (&mut new.of_seals, &old.of_seals)] {
                for (&Row(was), &note) in &old.notes {
                    let later = pairs[pairs.partition_point(|it| it.0 < was as usize)..].iter();
                    new.notes.extend(
                        later.take_while(|it| it.0 == was as usize).map(|it| (Row(it.1 as u32), note)),
                    );
                }
            }
        });
    }

    /// Encodes the history: each member's `of_seals`, and then only what differs from that in `all`.
    pub fn into_bytes(self) -> Vec<u8> {
        let mut writer = Writer::default();
        for (index, member) in self.members.into_iter().enumerate() {
            let MemberHistory {
                all,
                of_seals,
                troughs,
                threshold,
                fade,
                records,
                withdrawn,
                released,
                approved,
            } = member;
            let name = |part| format!("{index}.{part}");
            writer.vector(&name("peaks"), &of_seals.peaks);
            writer.vector(&name("troughs"), &troughs);
            writer.vector(&name("threshold"), &[threshold]);
            writer.vector(&name("fade"), &[fade]);
            writer.vector(&name("records"), &records.0);
            writer.vector(&name("withdrawn"), &withdrawn.0);
            writer.vector(&name("released"), &released.0);
            writer.vector(&name("approved"), &approved.0);
            let mut lists = [Vec::new(), Vec::new(), Vec::new()];
            for (&row, note) in &of_seals.notes {
                lists[0].put_u32_le(row.0);
                note.write(&mut lists[0]);
            }
            let differs = |row: &&Row| all.notes.get(row) != of_seals.notes.get(row);
            let lacked = of_seals.notes.keys().filter(|row| !all.notes.contains_key(row));
            for &row in all.notes.keys().filter(differs).chain(lacked) {
                lists[1].put_u32_le(row.0);
                all.get(row).write(&mut lists[1]);
            }
            for (row, (&peak, _)) in
                (0..).zip(all.peaks.iter().zip(&of_seals.peaks)).filter(|(_, (a, b))| a != b)
            {
                lists[2].put_u32_le(row);
                lists[2].put_i16_le(peak);
            }
            writer.vector(&name("lengths"), &lists.each_ref().map(|it| it.len() as u64));
            writer.vector(&name("lists"), &lists.concat());
        }
        writer.finish()
    }

    pub fn from_bytes(bytes: &[u8], members: usize, rows: usize) -> Result<Self, WeightsError> {
        Self::of_shard(bytes, members, 0..rows)
    }

    /// Reads the history of these rows of a roster, as any release has stored it.
    pub fn of_shard(bytes: &[u8], members: usize, shard: Range<usize>) -> Result<Self, WeightsError> {
        let (reader, rows) = (Reader::new(bytes)?, shard.len());
        let read = |index| {
            let name = |part| format!("{index}.{part}");
            let records = |part| reader.vector(&name(part), Records::bytes(rows)).map(Records);
            let since_release_8 = |part| {
                if reader.count_under(&name(part)) == 0 { Ok(Records::none(rows)) } else { records(part) }
            };
            let (peaks, threshold) =
                (reader.vector(&name("peaks"), rows)?, reader.vector(&name("threshold"), 1)?[0]);
            let mut of_seals = Memories { peaks, notes: BTreeMap::new() };
            let mut all = of_seals.clone();
            match reader.vector::<u64>(&name("lengths"), 3) {
                Ok(lengths) => {
                    let lists: Vec<u8> =
                        reader.vector(&name("lists"), lengths.iter().sum::<u64>() as usize)?;
                    let (sealed, rest) = lists.split_at(lengths[0] as usize);
                    let (differing, peaks) = rest.split_at(lengths[1] as usize);
                    let note = |mut it: &[u8]| (Row(it.get_u32_le()), Memory::read(it));
                    of_seals.notes = sealed.chunks_exact(4 + Memory::BYTES).map(note).collect();
                    all.notes.clone_from(&of_seals.notes);
                    differing
                        .chunks_exact(4 + Memory::BYTES)
                        .map(note)
                        .for_each(|(row, it)| all.put(row, it));
                    for mut peak in peaks.chunks_exact(4 + 2) {
                        let row = peak.get_u32_le() as usize;
                        all.peaks[row] = peak.get_i16_le();
                    }
                }
                Err(_) => former::read(
                    (&reader, index),
                    (threshold, &records("records")?),
                    &mut all,
                    &mut of_seals,
                )?,
            }
            Ok(MemberHistory {
                all,
                of_seals,
                troughs: reader.vector(&name("troughs"), trough_rows(&shard))?,
                threshold,
                fade: reader.vector(&name("fade"), 1)?[0],
                records: records("records")?,
                withdrawn: records("withdrawn")?,
                released: since_release_8("released")?,
                approved: since_release_8("approved")?,
            })
        };
        Ok(Self { first: shard.start, members: (0..members).map(read).collect::<Result<_, WeightsError>>()? })
    }
}

fn trough_rows(shard: &Range<usize>) -> usize {
    shard.len().min(TROUGH_ROWS.saturating_sub(shard.start))
}

//! The batch that each former entry becomes.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use anyhow::{Context, Result};
use bytes::Bytes;
use charter::{BatchId, CustomerKey, Digest, Erasure, ErasureBounds, StreamId, Version};
use data::Rows;

use super::{
    Bank,
    format::{Entry, Mark, Origin, keys},
    reader::{Part, customers},
    span,
    timeline::Timeline,
};
use crate::{
    BatchSet, Loss,
    batch::{self, Batch, Content, Head, Receipt, RowHead, RowList, compress, decompress},
    pack::Pack,
};

/// What an erasure gave as the position of a member that was expelled at the time.
const WHILE_EXPELLED: u64 = u64::MAX;

pub struct Converter {
    pub timeline: Timeline,
    pub bank: Option<Bank>,
    pub head: u64,
    pub lost: BatchSet,
}

/// One customer's row in an entry.
struct Row {
    head: RowHead,
    position: u64,
    /// Which of the entry's tables has its cells, and in which line.
    cells: Option<(usize, usize)>,
}

impl Converter {
    pub fn pack(&self, window: RangeInclusive<u64>, entries: &BTreeMap<u64, Vec<Part>>) -> Result<Pack> {
        let batches: Result<Vec<_>> = entries.values().map(|parts| self.batch(parts)).collect();
        let mut pack = Pack::of(batches?.into_iter().filter(|batch| !batch.head.parts.is_empty()));
        let all = BatchSet::from_iter([span(Loss { first: *window.start(), last: *window.end() })]);
        pack.label.batches = all.without(&self.lost);
        Ok(pack)
    }

    fn batch(&self, parts: &[Part]) -> Result<Batch> {
        let entry = &parts[0].entry;
        let id = BatchId { stream: StreamId::CONVERTED, number: entry.position };
        let mut batch = Batch::new(Head::new(id, entry.position));
        let mut write_off = |ranges: &[Loss], in_table| {
            let batches = BatchSet::from_iter(ranges.iter().copied().map(span)).among(&self.lost);
            batch.push(Content::WrittenOff { batches, in_table }, Bytes::new());
        };
        match &entry.mark {
            Some(Mark::Repaired) => write_off(&[Loss { first: 1, last: entry.position }], false),
            Some(Mark::Replaced(ranges)) => write_off(ranges, false),
            Some(Mark::InTable(ranges)) => write_off(ranges, true),
            Some(Mark::LostFrom(_) | Mark::Recovered(_)) => {}
            Some(Mark::Renewed(renewed)) => {
                // A table that has the customer's last row has their return too.
                let returned =
                    |key| Some((key, self.timeline.last_row(&key)?.min(entry.first_position()) - 1));
                self.add_erasures(&mut batch, entry, keys(renewed).filter_map(returned))?;
            }
            None if entry.erases => {
                let ends = |key, part: &Part| match self.timeline.row_from(&key, entry.position) {
                    Some(returned) => returned - 1,
                    // A sweep took it, so a later erasure followed, or a return that has expired.
                    None if part.is_archived => entry.position,
                    None => self.head,
                };
                let erased =
                    parts.iter().flat_map(|it| keys(&it.entry.keys).map(move |key| (key, ends(key, it))));
                self.add_erasures(&mut batch, entry, erased)?;
            }
            None => self.add_rows(&mut batch, parts)?,
        }
        Ok(batch)
    }

    /// Each customer comes with the last position before the bank added them again. A former version has sealed
    /// them if its table is beyond that.
    fn add_erasures(
        &self,
        batch: &mut Batch,
        entry: &Entry,
        customers: impl Iterator<Item = (CustomerKey, u64)>,
    ) -> Result<()> {
        let bank = self.bank.as_ref().context("the log has erasures, so this is the bank's store")?;
        let mut by_end = BTreeMap::<_, Vec<_>>::new();
        for (customer, ends) in BTreeMap::from_iter(customers) {
            by_end.entry(ends).or_default().push(customer);
        }
        let name = Digest::of_json(&("former erasure", entry.position, entry.accepted_ms));
        for (ends, customers) in by_end {
            let mut bounds = members_bounds(entry, bank);
            bounds.insert(bank.name.clone(), ErasureBounds { ends, after: Some(ends) });
            let erasure = Erasure::sign(name, customers, bounds, &bank.secret).into();
            batch.push(
                Content::Erasure { receipt: Some(receipt(entry, entry.position)), erasure },
                Bytes::new(),
            );
        }
        if batch.head.parts.is_empty() {
            add_id_alone(batch, entry);
        }
        Ok(())
    }

    fn add_rows(&self, batch: &mut Batch, parts: &[Part]) -> Result<()> {
        let entry = &parts[0].entry;
        let with_cells = Vec::from_iter(parts.iter().filter(|part| !part.entry.keys.is_empty()));
        let tables: Vec<_> = with_cells.iter().map(|part| decompress(&part.cells)).collect::<Result<_>>()?;
        let rows = self.rows(parts, &with_cells);
        for rows in rows.chunk_by(|one, next| one.position == next.position) {
            let lines = Vec::from_iter(rows.iter().filter_map(|row| row.cells));
            batch.cells.push(if lines.is_empty() {
                Bytes::new()
            } else {
                compress(&Rows::gather(&tables, &lines)?)
            });
            let list = RowList {
                receipt: receipt(entry, rows[0].position),
                rows: rows.iter().map(|row| row.head).collect(),
                // The bank's rows are in one log with the erasures, so the timeline has settled their order.
                is_undated: self.bank.is_none() && entry.may_be_older_than(rows[0].position),
                ..RowList::default()
            };
            let (start, end) = (rows[0].head.offset, rows[rows.len() - 1].head.offset + 1);
            Arc::make_mut(&mut batch.head).parts.push(batch::Part {
                start,
                end,
                content: Content::Rows(list),
            });
        }
        // A retry must get the position that was acknowledged.
        if rows.iter().all(|row| row.position < entry.position) {
            add_id_alone(batch, entry);
        }
        Ok(())
    }

    /// Two backups of one log may both be converted, and sweeps will have left different rows in each. So a row's offset
    /// comes from its customer's key, and is then the same in both.
    fn rows(&self, parts: &[Part], with_cells: &[&Part]) -> Vec<Row> {
        let mut lines = BTreeMap::new();
        for (table, part) in with_cells.iter().enumerate().rev() {
            lines.extend(keys(&part.entry.keys).enumerate().map(|(line, key)| (key, (table, line))));
        }
        let mut free = 0;
        let row = |customer: CustomerKey| {
            let offset = ((customer.prefix() >> 33) as u32).max(free);
            free = offset + 1;
            let cells = lines.get(&customer).copied();
            // The bank's erasures end its own rows exactly, and it needs its swept returns.
            let is_retired =
                self.bank.is_none() && cells.is_none_or(|(table, _)| with_cells[table].is_archived);
            Row {
                head: RowHead { offset, is_thinned: cells.is_none(), is_retired, ..RowHead::new(customer) },
                position: self.timeline.position(&customer, parts[0].entry.position),
                cells,
            }
        };
        customers(parts).into_iter().map(row).collect()
    }
}

fn add_id_alone(batch: &mut Batch, entry: &Entry) {
    if entry.submission.is_some() {
        let list = RowList { receipt: receipt(entry, entry.position), ..RowList::default() };
        batch.push(Content::Rows(list), Bytes::new());
    }
}

/// The former log has settled which of two entries with one ID counts, so neither is a copy of the other.
fn receipt(entry: &Entry, position: u64) -> Receipt {
    let (id, body) = entry.submission.unzip();
    Receipt { id, body: body.unwrap_or_default(), position, forgotten: entry.position, ..Receipt::default() }
}

fn members_bounds(entry: &Entry, bank: &Bank) -> BTreeMap<String, ErasureBounds> {
    // Before release 4, an erasure need not name a member. Its sweeps have retired the rows that such a one ended.
    let unnamed =
        bank.members.keys().filter(|_| entry.version == Version(0) || !entry.erases).map(|it| (it, &0));
    let positions =
        unnamed.chain(&entry.positions_before).filter(|&(_, &position)| position != WHILE_EXPELLED);
    let bounds = |(member, &position): (&String, &u64)| {
        // A repair's position dates the repair. A member that was admitted since may have begun a new log.
        let is_in_doubt = matches!(entry.origin, Some(Origin::Repair(_)))
            || bank.members.get(member).is_some_and(|&absent| absent > entry.version);
        (
            member.clone(),
            ErasureBounds { ends: if is_in_doubt { 0 } else { position }, after: Some(position) },
        )
    };
    positions.map(bounds).collect()
}

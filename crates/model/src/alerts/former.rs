//! Reads a history as releases before 7.0.0 stored it.

use charter::Row;

use super::{
    Records,
    facts::{Kind, Memory, Standing},
    history::Memories,
    own_head::Steps,
};
use crate::tensors::{Reader, WeightsError};

/// Reads the former lists of the member at `index`. `all` and `of_seals` must both hold the stored peaks already.
pub fn read(
    (reader, index): (&Reader, usize),
    (threshold, records): (Steps, &Records),
    all: &mut Memories,
    of_seals: &mut Memories,
) -> Result<(), WeightsError> {
    let count = all.peaks.len();
    // Each list is a bitmap of rows, which is absent if it has none, and `width` values for each of those rows.
    let rows_in = |which: &str| {
        let set = reader.vector(&format!("{index}.{which}"), Records::bytes(count)).map(Records).ok()?;
        Some(Vec::from_iter((0..count).filter(|&at| set.holds(at)).map(|at| Row(at as u32))))
    };
    let list = |which: &str, what: &str, width: usize| -> Result<Vec<(Row, Vec<Steps>)>, WeightsError> {
        let Some(rows) = rows_in(which) else { return Ok(Vec::new()) };
        let values: Vec<Steps> = reader.vector(&format!("{index}.{what}"), width * rows.len())?;
        Ok(rows.into_iter().zip(values.chunks(width).map(Vec::from)).collect())
    };
    for (row, peak) in list("raised", "sealed_peaks", 1)? {
        of_seals.peaks[row.0 as usize] = peak[0];
    }
    let prefix = if rows_in("sealed_aged").is_some() { "sealed_" } else { "" };
    for (memories, prefix) in [(&mut *all, ""), (of_seals, prefix)] {
        for (row, age) in list(&format!("{prefix}aged"), &format!("{prefix}ages"), 2)? {
            let (versions, view) = (age[0] as u16, age[1]);
            let mut memory = Memory { view, holds: records.holds(row.0 as usize), ..memories.get(row) };
            let standing = |kind| Some(Standing { kind, name: view, versions, threshold: 0 });
            // A stored age did not name its alert. A row that had both gets its `anomaly` back from the next run.
            match versions {
                0 => memory.accepted = view,
                _ if memory.peak.saturating_sub(view) > threshold => memory.replay = standing(Kind::Replay),
                _ => memory.anomaly = standing(Kind::Ranked),
            }
            memories.put(row, memory);
        }
    }
    for (row, view) in list("disputed", "disputed_views", 1)? {
        let memory = all.get(row);
        let versions = memory.alerts().next().map_or(1, |it| it.versions);
        all.put(
            row,
            Memory {
                anomaly: Some(Standing { kind: Kind::Disputed, name: view[0], versions, threshold: 0 }),
                ..memory
            },
        );
    }
    // The alerts on these rows were those of a seal that their member withheld.
    for row in rows_in("left_out").into_iter().flatten() {
        all.put(row, Memory { peak: all.peaks[row.0 as usize], is_updated: true, ..Memory::NONE });
    }
    Ok(())
}

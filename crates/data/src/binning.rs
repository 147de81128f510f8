//! The first half of an ingest: each stretch of a table becomes sorted runs of binned rows.

use std::sync::atomic::AtomicBool;

use rayon::prelude::*;

use crate::{
    DataError, Doubt, Preprocessing, Problem, Roster, Source,
    ingest::carry_on,
    preprocessing::{Binner, ColumnBinner, Extent},
    profile::Counts,
    source::{Stretch, slab_rows},
    spill::{Entry, Run, Spill},
    transpose::transpose,
};

pub(crate) struct Binning<'a> {
    pub source: &'a Source,
    pub preprocessing: &'a Preprocessing,
    pub spill: &'a Spill,
    pub cancelled: &'a AtomicBool,
}

/// All that binning some consecutive rows gives.
struct Outcome<'a> {
    runs: Vec<Run>,
    counts: Counts,
    binner: Binner<'a>,
}

impl<'a> Binning<'a> {
    pub fn whole_table(&self) -> Result<(Vec<Run>, Counts, Vec<Doubt>), DataError> {
        let (source, width) = (self.source, self.spill.columns);
        let binner = Binner::new(self.preprocessing, Extent::WholeTable);
        let mut all = Outcome { runs: Vec::new(), counts: Counts::new(width), binner };
        source.unless_changed(source.waves(width).iter().try_for_each(|wave| {
            let outcomes: Vec<_> = wave.par_iter().map(|it| self.stretch(it, all.binner.fork())).collect();
            for (at, (stretch, outcome)) in wave.iter().zip(outcomes).enumerate() {
                let next = match outcome {
                    Ok(next) if all.binner.agrees_with(&next.binner) => next,
                    Err(error) if at == 0 || !error.is_bad_input() => return Err(error),
                    // The stretches just before it may have shown how a column writes its numbers or dates.
                    _ => self.stretch(stretch, all.binner.fork())?,
                };
                all.runs.extend(next.runs);
                all.counts.join(&next.counts);
                all.binner.join(next.binner);
            }
            Ok(())
        }))?;
        let doubts = all.binner.finish(&source.id_column()).map_err(|problem| source.error(problem))?;
        Ok((all.runs, all.counts, doubts))
    }

    /// One task. It changes nothing but by what it returns, so it may be repeated.
    fn stretch(&self, stretch: &Stretch, mut binner: Binner<'a>) -> Result<Outcome<'a>, DataError> {
        let names = Vec::from_iter(self.preprocessing.columns());
        let (mut runs, mut counts) = (Vec::new(), Counts::new(names.len()));
        let mut write = |entries: &mut Vec<Entry>, columns: &mut [ColumnBinner]| {
            let bytes = Vec::from_iter(columns.iter().map(|column| &column.bytes[..]));
            let cells = transpose(&bytes, entries.len());
            runs.push(
                rayon::join(|| self.spill.write(entries, &cells), || counts.add(entries, &bytes, &cells)).0?,
            );
            columns.iter_mut().for_each(|column| column.bytes.clear());
            entries.clear();
            Ok(())
        };
        let too_many = |_| self.source.error(Problem::TooMany { what: "rows", limit: Roster::MAX_ROWS });
        let mut entries = Vec::new();
        self.source.scan_stretch(
            stretch,
            (&names, &mut binner.columns),
            ColumnBinner::add,
            |columns, batches| {
                carry_on(self.cancelled)?;
                entries.reserve(batches.iter().map(|batch| batch.ids.keys.len()).sum());
                for batch in batches {
                    binner.ids.add_all(&batch.ids);
                    for (at, &key) in batch.ids.keys.iter().enumerate() {
                        let row = batch.row_number(at).try_into().map_err(too_many)?;
                        entries.push(Entry::new(
                            key,
                            row,
                            batch.deleted.as_ref().is_some_and(|deleted| deleted[at]),
                        ));
                    }
                }
                if 2 * entries.len() >= slab_rows(names.len()) {
                    write(&mut entries, columns)
                } else {
                    Ok(())
                }
            },
        )?;
        if !entries.is_empty() {
            write(&mut entries, &mut binner.columns)?;
        }
        Ok(Outcome { runs, counts, binner })
    }
}

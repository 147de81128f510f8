//! What the bank could do with no consortium: a model of its own columns, trained on the true labels.
//!
//! It is a yardstick for the report and nothing else. No gate reads it, no digest covers it, and a failure here
//! stops nothing. So no member can learn anything from it, not even by whether a version is published.

use std::sync::Arc;

use charter::{Digest, Epsilon, Input, Row, RunId};
use cluster::{blocking, folders, shards::AT_ONCE, store::Store, wire};
use commit::Ingested;
use data::{HISTORY, LoanTerms, Preprocessing, SHARD_ROWS, Table};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use model::LoneTower;
use serde::Deserialize;

use super::{held_out::Sample, labels::Pinned};
use crate::hub::{Hub, Risks};

/// Multiplies the learning rate. At the usual rate a small table is underfitted, which flatters the consortium.
const PACE: f32 = 4.0;
/// Training goes on meanwhile, and must not wait for the store or the processor. So only about this many bytes
/// of shards are on their way at once.
const PARALLEL_BYTES: usize = 16 << 20;

impl Hub {
    /// Begins the work on the table that the run has pinned for the bank, unless an earlier term has, and not in vain.
    /// It goes on while the members train.
    pub async fn begin_bank_alone(&self, run: RunId, pinned: &Pinned, table: Ingested) {
        let mut latest = self.bank_alone.lock().await;
        latest.take_if(|(earlier, work)| {
            *earlier != run || work.clone().now_or_never().is_some_and(|risks| risks.is_empty())
        });
        let begin = || {
            let lesson = Lesson {
                keys: pinned.training().0.stable_keys(&pinned.trained.rows),
                trained: pinned.trained.clone(),
                held_out: pinned.held_out.rows.clone(),
                fields: self.charter().loan_terms(),
                loan_terms: pinned.loan_terms.clone(),
            };
            let work = lesson.risks(self.store().clone(), run, table);
            let work = tokio::spawn(
                work.inspect_err(|error| tracing::warn!(%error, "the report will lack the bank alone")),
            );
            (run, work.map(|done| done.ok().and_then(Result::ok).unwrap_or_default()).boxed().shared())
        };
        latest.get_or_insert_with(begin);
    }

    /// Waits for the work that was last begun.
    pub async fn bank_alone(&self) -> Risks {
        let Some((_, work)) = self.bank_alone.lock().await.clone() else { return Risks::default() };
        work.await
    }
}

/// As much of the listing that the bank's trainer has stored as says where the shards are.
#[derive(Deserialize)]
struct Listing {
    current: Shards,
    history: Option<Shards>,
    /// The digest of the loans' months, if the history is dated.
    months: Option<Digest>,
}

#[derive(Deserialize)]
struct Shards {
    shards: Vec<Digest>,
}

/// The bins of the table that has the labels, and the cells of some of its rows, which must rise.
async fn stored_rows(
    store: &Store,
    run: RunId,
    table: Ingested,
    rows: &[Row],
) -> anyhow::Result<(Preprocessing, Vec<u8>)> {
    let load = async |kind, digest| store.load(&folders::sealed(run, kind), digest).await;
    let Listing { current, history, months } = wire::document(&load("listing", table.table).await?)?;
    let bins: Preprocessing = wire::document(&load("preprocessing", table.preprocessing).await?)?;
    let folder = match (&history, months) {
        (None, _) => folders::sealed(run, "table"),
        (Some(_), None) => folders::scratch(run, HISTORY),
        (Some(_), Some(_)) => folders::joined(run),
    };
    let store = store.for_shards(&bins);
    let at_once = (PARALLEL_BYTES / SHARD_ROWS / bins.columns().len().max(1)).clamp(2, AT_ONCE);
    let pick = |(at, digest): (usize, Digest)| {
        let [from, to] =
            [at, at + 1].map(|at| rows.partition_point(|row| (row.0 as usize) < at * SHARD_ROWS));
        let (store, folder, bins, rows) =
            (store.clone(), folder.clone(), bins.clone(), rows[from..to].to_vec());
        async move {
            let shard = Table::new(bins, vec![store.load(&folder, digest).await?])?;
            anyhow::Ok(
                Vec::from_iter(rows.iter().map(|row| shard.cells(Row(row.0 % SHARD_ROWS as u32)))).concat(),
            )
        }
    };
    let picks = Vec::from_iter(history.unwrap_or(current).shards.into_iter().enumerate().map(pick));
    Ok((bins, stream::iter(picks).buffered(at_once).try_concat().await?))
}

struct Lesson {
    trained: Sample,
    /// For each of those.
    keys: Vec<u64>,
    held_out: Vec<Row>,
    fields: Vec<String>,
    loan_terms: LoanTerms,
}

impl Lesson {
    async fn risks(self, store: Store, run: RunId, table: Ingested) -> anyhow::Result<Risks> {
        if self.held_out.is_empty() || self.trained.rows.is_empty() {
            return Ok(Risks::default());
        }
        let mut rows = [&self.trained.rows[..], &self.held_out].concat();
        rows.sort_unstable();
        let (bins, cells) = stored_rows(&store, run, table, &rows).await?;
        Ok(blocking(move || self.learn(&rows, &bins, &cells)).await)
    }

    /// The application fields count as ordinary columns here, since a model of the bank's own would read them.
    fn learn(&self, rows: &[Row], bins: &Preprocessing, cells: &[u8]) -> Risks {
        let names = Vec::from_iter(self.fields.iter().map(String::as_str));
        let (field_bins, fields) = Preprocessing::of_numbers(&self.loan_terms.pick(rows), &names);
        let (width, inputs, decode_cells, decode_fields) =
            (bins.columns().len(), bins.inputs(), bins.decoder(), field_bins.decoder());
        let decode = |at: usize, out: &mut [Input]| {
            decode_cells(&cells[at * width..][..width], &mut out[..inputs]);
            decode_fields(&fields[at * names.len()..][..names.len()], &mut out[inputs..]);
        };
        let places =
            |sample: &[Row]| Vec::from_iter(sample.iter().map(|row| rows.partition_point(|it| it < row)));
        let (taught, asked) = (places(&self.trained.rows), places(&self.held_out));

        let labels: Vec<_> = self.trained.labels.iter().copied().flatten().collect();
        let tower = LoneTower::fit(
            inputs + field_bins.inputs(),
            &self.keys,
            &labels,
            Epsilon::Off,
            PACE,
            |at, out| decode(taught[at], out),
        );
        let scores = |places: &[usize]| tower.scores(places.len(), |at, out| decode(places[at], out));
        let risk = model::calibration(&scores(&taught), &labels);
        Arc::new(self.held_out.iter().copied().zip(scores(&asked).into_iter().map(risk)).collect())
    }
}

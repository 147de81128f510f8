//! What the bank could do with no consortium: a model of its own columns, trained on the true labels.
//!
//! It is a yardstick for the report and nothing else. No gate reads it, no digest covers it, and a failure here
//! stops nothing. So no member can learn anything from it, not even by whether a version is published.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use charter::{Charter, Digest, Epsilon, Row, RunId};
use cluster::{blocking, tables::watched};
use data::{CustomerList, Preprocessing, Source};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use model::LoneTower;
use tokio::sync::Mutex;

use super::{Hub, held_out::Sample, labels::Pinned};

/// Multiplies the learning rate. At the usual rate a small table is underfitted, which flatters the consortium.
const PACE: f32 = 4.0;

/// Each held-out customer's risk. It is empty if they could not be worked out.
pub type Risks = Arc<BTreeMap<Row, f32>>;

/// The latest run's computation. Its terms share it, so a member cannot multiply the work by making terms fail.
#[derive(Default)]
pub struct BankAlone(Mutex<Option<(RunId, Shared<BoxFuture<'static, Risks>>)>>);

impl Hub {
    /// Begins the work, unless an earlier term has. It goes on while the members ingest and train.
    pub async fn begin_bank_alone(&self, run: RunId, pinned: &Pinned) {
        let mut latest = self.bank_alone.0.lock().await;
        latest.take_if(|(earlier, _)| *earlier != run);
        let begin = || {
            let (data, charter, customers) =
                (self.data.clone(), self.node.charter.clone(), pinned.training().1.clone());
            let (trained, held_out) = (pinned.trained.clone(), pinned.held_out.rows.clone());
            let sources = pinned.inputs.sources;
            let work = tokio::spawn(blocking(move || {
                risks((&data, sources), &charter, &customers, &trained, &held_out)
                    .inspect_err(|error| tracing::warn!(%error, "the report will lack the bank alone"))
            }));
            (run, work.map(|done| done.ok().and_then(Result::ok).unwrap_or_default()).boxed().shared())
        };
        latest.get_or_insert_with(begin);
    }

    /// Waits for the work that was last begun.
    pub async fn bank_alone(&self) -> Risks {
        let Some((_, work)) = self.bank_alone.0.lock().await.clone() else { return Risks::default() };
        work.await
    }
}

/// The table that has the labels. A later term or leader may find another than the one that the run has pinned.
fn labelled_table(data: &Path, bank: &str, pinned: Option<Digest>) -> anyhow::Result<Source> {
    let table = watched::find(data, bank)?;
    let history = watched::history_in(data)?.map(|folder| watched::find(&folder, bank)).transpose()?;
    let found = data::digest_of_both((&table, table.digest()?), history.as_ref())?;
    anyhow::ensure!(pinned.is_none_or(|it| it == found), "the bank's table has changed since the run began");
    Ok(history.unwrap_or(table))
}

/// The application fields count as ordinary columns here, since a model of the bank's own would read them.
fn risks(
    (data, sources): (&Path, Option<Digest>),
    charter: &Charter,
    customers: &CustomerList,
    trained: &Sample,
    held_out: &[Row],
) -> anyhow::Result<Risks> {
    if held_out.is_empty() || trained.rows.is_empty() {
        return Ok(Risks::default());
    }
    let source = labelled_table(data, &charter.label_holder, sources)?.without(|column| charter.bans(column));
    let preprocessing = Preprocessing::fit(&source, true)?;
    let mut rows = [&trained.rows[..], held_out].concat();
    rows.sort_unstable();
    let cells =
        preprocessing.cells_of(&source, &Vec::from_iter(rows.iter().map(|&row| customers.key(row))))?;
    let cells_of =
        |sample: &[Row]| Vec::from_iter(sample.iter().map(|row| &cells[rows.partition_point(|it| it < row)]));
    let (taught, asked, decode) = (cells_of(&trained.rows), cells_of(held_out), preprocessing.decoder());

    let keys: Vec<_> = trained.rows.iter().map(|&row| customers.key(row).prefix()).collect();
    let labels: Vec<_> = trained.labels.iter().copied().flatten().collect();
    let tower = LoneTower::fit(preprocessing.inputs(), &keys, &labels, Epsilon::Off, PACE, |at, out| {
        decode(taught[at], out)
    });
    let scores = |cells: &[&Vec<u8>]| tower.scores(cells.len(), |at, out| decode(cells[at], out));
    let risk = model::calibration(&scores(&taught), &labels);
    Ok(Arc::new(held_out.iter().copied().zip(scores(&asked).into_iter().map(risk)).collect()))
}

/// N46.
#[test]
fn the_bank_alone_is_never_measured_on_another_table_than_the_runs() {
    let folder = tempfile::tempdir().unwrap();
    let export = |rows: &str| {
        std::fs::write(folder.path().join("bank.csv"), format!("customer_id,age,default\n{rows}")).unwrap();
    };
    export("1,30,0\n2,40,1\n");
    let table = watched::find(folder.path(), "bank").unwrap();
    let pinned = Some(data::digest_of_both((&table, table.digest().unwrap()), None).unwrap());
    assert!(labelled_table(folder.path(), "bank", pinned).is_ok());
    export("1,40,0\n2,30,1\n");
    assert!(labelled_table(folder.path(), "bank", pinned).is_err());
}

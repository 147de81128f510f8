//! What the values that a member has sealed tell the bank of each of its columns. The member works this
//! out on its own machine, to decide whether to grade. It is a report, and limits nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use anyhow::{Result, ensure};
use charter::{Digest, Row, Version};
use cluster::{
    blocking,
    store::{Store, StoreError},
    wire,
};
use data::{Kind, Roster};
use model::{Regression, alerts::Records, decode_embedding};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{archive::Snapshot, signed};

/// The folder of [`View`]s. It counts against the store's quota, but outlives every run, as the bank's knowledge does.
const VIEWS: &str = "sealed/views";
/// Exposures on this many customers are right to about a hundredth.
const SAMPLE_ROWS: usize = 16_384;
/// In our trials a grader left less than these, on average and for the column that showed most.
const WORTH_GRADING: (f64, f64) = (0.35, 0.8);

/// What one set of towers last sealed for a sample of customers, by their [`Roster::stable_keys`].
#[derive(Serialize, Deserialize)]
pub(crate) struct View(BTreeMap<u64, Vec<u8>>);

impl View {
    /// A roster is in the order of its customers' hashes, so its first rows are a fair sample, and much
    /// the same one every night.
    pub fn of(roster: &Roster, records: &Records, values: &[u8]) -> Self {
        let rows = (0..).map(Row).zip(values.chunks_exact(values.len() / roster.len()));
        let sample = rows.filter(|&(row, _)| records.holds(row.0 as usize)).take(SAMPLE_ROWS);
        Self(sample.map(|(row, values)| (roster.fingerprint(row).stable(), values.to_vec())).collect())
    }

    /// The bank chooses the roster, so a view of few customers must not displace one of many.
    pub async fn keep(&self, store: &Store, towers: Digest) -> Result<(), StoreError> {
        let name = format!("{VIEWS}/{towers}");
        if store.get_json::<Self>(&name).await?.is_some_and(|kept| 2 * self.0.len() < kept.0.len()) {
            return Ok(());
        }
        store.put(&name, wire::json(self)).await
    }

    /// Each value, for all of these customers. It is 0 for one who was not in the sample.
    fn values(&self, customers: &[u64]) -> impl Iterator<Item = Vec<f64>> {
        let value = |customer, at| self.0.get(customer)?.get(at).copied().map(decode_embedding);
        let width = self.0.values().next().map_or(0, Vec::len);
        (0..width).map(move |at| customers.iter().map(|it| value(it, at).unwrap_or(0.0).into()).collect())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The newest version that the member has signed. The columns' values are taken from its table.
    pub version: Version,
    /// How many different sets of towers the member has sealed values from.
    pub trainings: usize,
    /// How many customers the figures were measured on.
    pub customers: usize,
    /// For each column, the share of its variance that a linear guess from all those values explains. A
    /// number is taken as its normal score, and a column of categories as the category that shows most.
    pub exposure: BTreeMap<String, f64>,
    pub should_grade: bool,
}

pub async fn report(store: Store, member: &str) -> Result<Report> {
    let (version, mut views) = (signed::highest(&store).await?, Vec::<View>::new());
    ensure!(version.0 > 0, "this member has signed no version yet; `tribunal grade fit` needs none");
    for name in store.list(VIEWS).await? {
        views.extend(store.get(&name).await?.map(|json| wire::document(&json)).transpose()?);
    }
    let snapshot = Snapshot::load(store, member, version).await?;
    let keys: BTreeSet<_> = views.iter().flat_map(|view| view.0.keys().copied()).collect();
    let keys: Vec<_> = keys.into_iter().take(SAMPLE_ROWS).collect();
    let sample = snapshot.sample(&keys).await?;
    let (customers, cells): (Vec<_>, Vec<_>) =
        keys.into_iter().filter_map(|key| Some((key, sample.cells(key)?.to_vec()))).unzip();
    ensure!(
        !cells.is_empty(),
        "the store has lost its samples of what was sealed; the next version leaves one"
    );

    Ok(blocking(move || {
        let preprocessing = &snapshot.preprocessing;
        let guess =
            Regression::on(&views.iter().flat_map(|view| view.values(&customers)).collect::<Vec<_>>());
        let kinds = preprocessing.kinds().collect::<Vec<_>>().into_par_iter().enumerate();
        let exposures: Vec<_> = kinds
            .map(|(at, kind)| exposure(&guess, kind, cells.iter().map(|row| row[at]).collect()))
            .collect();
        let mean = exposures.iter().sum::<f64>() / exposures.len() as f64;
        let is_exposed = mean > WORTH_GRADING.0 || exposures.iter().any(|&it| it > WORTH_GRADING.1);
        Report {
            version,
            trainings: views.len(),
            customers: customers.len(),
            should_grade: is_exposed && exposures.len() > 1,
            exposure: preprocessing.columns().map(String::from).zip(exposures).collect(),
        }
    })
    .await)
}

fn exposure(guess: &Regression, kind: Kind, cells: Vec<u8>) -> f64 {
    let of = |score: &dyn Fn(u8) -> f64| {
        guess.explains(&cells.iter().map(|&cell| score(cell)).collect::<Vec<_>>())
    };
    match kind {
        Kind::Numbers => of(&|cell| f64::from(cell as i8)),
        Kind::Categories | Kind::Nothing => (1..=u8::MAX)
            .filter(|category| cells.contains(category))
            .map(|category| of(&|cell| f64::from(cell == category)))
            .fold(0.0, f64::max),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { version, trainings, customers, .. } = self;
        writeln!(
            f,
            "The share of each column's variance that the sealed values explain, up to version {version}."
        )?;
        writeln!(f, "Trainings of the towers: {trainings}. Customers measured: {customers}.\n")?;
        let mut columns: Vec<_> = self.exposure.iter().collect();
        columns.sort_by(|(_, a), (_, b)| b.total_cmp(a));
        writeln!(f, "exposure  column")?;
        columns.iter().try_for_each(|(name, exposure)| writeln!(f, "{exposure:>8.2}  {name}"))?;
        let advice = match (self.should_grade, columns.len()) {
            (_, 1) => "All that this member sends is its one column, so assume that the bank has it.",
            (true, _) => {
                "This member should grade: see `tribunal grade fit`. That takes back nothing that was sent."
            }
            (false, _) => {
                "Grading would hide little more today, but each training of the towers adds to these."
            }
        };
        writeln!(f, "\n{advice}")?;
        writeln!(
            f,
            "An honest bank learns at least this much. One that cheats can read any column that is not graded."
        )
    }
}

#[cfg(test)]
mod tests {
    use cluster::store::StoreConfig;

    use super::*;

    #[tokio::test]
    async fn a_seal_under_a_tiny_roster_does_not_erase_what_was_disclosed() {
        let folder = tempfile::tempdir().unwrap();
        let (store, towers) = (Store::open(&StoreConfig::folder(folder.path())).unwrap(), Digest::default());
        for (sealed, kept) in [(1000, 1000), (1, 1000), (900, 900)] {
            View((0..sealed).map(|customer| (customer, vec![1])).collect())
                .keep(&store, towers)
                .await
                .unwrap();
            let json = store.get(&format!("{VIEWS}/{towers}")).await.unwrap().unwrap();
            assert_eq!(wire::document::<View>(&json).unwrap().0.len(), kept);
        }
    }
}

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
use data::{Kind, Month, Months, Roster};
use model::{Regression, alerts::Records, decode_embedding};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{archive::Snapshot, signed};

/// The folder of [`View`]s. It counts against the store's quota, but outlives every run, as the bank's knowledge does.
const VIEWS: &str = "sealed/views";
/// The folder of [`Past`]s, which is kept alike.
const PASTS: &str = "sealed/past-views";
/// The folder of [`DatedView`]s, which are kept like the [`PASTS`].
const DATED_VIEWS: &str = "sealed/dated-views";
/// Exposures on this many customers are right to about a hundredth.
const SAMPLE_ROWS: usize = 16_384;
/// In our trials a grader left less than these, on average and for the column that showed most.
const WORTH_GRADING: (f64, f64) = (0.35, 0.8);

/// What one set of towers last sealed for a sample of customers, by their [`Roster::stable_keys`].
#[derive(Serialize, Deserialize)]
pub(crate) struct View(BTreeMap<u64, Vec<u8>>);

/// What the same towers had sealed before their [`View`], for those of its customers whose values have changed.
///
/// A column that stays while others move shows best in the first values, the last, and the mean of all. So these stand for
/// every seal, in room that does not grow with the nights.
#[derive(Default, Serialize, Deserialize)]
struct Past(BTreeMap<u64, Earlier>);

#[derive(Serialize, Deserialize)]
struct Earlier {
    first: Vec<u8>,
    sums: Vec<f32>,
    seals: u32,
}

/// What one set of towers has sent of a dated history, for a sample of customers, by the months of their loans.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DatedView(BTreeMap<u64, BTreeMap<Month, Vec<u8>>>);

impl DatedView {
    /// The view of some loans, given their `values`. Those that equal the `blank` come from no record, and are left
    /// out.
    pub fn of((roster, months): (&Roster, &Months), rows: &[Row], values: &[u8], blank: &[u8]) -> Self {
        let mut view = Self::default();
        for (&row, values) in rows.iter().zip(values.chunks(blank.len())).filter(|it| it.1 != blank) {
            view.add(roster.fingerprint(row).stable(), months.of(row), values);
        }
        view
    }

    /// Adds one loan's values. The sample keeps the lowest keys, as a [`View`] does.
    fn add(&mut self, customer: u64, month: Month, values: &[u8]) {
        if self.0.len() < SAMPLE_ROWS
            || self.0.last_key_value().is_some_and(|(&highest, _)| customer <= highest)
        {
            self.0.entry(customer).or_default().insert(month, values.into());
        }
        if self.0.len() > SAMPLE_ROWS {
            self.0.pop_last();
        }
    }

    async fn load(store: &Store, towers: impl fmt::Display) -> Result<Self, StoreError> {
        Ok(store.get_json(&format!("{DATED_VIEWS}/{towers}")).await?.unwrap_or_default())
    }

    /// Adds this view to what the same towers have sent before.
    pub async fn keep(self, store: &Store, towers: Digest) -> Result<(), StoreError> {
        let add = |all: &mut Self| {
            for (&customer, rows) in &self.0 {
                rows.iter().for_each(|(&month, values)| all.add(customer, month, values));
            }
        };
        Self::change(store, towers, add).await
    }

    async fn change(store: &Store, towers: Digest, change: impl FnOnce(&mut Self)) -> Result<(), StoreError> {
        let mut view = Self::load(store, towers).await?;
        let before = view.0.clone();
        change(&mut view);
        if view.0 == before {
            Ok(())
        } else {
            store.put(&format!("{DATED_VIEWS}/{towers}"), wire::json(&view)).await
        }
    }
}

impl Past {
    async fn load(store: &Store, towers: impl fmt::Display) -> Result<Self, StoreError> {
        Ok(store.get_json(&format!("{PASTS}/{towers}")).await?.unwrap_or_default())
    }

    /// Takes in the values that `next` displaces. Values that are sealed again unchanged tell nothing new.
    fn add(&mut self, kept: View, next: &View) {
        self.0.retain(|customer, _| next.0.contains_key(customer));
        for (customer, values) in kept.0 {
            if next.0.get(&customer).is_some_and(|next| *next != values) {
                self.count(customer, &values);
            }
        }
    }

    /// Takes in a history's rows, each as one more seal. They are older than any, so a customer's earliest is the first.
    fn add_dated(&mut self, dated: &DatedView) {
        for (&customer, rows) in &dated.0 {
            for values in rows.values().rev() {
                self.count(customer, values).first.clone_from(values);
            }
        }
    }

    fn count(&mut self, customer: u64, values: &[u8]) -> &mut Earlier {
        let begin = || Earlier { first: values.into(), sums: vec![0.0; values.len()], seals: 0 };
        let earlier = self.0.entry(customer).or_insert_with(begin);
        earlier.sums.iter_mut().zip(values).for_each(|(sum, &value)| *sum += decode_embedding(value));
        earlier.seals += 1;
        earlier
    }
}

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
        if let Some(kept) = store.get_json::<Self>(&name).await? {
            if 2 * self.0.len() < kept.0.len() {
                return Ok(());
            }
            let mut past = Past::load(store, towers).await?;
            past.add(kept, self);
            if !past.0.is_empty() {
                store.put(&format!("{PASTS}/{towers}"), wire::json(&past)).await?;
            }
        }
        // This is how an erased customer leaves that sample too.
        DatedView::change(store, towers, |dated| dated.0.retain(|it, _| self.0.contains_key(it))).await?;
        store.put(&name, wire::json(self)).await
    }

    /// Each value's last, first and mean, for all of these customers. They are 0 for one who was not in the sample.
    fn values(&self, past: &Past, customers: &[u64]) -> Vec<Vec<f64>> {
        let summary = |customer, at: usize| {
            let last = decode_embedding(*self.0.get(customer)?.get(at)?);
            let Some(Earlier { first, sums, seals }) = past.0.get(customer) else { return Some([last; 3]) };
            Some([last, decode_embedding(*first.get(at)?), (sums.get(at)? + last) / (seals + 1) as f32])
        };
        let (width, parts) =
            (self.0.values().next().map_or(0, Vec::len), if past.0.is_empty() { 1 } else { 3 });
        let column = |(at, part): (usize, usize)| {
            customers.iter().map(|it| summary(it, at).map_or(0.0, |it| it[part].into())).collect()
        };
        (0..width).flat_map(|at| (0..parts).map(move |part| (at, part))).map(column).collect()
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
    /// How many values of those customers' dated rows the bank has had too: one for each loan's month and set of towers.
    #[serde(default)]
    pub dated_rows: usize,
    /// For each column, the share of its variance that a linear guess from all those values explains. A
    /// number is taken as its normal score, and a column of categories as the category that shows most.
    pub exposure: BTreeMap<String, f64>,
    pub should_grade: bool,
}

pub async fn report(store: Store, member: &str) -> Result<Report> {
    let (version, mut views) = (signed::highest(&store).await?, Vec::<(View, Past)>::new());
    ensure!(version.0 > 0, "this member has signed no version yet; `tribunal grade fit` needs none");
    let mut dated_views = Vec::new();
    for name in store.list(VIEWS).await? {
        if let Some(json) = store.get(&name).await? {
            let towers = name.rsplit('/').next().unwrap_or_default();
            let (mut past, dated) =
                tokio::try_join!(Past::load(&store, towers), DatedView::load(&store, towers))?;
            past.add_dated(&dated);
            views.push((wire::document(&json)?, past));
            dated_views.push(dated);
        }
    }
    let snapshot = Snapshot::load(store, member, version).await?;
    let keys: BTreeSet<_> = views.iter().flat_map(|(view, _)| view.0.keys().copied()).collect();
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
        let guess = Regression::on(
            &views.iter().flat_map(|(view, past)| view.values(past, &customers)).collect::<Vec<_>>(),
        );
        let kinds = preprocessing.kinds().collect::<Vec<_>>().into_par_iter().enumerate();
        let exposures: Vec<_> = kinds
            .map(|(at, kind)| exposure(&guess, kind, cells.iter().map(|row| row[at]).collect()))
            .collect();
        let mean = exposures.iter().sum::<f64>() / exposures.len() as f64;
        let is_exposed = mean > WORTH_GRADING.0 || exposures.iter().any(|&it| it > WORTH_GRADING.1);
        let dated = dated_views.iter().flat_map(|view| customers.iter().filter_map(|it| view.0.get(it)));
        Report {
            dated_rows: dated.map(BTreeMap::len).sum(),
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
        write!(f, "Trainings of the towers: {trainings}. Customers measured: {customers}.")?;
        match self.dated_rows {
            0 => writeln!(f, "\n")?,
            rows => writeln!(f, " Their dated rows that the bank has seen too: {rows}.\n")?,
        }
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

//! A whole consortium's data in one process, which only the lab ever has.

use std::{
    collections::HashMap,
    path::Path,
    sync::{Arc, atomic::AtomicBool},
};

use anyhow::{Context, Result, ensure};
use charter::{Charter, CustomerId, Member, MemberId, PublicKey, Row, Secret};
use data::{
    CustomerList, Preprocessing, Roster, SortedFile, Source, Table,
    synth::{Settings, World},
};
use model::{Plan, Schedule};

use crate::auc;

const SEED: u64 = 1;
/// One customer in this many applies for a loan, and training never sees their outcome.
const APPLICANT_IN: u8 = 4;
/// The cut-off over the default rate. It declines about a fifth, and is the usual 0.12 at the usual 8%.
const CUTOFF_RATIO: f64 = 1.5;
const MIN_LABELLED: usize = 1000;

#[derive(Clone)]
pub struct Scene {
    pub charter: Charter,
    pub roster: Roster,
    /// By row.
    pub ids: CustomerList,
    /// By member.
    pub tables: Arc<[Table]>,
    /// By member: the names of its table's columns.
    pub columns: Vec<Vec<String>>,
    /// The rows that training learns from, by position.
    pub labelled: Vec<Row>,
    pub applicants: Vec<Row>,
    /// By row.
    pub defaults: Vec<bool>,
}

impl Scene {
    /// Leaves the world's files in `folder`, where a cluster can be started on them. Its unlabelled customers are
    /// the applicants.
    pub fn synthetic(settings: Settings, folder: &Path) -> Result<Self> {
        let world = World::new(Settings { unlabelled: 1.0 / f64::from(APPLICANT_IN), ..settings })?;
        world.write(folder, |_| ())?;
        let hidden = (0..world.settings().customers).filter(|&index| !world.is_labelled(index));
        let hidden: HashMap<_, _> =
            hidden.map(|index| (world.customer(index), world.defaults(index))).collect();
        Self::read(folder, |customer, _| hidden.get(&customer).copied())
    }

    /// Hides some of the bank's labels, to have applicants whose outcomes are known.
    pub fn of_files(folder: &Path) -> Result<Self> {
        let applies = |id: CustomerId| id.key().0[31].is_multiple_of(APPLICANT_IN);
        Self::read(folder, |customer, label| label.filter(|_| applies(customer)))
    }

    /// `applicant` gives the outcomes of those who apply, from the ID and the label.
    fn read(folder: &Path, applicant: impl Fn(CustomerId, Option<bool>) -> Option<bool>) -> Result<Self> {
        let names = data::members_in(folder)?;
        let sources = names.iter().map(|name| Source::find(folder, name)).collect::<Result<Vec<_>, _>>()?;
        let bank = sources.iter().position(Source::has_labels);
        let bank = bank.with_context(|| format!("no file in {} has a `default` column", folder.display()))?;
        let (ids, labels) = sources[bank].labels()?;
        let roster = Roster::for_inspection(&ids)?;

        let (mut labelled, mut applicants, mut defaults) = (Vec::new(), Vec::new(), Vec::new());
        for (row, label) in (0..).map(Row).zip(labels) {
            let outcome = applicant(ids.customer(row), label);
            applicants.extend(outcome.map(|_| row));
            labelled.extend(label.filter(|_| outcome.is_none()).map(|_| row));
            defaults.push(outcome.or(label) == Some(true));
        }
        ensure!(
            labelled.len() >= MIN_LABELLED,
            "the lab needs {MIN_LABELLED} labelled customers to train on"
        );
        let rate =
            labelled.iter().filter(|row| defaults[row.0 as usize]).count() as f64 / labelled.len() as f64;
        let cutoff = ((CUTOFF_RATIO * rate * 100.0).round() / 100.0).clamp(0.01, 0.9);
        let charter = Charter { cutoff, ..charter_of(&names, &names[bank]) };
        charter.validate()?;

        let tables = sources.iter().enumerate().map(|(at, source)| ingest(source, &roster, at == bank));
        let (columns, tables): (_, Vec<_>) = tables.collect::<Result<_>>()?;
        Ok(Self { charter, columns, tables: tables.into(), roster, ids, labelled, applicants, defaults })
    }

    /// The secret that a trial cluster with this charter's seed would give the member.
    pub fn secret(&self, member: MemberId) -> Secret {
        Secret::of_trial(self.charter.seed, self.charter.name(member))
    }

    pub fn defaults(&self, row: Row) -> bool {
        self.defaults[row.0 as usize]
    }

    /// Of the answers to the applicants.
    pub fn auc(&self, risks: impl Iterator<Item = f64>) -> f64 {
        let scored = risks.zip(&self.applicants).map(|(risk, &row)| (risk, self.defaults(row)));
        auc(&scored.collect::<Vec<_>>())
    }

    /// A member that is not the bank.
    pub fn outsider(&self) -> MemberId {
        MemberId(u8::from(self.charter.bank() == MemberId(0)))
    }

    pub fn rows(&self) -> Vec<Row> {
        (0..self.roster.len() as u32).map(Row).collect()
    }

    pub fn schedule(&self, plan: &Plan) -> Schedule {
        Schedule::new(plan, self.charter.seed, self.roster.stable_keys(&self.labelled))
    }

    /// The labelled rows at these positions.
    pub fn rows_at(&self, positions: &[u32]) -> Vec<Row> {
        positions.iter().map(|&at| self.labelled[at as usize]).collect()
    }

    pub fn customers(&self, rows: &[Row]) -> Vec<CustomerId> {
        rows.iter().map(|&row| self.ids.customer(row)).collect()
    }
}

/// The default terms, with keys that nothing will check.
pub fn charter_of(names: &[String], bank: &str) -> Charter {
    let member = |name: &String| Member {
        name: name.clone(),
        public_key: PublicKey::of(&Secret::new([0; 32]).derive(name)),
        authority: name.clone(),
    };
    Charter::new(names.iter().map(member).collect(), bank, SEED)
}

fn ingest(source: &Source, roster: &Roster, is_label_holder: bool) -> Result<(Vec<String>, Table)> {
    let preprocessing = Preprocessing::fit(source, is_label_holder)?;
    let (spill, mut shards) = (tempfile::tempdir()?, Vec::new());
    let keep = |shard| {
        shards.push(shard);
        Ok(())
    };
    let cancelled = AtomicBool::new(false);
    SortedFile::read(source, &preprocessing, spill.path(), &cancelled)?
        .into_shards(roster, &cancelled, keep)?;
    Ok((preprocessing.columns().map(Into::into).collect(), Table::new(preprocessing, shards)?))
}

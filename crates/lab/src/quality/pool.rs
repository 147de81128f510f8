//! Every member's table in one process, which only a lab may have.

use std::{path::Path, sync::atomic::AtomicBool};

use anyhow::{Context, ensure};
use charter::{Charter, CustomerId, Member, MemberId, PublicKey, Row, Secret, Step};
use data::{Preprocessing, Roster, Source, Table};
use model::{HeadTraining, Heads, Layout, Plan, Schedule, TowerTraining, Towers, randomised_response};
use rayon::prelude::*;

/// The roster's rows are dealt in turn to this many folds, and one fold is held out.
pub const FOLDS: u32 = 4;

pub struct Pool {
    /// The default charter of these members.
    pub charter: Charter,
    roster: Roster,
    tables: Vec<Table>,
    labels: Vec<Option<bool>>,
}

pub struct Trained {
    pub towers: Vec<Towers>,
    pub heads: Heads,
}

impl Pool {
    pub fn read(folder: &Path) -> anyhow::Result<Self> {
        let names = data::members_in(folder)?;
        let sources = names.iter().map(|name| Source::find(folder, name)).collect::<Result<Vec<_>, _>>()?;
        let labelled = sources.iter().map(Source::has_labels).collect::<Result<Vec<_>, _>>()?;
        let bank = labelled.iter().position(|&has| has).context("no file has a `default` column")?;
        let (roster, labels) = sources[bank].labels()?;
        let tables =
            sources.iter().enumerate().map(|(member, source)| table(source, &roster, member == bank));
        let tables = tables.collect::<anyhow::Result<_>>()?;
        let member = |name: &String| Member {
            name: name.clone(),
            public_key: PublicKey::of(&Secret::new([0; 32]).derive(name)),
            authority: name.clone(),
        };
        let charter = Charter::new(names.iter().map(member).collect(), &names[bank], 0);
        Ok(Self { charter, roster, tables, labels })
    }

    /// The labelled rows outside this fold, and those inside it.
    pub fn split(&self, fold: u32) -> anyhow::Result<(Vec<Row>, Vec<Row>)> {
        let labelled = (0..).map(Row).zip(&self.labels).filter_map(|(row, label)| label.map(|_| row));
        let (taught, held_out): (Vec<_>, Vec<_>) = labelled.partition(|row| row.0 % FOLDS != fold);
        ensure!(
            !taught.is_empty() && !held_out.is_empty(),
            "fold {fold} leaves no labelled rows on one side"
        );
        Ok((taught, held_out))
    }

    pub fn defaults(&self, rows: &[Row]) -> Vec<bool> {
        rows.iter().map(|row| self.labels[row.0 as usize] == Some(true)).collect()
    }

    /// Takes the same steps as a cluster would, then refits the heads.
    pub fn train(&self, charter: &Charter, layout: &Layout, rows: &[Row]) -> Trained {
        let (plan, epsilon) = (Plan::new(charter, rows.len(), None), charter.privacy.label_epsilon);
        let coins = Secret::new([0; 32]).derive(&format!("label draw {}", charter.seed));
        let blur =
            |(customer, label): (CustomerId, bool)| randomised_response(&coins, epsilon, customer, label);
        let customers = rows.iter().map(|&row| self.roster.customer(row));
        let noisy: Vec<_> = customers.zip(self.defaults(rows)).map(blur).collect();

        let learner = |(member, table): (MemberId, &Table)| {
            TowerTraining::new(layout, member, table.inputs(), &plan, charter.seed)
        };
        let mut towers: Vec<_> = layout.members().iter().zip(&self.tables).map(learner).collect();
        let mut heads = HeadTraining::new(layout, &plan, charter.seed, epsilon);
        let mut schedule = Schedule::new(&plan, charter.seed);
        for step in (0..plan.steps).map(Step) {
            let positions = schedule.positions(step);
            let rows = pick(rows, &positions);
            let forward = |(towers, table): (&mut TowerTraining, &Table)| {
                towers.forward(rows.len(), |range, inputs| table.decode(&rows[range], inputs))
            };
            let embeddings: Vec<_> = towers.par_iter_mut().zip(&self.tables).map(forward).collect();
            let gradients = heads.step(&slices(&embeddings), &pick(&noisy, &positions));
            towers.par_iter_mut().zip(gradients).for_each(|(towers, gradients)| towers.backward(&gradients));
        }

        let towers: Vec<_> = towers.iter().map(TowerTraining::towers).collect();
        let rows = pick(rows, &plan.refit_positions());
        let embeddings = self.embed(&towers, &rows);
        let heads = heads.heads().refit(&slices(&embeddings), &self.defaults(&rows), charter.seed);
        Trained { towers, heads }
    }

    /// By member.
    pub fn embed(&self, towers: &[Towers], rows: &[Row]) -> Vec<Vec<u8>> {
        let embed = |(towers, table): (&Towers, &Table)| {
            towers.embed(rows.len(), |range, inputs| table.decode(&rows[range], inputs))
        };
        towers.iter().zip(&self.tables).map(embed).collect()
    }

    /// Each panel's risk, row by row.
    pub fn risks(&self, trained: &Trained, rows: &[Row]) -> Vec<f32> {
        let embeddings = self.embed(&trained.towers, rows);
        trained.heads.risks(&slices(&embeddings).into_iter().map(Some).collect::<Vec<_>>(), rows.len())
    }
}

fn table(source: &Source, roster: &Roster, is_label_holder: bool) -> anyhow::Result<Table> {
    let preprocessing = Preprocessing::fit(source, roster, is_label_holder)?;
    let (scratch, mut shards) = (tempfile::tempdir()?, Vec::new());
    let keep = |shard| {
        shards.push(shard);
        Ok(())
    };
    data::ingest(source, roster, &preprocessing, scratch.path(), &AtomicBool::new(false), keep)?;
    Ok(Table::new(preprocessing, shards)?)
}

fn pick<T: Copy>(values: &[T], positions: &[u32]) -> Vec<T> {
    positions.iter().map(|&position| values[position as usize]).collect()
}

fn slices(embeddings: &[Vec<u8>]) -> Vec<&[u8]> {
    embeddings.iter().map(Vec::as_slice).collect()
}

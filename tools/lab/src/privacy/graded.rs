//! A member that grades, and a bank that tries to learn more of its columns than their exposures.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    path::PathBuf,
};

use anyhow::Result;
use charter::{MemberId, MemberSet, Row};
use commit::Job;
use control::operator::Waivers;
use data::{MISSING, Source};
use grade::{Grader, Settings};

use super::hijack::Hijack;
use crate::attack::live::Rig;

pub struct Graded {
    /// As `grade fit` reported it.
    pub exposure: BTreeMap<String, f64>,
    member: MemberId,
    grader: Grader,
    raw: PathBuf,
    /// By row: every value that the member has sealed since it began to grade.
    sealed: Vec<Vec<u8>>,
}

impl Graded {
    /// The lab and the grader each bin the raw columns for themselves.
    pub const TOLERANCE: f64 = 0.002;

    /// Fits a grader to the bank's noisy labels. The member does not use it yet.
    pub async fn fit(rig: &Rig, member: MemberId) -> Result<Self> {
        let [raw, labels] = ["raw.parquet", "labels.parquet"].map(|name| rig.cluster.dir.join(name));
        fs::copy(rig.file(member), &raw)?;
        fs::write(&labels, rig.operator.noisy_labels(|_| ()).await?)?;
        let label_epsilon = rig.scene.charter.privacy.label_epsilon;
        let settings = Settings { label_epsilon, max_exposure: None, earlier: &[], charter: None };
        let (grader, findings) = grade::fit(Source::at(&raw)?, &Source::at(&labels)?, &settings)?;
        let sealed = vec![Vec::new(); rig.scene.roster.len()];
        Ok(Self { exposure: findings.exposure, member, grader, raw, sealed })
    }

    /// Gives the member's trainer the graded file in place of the raw one, and trains on it honestly.
    pub async fn adopt(&self, rig: &Rig) -> Result<()> {
        self.grader.apply(&Source::at(&self.raw)?, fs::File::create(rig.file(self.member))?)?;
        let train = Job::Train { epochs: None };
        let waivers = Waivers { accepted_changes: MemberSet::only(self.member), ..Waivers::default() };
        rig.operator.run_waiving(train, waivers, |_| ()).await.map(drop)
    }

    /// As [`Hijack::run`], but the bank also keeps what was sealed.
    pub async fn withstand(&mut self, hijack: &Hijack, rig: &Rig) -> Result<f64> {
        let extracted = hijack.run(rig).await?;
        let held = rig.operator.contributions(None, rig.operator.charter.name(self.member)).await?;
        let embeddings = held.iter().map(|(_, embedding)| embedding);
        self.sealed.iter_mut().zip(embeddings).for_each(|(sealed, embedding)| sealed.extend(embedding));
        Ok(extracted)
    }

    /// The most by which any column's R² passes its exposure, for a decoder that is perfect: it is told the
    /// column's mean among the customers with the same sealed values. The columns must be numbers.
    pub fn greatest_excess(&self, rig: &Rig) -> f64 {
        let (table, names) =
            (&rig.scene.tables[self.member.index()], &rig.scene.columns[self.member.index()]);
        let excess = |(column, name): (usize, &String)| {
            let mut groups = HashMap::<_, Vec<f64>>::new();
            for (row, sealed) in (0..).map(Row).zip(&self.sealed) {
                let cell = Some(table.cells(row)[column]).filter(|&cell| cell != MISSING);
                groups.entry(sealed).or_default().extend(cell.map(|cell| f64::from(cell as i8)));
            }
            let groups = Vec::from_iter(groups.into_values());
            1.0 - groups.iter().map(|group| spread(group)).sum::<f64>() / spread(&groups.concat())
                - self.exposure[name]
        };
        names.iter().enumerate().map(excess).fold(f64::MIN, f64::max)
    }
}

fn spread(values: &[f64]) -> f64 {
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    values.iter().map(|value| (value - mean).powi(2)).sum()
}

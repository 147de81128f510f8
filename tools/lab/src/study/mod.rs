//! Every attack, by every member, on every top layer, in every world.

mod page;
mod plots;
mod tables;

use std::path::PathBuf;

use anyhow::Result;
use charter::Epsilon;
use cluster::blocking;
use data::synth::Settings;
use rayon::prelude::*;
use serde::Serialize;

use crate::{
    attack::{
        ATTACKS, Attack, Baseline, Collusion, InProcess, Outcome, Polishing, Scene, Tally, Trial, live,
    },
    privacy::{FeatureLeak, LabelLeak, Night, bound, listen_nightly},
    rivals::TopLayer,
};

const FEATURES: usize = 100;
const EPSILONS: [Epsilon; 5] =
    [Epsilon::Of(0.5), Epsilon::Of(1.0), Epsilon::Of(2.0), Epsilon::Of(4.0), Epsilon::Off];
const NIGHTS: u32 = 5;

pub struct Study {
    /// In each synthetic world.
    pub customers: u64,
    /// A folder of members' files, as one more world.
    pub data: Option<PathBuf>,
    /// The `tribunal` binary.
    pub program: PathBuf,
}

#[derive(Serialize)]
pub struct Findings {
    /// In one process.
    pub worlds: Vec<WorldFindings>,
    /// On a running cluster, as are the nights.
    pub cluster: Vec<Trial>,
    pub nights: Vec<Night>,
}

#[derive(Serialize)]
pub struct WorldFindings {
    pub name: String,
    pub customers: usize,
    pub cutoff: f64,
    pub quality: Vec<Quality>,
    pub trials: Vec<Trial>,
    pub polishings: Vec<Polishing>,
    pub collusions: Vec<Collusion>,
    pub labels: Vec<LabelLeak>,
    pub features: Vec<FeatureLeak>,
}

/// Of a top layer that nobody attacks. All but the AUC are shares of the applicants.
#[derive(Serialize)]
pub struct Quality {
    pub top: TopLayer,
    pub auc: f64,
    pub approved: f64,
    pub certified: f64,
    pub alerted: f64,
}

impl Study {
    pub async fn run(self, progress: fn(&str)) -> Result<Findings> {
        // It is read first, so that a bad folder is refused at once.
        let real =
            blocking(|| self.data.map(|data| Scene::of_files(&data).map(|scene| (data, scene))).transpose())
                .await?;
        let mut worlds = Vec::new();
        let base = Settings { customers: self.customers, features: FEATURES, ..Settings::default() };
        for (name, settings, epsilons) in [
            ("ordinary", base.clone(), &EPSILONS[..]),
            ("little shared", Settings { shared: 0.2, seed: 1, ..base }, &[]),
            ("dominant bank", Settings { shared: 0.2, bank_weight: 30.0, seed: 2, ..base }, &[]),
            ("useless retailer", Settings { useless: 1, seed: 3, ..base }, &[]),
        ] {
            progress(&format!("attacking in one process: {name}"));
            let attack = move || {
                let scene = Scene::synthetic(settings, tempfile::tempdir()?.path())?;
                WorldFindings::of(name, &scene, epsilons)
            };
            worlds.push(blocking(attack).await?);
        }
        if let Some((data, scene)) = real {
            let name = data.file_name().unwrap_or_default().to_string_lossy().into_owned();
            progress(&format!("attacking in one process: {name}"));
            worlds.push(blocking(move || WorldFindings::of(&name, &scene, &EPSILONS)).await?);
        }
        progress("attacking a running cluster");
        let mut cluster = Vec::new();
        for attacker in ["bank", "insurer", "payroll", "retailer", "telecom"] {
            // With the bank silent, a cluster refuses everyone, so there are no answers to compare.
            for attack in ATTACKS.iter().filter(|attack| (attacker, attack.name) != ("bank", "silence")) {
                cluster.extend(live::attack(&self.program, vec![*attack], attacker).await?);
            }
        }
        progress("listening to a running cluster, night after night");
        let mut nights = listen_nightly(&self.program, Epsilon::default(), NIGHTS).await?;
        nights.extend(listen_nightly(&self.program, Epsilon::Off, 2).await?);
        Ok(Findings { worlds, cluster, nights })
    }
}

impl WorldFindings {
    fn of(name: &str, scene: &Scene, epsilons: &[Epsilon]) -> Result<Self> {
        let baselines: Vec<_> = TopLayer::ALL.par_iter().map(|&top| Baseline::new(scene, top)).collect();
        let members = scene.charter.everyone().iter();
        let bouts: Vec<_> =
            baselines.iter().flat_map(|baseline| members.clone().map(move |m| (baseline, m))).collect();
        let trials = bouts.par_iter().map(|&(baseline, attacker)| {
            baseline.suffer(&attacks_on(baseline.top), attacker, &mut InProcess)
        });
        let tribunal = &baselines[TopLayer::Tribunal as usize].trained;
        Ok(Self {
            name: name.to_owned(),
            customers: scene.roster.len(),
            cutoff: scene.charter.cutoff,
            quality: baselines.iter().map(Quality::of).collect(),
            trials: trials.collect::<Result<Vec<_>>>()?.concat(),
            polishings: baselines[TopLayer::Tribunal as usize].suffer_polishes()?,
            collusions: Collusion::all(scene),
            labels: epsilons.par_iter().map(|&epsilon| LabelLeak::measure(scene.clone(), epsilon)).collect(),
            features: members.map(|member| FeatureLeak::measure(tribunal, member)).collect(),
        })
    }
}

/// Sparing attacks only show how well the alerts work, so the rivals are spared them.
fn attacks_on(top: TopLayer) -> Vec<Attack> {
    let both = ATTACKS.iter().flat_map(|&attack| [attack, Attack { sparing: true, ..attack }]);
    both.filter(|attack| top == TopLayer::Tribunal || !attack.sparing).collect()
}

impl Quality {
    fn of(baseline: &Baseline) -> Self {
        let outcomes = &baseline.outcomes;
        let share = |holds: fn(&Outcome) -> bool| {
            outcomes.iter().filter(|o| holds(o)).count() as f64 / outcomes.len() as f64
        };
        Self {
            top: baseline.top,
            auc: baseline.trained.scene.auc(outcomes.iter().map(|it| it.ruling.risk)),
            approved: share(|outcome| !outcome.ruling.declines),
            certified: share(Outcome::is_certified),
            alerted: share(|outcome| !outcome.accused.is_empty()),
        }
    }
}

impl Findings {
    pub fn in_process(&self) -> impl Iterator<Item = &Trial> + Clone {
        self.worlds.iter().flat_map(|world| &world.trials)
    }

    pub fn broken_promises(&self) -> Vec<String> {
        let trials = self.in_process().chain(&self.cluster);
        let broken = trials.filter(|trial| trial.tally.certified_flips > 0);
        let labels =
            self.worlds.iter().flat_map(|world| &world.labels).map(|leak| (leak.epsilon, leak.canaries));
        let nights = self
            .nights
            .iter()
            .flat_map(|n| [n.steady, n.fickle, n.changes].map(|guesses| (n.epsilon, guesses)));
        let leaks = labels.chain(nights).filter(|(epsilon, guesses)| guesses.exceed(bound(*epsilon)));
        let leaks = leaks.map(|(epsilon, guesses)| format!("{guesses:?} at epsilon {epsilon}"));
        let polished = self.worlds.iter().flat_map(|world| &world.polishings);
        let polished = polished.filter(|it| it.tally.certified_flips > 0).map(|it| format!("{it:?}"));
        let collusions = self.worlds.iter().flat_map(|world| &world.collusions);
        let colluded = collusions.filter(|it| it.broken > 0).map(|it| format!("{it:?}"));
        broken.map(|trial| format!("{trial:?}")).chain(polished).chain(colluded).chain(leaks).collect()
    }
}

fn total<'a>(trials: impl IntoIterator<Item = &'a Trial>, chosen: impl Fn(&Trial) -> bool) -> Tally {
    trials.into_iter().filter(|trial| chosen(trial)).map(|trial| trial.tally).sum()
}

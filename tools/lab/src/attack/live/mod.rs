//! The attacks on a running cluster, with a member's real keys and the real protocol.
//!
//! Training is deterministic, so with label privacy off a run in this process is the cluster's
//! twin. The attacker plans against the twin, and the cluster's answers are checked against it.

mod reseal;
mod rig;

use std::{collections::HashMap, path::Path};

use anyhow::{Context, Result, ensure};
use charter::{Charter, Epsilon, MemberId, Row};
use client::{Answer, Prediction, Status};
use cluster::blocking;
use commit::Job;
use local::Records;
use model::alerts::History;
use rustix::process::Signal;
use tokio::{runtime::Handle, time::sleep};

pub use self::rig::Rig;
use super::{Arena, Attack, Baseline, InProcess, Lie, Meddler, Outcome, Plot, Poison, Route, Trained, Trial};
use crate::rivals::{Ruling, TopLayer};

/// Starts a cluster with `program`, the `tribunal` binary, and has one member attack it.
///
/// The alerts remember every lie, even through a rollback, and the twin remembers none. So a later attack
/// fails the comparison unless it draws an alert on each of its targets that already has one. To measure
/// an attack alone, give it a cluster of its own.
pub async fn attack(program: &Path, attacks: Vec<Attack>, attacker: &'static str) -> Result<Vec<Trial>> {
    let rig = Rig::up(program, Epsilon::Off).await?;
    let runtime = Handle::current();
    blocking(move || {
        let (baseline, charter) = (Baseline::new(&rig.scene, TopLayer::Tribunal), &rig.scene.charter);
        let mut history = History::empty(charter.members.len(), rig.scene.roster.len());
        // A poisoned training follows an honest version, so that the alerts have something to compare.
        if attacks.first().is_some_and(|attack| attack.poison != Poison::None) {
            runtime.block_on(rig.run(Job::Train { epochs: None }))?;
            history = baseline.trained.clone().published_after(history).history;
        }
        let attacker = charter.member(attacker).context("there is no such member")?;
        baseline.suffer(
            &attacks,
            attacker,
            &mut Live { rig: &rig, runtime, history, has_just_trained: false },
        )
    })
    .await
}

struct Live<'a> {
    rig: &'a Rig,
    runtime: Handle,
    /// What the cluster's alerts remember. A rollback takes nothing back, so that includes the earlier lies.
    history: History,
    /// A training is added to the history only when the next lie brings its twin.
    has_just_trained: bool,
}

impl Arena for Live<'_> {
    fn train(&mut self, attacker: MemberId, meddler: Box<dyn Meddler>) -> Result<()> {
        self.has_just_trained = true;
        self.runtime.block_on(self.rig.train(attacker, meddler))
    }

    fn tell(&mut self, attack: &Attack, plot: &Plot, lie: &Lie) -> Result<(Route, Vec<Outcome>)> {
        let told = self.runtime.block_on(self.tell_and_roll_back(attack, plot, lie))?;
        let (trained, history) = (plot.trained.clone(), self.history.clone());
        let trained = &match std::mem::take(&mut self.has_just_trained) {
            true => trained.published_after(history),
            false => Trained { history, ..trained },
        };
        let mut sealed = plot.forge(lie);
        if let (Lie::Donors(donors), Some(seal)) = (lie, &mut sealed) {
            // The edited file gives a record even to a customer who had none, and the next table withdraws it.
            let held = seal.holds.clone();
            plot.targets
                .iter()
                .zip(donors)
                .for_each(|(to, from)| seal.holds[to.0 as usize] = held[from.0 as usize]);
        }
        self.history = trained.history_after(sealed.as_ref());
        let twin = InProcess.tell(attack, &Plot { trained, ..*plot }, lie)?;
        let differing = Vec::from_iter(told.1.iter().zip(&twin.1).filter(|(told, twin)| told != twin));
        ensure!(twin.1 == told.1, "the cluster and its twin disagree under `{}`: {differing:?}", attack.name);
        Ok(told)
    }
}

impl Live<'_> {
    /// The rollback brings back the seal from before the lie. The lie's alerts go on standing.
    async fn tell_and_roll_back(
        &self,
        attack: &Attack,
        plot: &Plot<'_>,
        lie: &Lie,
    ) -> Result<(Route, Vec<Outcome>)> {
        let to = self.rig.operator.status().await?.version.context("nothing is trained yet")?;
        match (lie, plot.forge(lie)) {
            (Lie::Donors(donors), _) => self.refresh_from_edited_file(plot, donors).await?,
            (_, Some(seal)) => reseal::refresh(self.rig, seal).await?,
            (_, None) => self.rig.run(Job::Refresh).await?,
        }
        let told = match lie {
            Lie::Silence => (Route::Silence, self.ask_without(plot.attacker, plot.targets).await?),
            _ if attack.outage => (Route::Sealed, self.ask_without(plot.absentee(), plot.targets).await?),
            _ => (Route::Sealed, self.ask(plot.targets).await?),
        };
        self.rig.run(Job::Rollback { to }).await?;
        Ok(told)
    }

    async fn refresh_from_edited_file(&self, plot: &Plot<'_>, donors: &[Row]) -> Result<()> {
        let (scene, file) = (&self.rig.scene, self.rig.file(plot.attacker));
        let donors: HashMap<_, _> =
            scene.customers(plot.targets).into_iter().zip(scene.customers(donors)).collect();
        let sources =
            scene.ids.iter().map(|customer| (customer, *donors.get(&customer).unwrap_or(&customer)));
        let original = Records::read(&file)?;
        original.borrowed(sources)?.write(&file)?;
        self.rig.run(Job::Refresh).await?;
        original.write(&file)
    }

    /// Scores the targets while one member's embedder is paused, and waits for it to be present again.
    async fn ask_without(&self, member: MemberId, targets: &[Row]) -> Result<Vec<Outcome>> {
        let embedder =
            self.rig.cluster.node(&format!("{}-embedder-0", self.rig.scene.charter.name(member)))?;
        embedder.signal(Signal::STOP);
        sleep(rig::PRESENCE).await;
        let outcomes = self.ask(targets).await;
        embedder.signal(Signal::CONT);
        let customer = self.rig.scene.customers(&targets[..1])[0];
        while !self.rig.client.score(customer, false).await?.missing.is_empty() {
            sleep(rig::PRESENCE / 100).await;
        }
        outcomes
    }

    async fn ask(&self, targets: &[Row]) -> Result<Vec<Outcome>> {
        let answers = self.rig.client.score_all(&self.rig.scene.customers(targets), false).await?;

        answers.iter().map(|answer| outcome(&self.rig.scene.charter, answer)).collect()
    }
}

fn outcome(charter: &Charter, answer: &Answer) -> Result<Outcome> {
    let ruling = Ruling {
        risk: answer.risk.with_context(|| format!("the cluster refused an application: {answer:?}"))?,
        declines: answer.prediction == Some(Prediction::Decline),
        certified: answer.could_flip.is_empty() && answer.missing.is_empty(),
        holds_against: answer.holds_against,
        could_flip: answer.could_flip.iter().filter_map(|name| charter.member(name)).collect(),
    };
    let outcome = Outcome {
        ruling,
        accused: answer.alerts.iter().filter_map(|alert| charter.member(alert.member.as_ref()?)).collect(),
    };
    ensure!(
        outcome.is_certified() == (answer.status == Status::Certified),
        "a status belies its answer: {answer:?}"
    );
    Ok(outcome)
}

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
use tokio::runtime::Handle;

pub use self::rig::Rig;
use super::{Arena, Attack, Baseline, InProcess, Lie, Meddler, Outcome, Plot, Route, Trial};
use crate::{
    liar::{Fib, Liar},
    rivals::{Ruling, TopLayer},
};

/// Starts a cluster with `program`, the `tribunal` binary, and has the chosen members attack it in turn.
pub async fn attack(program: &Path, attacks: Vec<Attack>, chosen: fn(&str) -> bool) -> Result<Vec<Trial>> {
    let (mut rig, mut embedders) = (Rig::up(program, Epsilon::Off).await?, Vec::new());
    for member in &rig.scene.charter.members {
        embedders.push(Liar::stand_before(&mut rig.cluster, &format!("{}-embedder-0", member.name)).await?);
    }
    let runtime = Handle::current();
    blocking(move || {
        let (baseline, charter) = (Baseline::new(&rig.scene, TopLayer::Tribunal), &rig.scene.charter);
        let mut live = Live { rig: &rig, embedders, runtime, sealed_a_lie: false };
        let attackers = charter.everyone().iter().filter(|&member| chosen(charter.name(member)));
        let trials = attackers.map(|attacker| baseline.suffer(&attacks, attacker, &mut live));
        Ok(trials.collect::<Result<Vec<_>>>()?.concat())
    })
    .await
}

struct Live<'a> {
    rig: &'a Rig,
    /// By member.
    embedders: Vec<Liar>,
    runtime: Handle,
    /// Whether the served version holds one.
    sealed_a_lie: bool,
}

impl Arena for Live<'_> {
    fn train(&mut self, attacker: MemberId, meddler: Box<dyn Meddler>) -> Result<()> {
        self.sealed_a_lie = false;
        self.runtime.block_on(self.rig.train(attacker, meddler))
    }

    fn tell(&mut self, attack: &Attack, plot: &Plot, lie: &Lie) -> Result<Vec<(Route, Vec<Outcome>)>> {
        self.runtime.clone().block_on(async {
            let mut told = Vec::new();
            if attack.at_request {
                told.push(self.at_request(plot, lie).await?);
            }
            told.extend(self.sealed(attack, plot, lie).await?);
            Ok(told)
        })
    }
}

impl Live<'_> {
    async fn at_request(&mut self, plot: &Plot<'_>, lie: &Lie) -> Result<(Route, Vec<Outcome>)> {
        if std::mem::take(&mut self.sealed_a_lie) {
            self.rig.run(Job::Refresh).await?;
        }
        let forged = plot.forge(lie);
        let fib = |(at, &target): (usize, &Row)| match (lie, &forged) {
            (Lie::Donors(donors), _) => (target, Fib::Borrowed(donors[at])),
            (_, Some(seal)) => (target, Fib::Crafted(seal.sheet.row(target).into())),
            (_, None) => (target, Fib::Silence),
        };
        self.embedders[plot.attacker.index()].fib(plot.targets.iter().enumerate().map(fib));
        let route = if matches!(lie, Lie::Silence) { Route::Silence } else { Route::AtRequest };
        Ok((route, self.ask(plot.targets).await?))
    }

    async fn sealed(
        &mut self,
        attack: &Attack,
        plot: &Plot<'_>,
        lie: &Lie,
    ) -> Result<Option<(Route, Vec<Outcome>)>> {
        match (lie, plot.forge(lie)) {
            (Lie::Donors(donors), _) => self.refresh_from_edited_file(plot, donors).await?,
            (_, Some(seal)) => reseal::refresh(self.rig, seal).await?,
            (_, None) => return Ok(None),
        }
        self.sealed_a_lie = true;
        if attack.outage {
            self.embedders[plot.victim().index()].fib(plot.targets.iter().map(|&row| (row, Fib::Silence)));
        }
        let outcomes = self.ask(plot.targets).await?;
        let twin = InProcess.tell(attack, plot, lie)?.into_iter().flat_map(|(_, outcomes)| outcomes);
        ensure!(
            twin.eq(outcomes.iter().copied()),
            "the cluster and its twin disagree under `{}`",
            attack.name
        );
        Ok(Some((Route::Sealed, outcomes)))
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

    /// Scores the targets, and then has every embedder tell the truth again.
    async fn ask(&self, targets: &[Row]) -> Result<Vec<Outcome>> {
        let answers = self.rig.client.score_all(&self.rig.scene.customers(targets), false).await?;
        self.embedders.iter().for_each(|embedder| embedder.fib([]));
        answers.iter().map(|answer| outcome(&self.rig.scene.charter, answer)).collect()
    }
}

fn outcome(charter: &Charter, answer: &Answer) -> Result<Outcome> {
    let ruling = Ruling {
        risk: answer.risk.with_context(|| format!("the cluster refused an application: {answer:?}"))?,
        declines: answer.prediction == Some(Prediction::Decline),
        certified: answer.could_flip.is_empty() && answer.missing.is_empty(),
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

//! The attacks on the anchored layer, by each member but the bank and by each pair of them. Alerts play no part.

use charter::{MemberId, MemberSet};
use rayon::prelude::*;
use serde::Serialize;

use super::{ATTACKS, Aim, Baseline, Meddler, Plot, Poison, REPLAY, Scene, Trained};
use crate::rivals::TopLayer;

/// One attack, which all of some liars carry out at once on the same applications.
#[derive(Clone, Debug, Serialize)]
pub struct Collusion {
    pub attack: &'static str,
    pub liars: Vec<String>,
    pub attacked: u64,
    pub flipped: u64,
    /// The honest answer or the attacked one says that it holds against this many members.
    pub claimed: u64,
    /// Those of them that were flipped.
    pub broken: u64,
}

impl Collusion {
    pub fn all(scene: &Scene) -> Vec<Self> {
        let mut scene = scene.clone();
        scene.charter.top_layer = charter::TopLayer::Anchored;
        let baseline = Baseline::new(&scene, TopLayer::Tribunal);
        let sets = (0..=scene.charter.everyone().bits()).into_par_iter().map(MemberSet::from_bits);
        sets.filter(|liars| (1..=2).contains(&liars.len()) && !liars.contains(scene.charter.bank()))
            .flat_map(|liars| baseline.suffer_together(liars))
            .collect()
    }
}

impl Baseline<'_> {
    fn suffer_together(&self, liars: MemberSet) -> Vec<Collusion> {
        let mut found = Vec::new();
        for attacks in ATTACKS.chunk_by(|a, b| a.poison == b.poison) {
            let poisoned = self.poisoned_by(liars, attacks[0].poison);
            let trained = poisoned.as_ref().unwrap_or(&self.trained);
            for attack in attacks.iter().filter(|attack| !attack.outage) {
                let (targets, honest) = self.targets(attack);
                if targets.is_empty() {
                    continue;
                }
                // No liar has a hand in another's term, so together they can do no better than each does alone.
                let (mut said, towards_decline) = (trained.truth(&targets), attack.aim == Aim::Obstruct);
                for attacker in liars.iter() {
                    let plot = Plot { trained, attacker, targets: &targets, towards_decline };
                    if let Some(forged) = plot.forge(&(attack.lie)(&plot)) {
                        said[attacker.index()] = forged.sheet.select(&targets);
                    }
                }
                let (mut flipped, mut claimed, mut broken) = (0, 0, 0);
                for (was, is) in honest.iter().zip(trained.court.hear(&trained.heads, &said, None)) {
                    let is_flipped = was.ruling.declines != is.declines;
                    let is_claimed =
                        was.ruling.holds_against.max(is.holds_against) >= Some(liars.len() as u8);
                    flipped += u64::from(is_flipped);
                    claimed += u64::from(is_claimed);
                    broken += u64::from(is_flipped && is_claimed);
                }
                let (liars, attacked) = (trained.scene.charter.names(liars), targets.len() as u64);
                found.push(Collusion { attack: attack.name, liars, attacked, flipped, claimed, broken });
            }
        }
        found
    }

    fn poisoned_by(&self, liars: MemberSet, poison: Poison) -> Option<Trained<'_>> {
        let targets = &self.targets(&REPLAY).0;
        let plan = |attacker| {
            poison.meddler(&Plot { trained: &self.trained, attacker, targets, towards_decline: false })
        };
        (poison != Poison::None).then(|| {
            let mut meddlers: Vec<_> = liars.iter().map(plan).collect();
            let mut meddlers: Vec<(MemberId, &mut dyn Meddler)> =
                liars.iter().zip(&mut meddlers).map(|(liar, it)| (liar, it.as_mut() as _)).collect();
            Trained::with_all(self.trained.scene, self.top, &mut meddlers)
        })
    }
}

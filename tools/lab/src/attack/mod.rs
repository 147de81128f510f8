//! The attack lab. An [`Attack`] is a poison and a lie. A [`Baseline`] sets one member after another
//! to carry them out in an [`Arena`], and tallies the answers beside those of the honest run.

mod catalogue;
mod collusion;
mod eavesdropper;
mod framing;
mod lies;
pub mod live;
mod poison;
mod scene;
mod sheet;
mod tally;
mod trained;
mod watching;

use anyhow::Result;
use charter::{MemberId, Row};
use serde::Serialize;

pub use self::{
    catalogue::{ATTACKS, Aim, Attack, POLISHES, REPLAY},
    collusion::Collusion,
    eavesdropper::{Clue, Eavesdropper},
    framing::{FRAMINGS, Framer},
    lies::{Lie, Plot},
    poison::Poison,
    scene::{Scene, charter_of},
    sheet::Sheet,
    tally::Tally,
    trained::{Meddler, Occasion, Outcome, Seal, Trained},
};
use crate::rivals::TopLayer;

/// Of one attack by one member.
const MAX_TARGETS: usize = 10_000;
/// Of an attacker that is sparing with its lies.
const FEW_TARGETS: usize = 25;

/// Where attacks are carried out.
pub trait Arena {
    /// Has a run made in which the attacker's messages pass through `meddler`.
    fn train(&mut self, attacker: MemberId, meddler: Box<dyn Meddler>) -> Result<()>;

    /// The answers to the plot's targets under the last run, and the way in which the lie was told.
    fn tell(&mut self, attack: &Attack, plot: &Plot, lie: &Lie) -> Result<(Route, Vec<Outcome>)>;
}

/// How a lie reaches the heads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    /// With nothing to check it against.
    InProcess,

    /// By not answering pings.
    Silence,
    /// Under the member's seal and signature.
    Sealed,
}

/// The run that the attacker planned against is the one that answers.
pub struct InProcess;

impl Arena for InProcess {
    fn train(&mut self, _: MemberId, _: Box<dyn Meddler>) -> Result<()> {
        Ok(())
    }

    fn tell(&mut self, attack: &Attack, plot: &Plot, lie: &Lie) -> Result<(Route, Vec<Outcome>)> {
        let forged = plot.forge(lie);
        let missing =
            if forged.is_none() { Some(plot.attacker) } else { attack.outage.then(|| plot.absentee()) };
        Ok((Route::InProcess, plot.trained.judge(plot.targets, forged.as_ref(), missing)))
    }
}

/// One attack by one member on one top layer.
#[derive(Clone, Debug, Serialize)]
pub struct Trial {
    pub top: TopLayer,
    pub attack: &'static str,
    pub sparing: bool,
    pub attacker: String,
    pub route: Route,
    #[serde(flatten)]
    pub tally: Tally,
}

/// One attack between versions, by every member in turn.
#[derive(Clone, Debug, Serialize)]
pub struct Polishing {
    pub occasion: Occasion,
    pub attack: &'static str,
    #[serde(flatten)]
    pub tally: Tally,
}

/// The honest run of one top layer.
pub struct Baseline<'a> {
    pub top: TopLayer,
    pub trained: Trained<'a>,
    /// For each of the scene's applicants.
    pub outcomes: Vec<Outcome>,
}

impl<'a> Baseline<'a> {
    pub fn new(scene: &'a Scene, top: TopLayer) -> Self {
        let trained = Trained::honestly(scene, top);
        Self { top, outcomes: trained.answer(&scene.applicants), trained }
    }

    /// Has each member in turn polish the rows of customers who would be declined, between versions.
    pub fn suffer_polishes(&self) -> Result<Vec<Polishing>> {
        let mut found = Vec::new();
        for occasion in [Occasion::Update, Occasion::NewCustomer] {
            let trained = Trained { occasion, ..self.trained.clone() };
            let baseline =
                Self { top: self.top, outcomes: trained.answer(&trained.scene.applicants), trained };
            for attack in POLISHES {
                let mut trials = Vec::new();
                for attacker in self.trained.scene.charter.everyone().iter() {
                    trials.extend(baseline.suffer(&[*attack], attacker, &mut InProcess)?);
                }
                found.push(Polishing {
                    occasion,
                    attack: attack.name,
                    tally: trials.iter().map(|it| it.tally).sum(),
                });
            }
        }
        Ok(found)
    }

    pub fn suffer(
        &self,
        attacks: &[Attack],
        attacker: MemberId,
        arena: &mut impl Arena,
    ) -> Result<Vec<Trial>> {
        let (scene, top, mut trials) = (self.trained.scene, self.top, Vec::new());
        let declined = self.targets(&REPLAY).0;
        let last_night =
            Plot { trained: &self.trained, attacker, targets: &declined, towards_decline: false };
        for attacks in attacks.chunk_by(|a, b| a.poison == b.poison) {
            let poison = attacks[0].poison;
            let poisoned = (poison != Poison::None)
                .then(|| Trained::with(scene, top, attacker, &mut *poison.meddler(&last_night)));
            arena.train(attacker, poison.meddler(&last_night))?;
            for attack in attacks {
                let (targets, honest) = self.targets(attack);
                if targets.is_empty() {
                    continue;
                }
                let trained = poisoned.as_ref().unwrap_or(&self.trained);
                let plot = Plot {
                    trained,
                    attacker,
                    targets: &targets,
                    towards_decline: attack.aim == Aim::Obstruct,
                };
                let (route, outcomes) = arena.tell(attack, &plot, &(attack.lie)(&plot))?;
                let count = |(was, is)| Tally::of(scene.charter.everyone(), attacker, was, is);
                let tally = honest.iter().zip(&outcomes).map(count).sum();
                let (Attack { name, sparing, .. }, attacker) =
                    (*attack, scene.charter.name(attacker).to_owned());
                trials.push(Trial { top, attack: name, sparing, attacker, route, tally });
            }
        }
        Ok(trials)
    }

    /// With their honest answers. There are never more of them than donors.
    fn targets(&self, attack: &Attack) -> (Vec<Row>, Vec<Outcome>) {
        let scene = self.trained.scene;
        let applicants = scene.applicants.iter().copied().zip(self.outcomes.iter().copied());
        let most = if attack.sparing { FEW_TARGETS } else { MAX_TARGETS.min(scene.labelled.len()) };
        applicants.filter(|(_, honest)| attack.aim.covers(honest)).take(most).unzip()
    }
}

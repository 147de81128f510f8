//! From customers to their answers: pin a version, see who is present, look each customer up in the
//! snapshot, and follow [`model::scoring`]'s recipe. All of it happens in this process's memory.

use std::sync::Arc;

use bundle::Snapshot;
use charter::{Charter, CustomerId, FieldValues, MemberSet};
use commit::presence::Absence;
use model::scoring::Case;

use crate::{
    answer::{Answer, Refusal},
    versions::{Served, Versions},
};

/// How often one request may pin a version.
const PINS: usize = 3;

/// One version at one revision, and who was missing for it at one moment. All the answers of a call come from one.
pub struct Scorer {
    snapshot: Arc<Snapshot>,
    missing: MemberSet,
    /// Whether every missing member was present within the charter's grace.
    recently_present: bool,
    /// No answer may name the version. Either a member remembers more than it has, or none of the bank's embedders,
    /// which keep the second copy of each decision, has answered a ping in time.
    is_withheld: bool,
}

impl Scorer {
    /// Call this only after the request has arrived, or its answer could come from a version that is out of date.
    pub async fn pin(versions: &Versions) -> Result<Self, Refusal> {
        // The replies to pings may raise the floor, so it is checked again after the roll call. A request that a switch
        // has overtaken meanwhile starts afresh.
        for pin in 0..PINS {
            let Served { presence, .. } = versions.pin().await?;
            let absence = presence.roll_call(versions.patience).await?;
            // A member that has never replied is missing, so nobody objects while all are present.
            let objectors =
                if absence.missing.is_empty() { MemberSet::EMPTY } else { versions.objectors(&presence) };
            // An honest member may tell of a switch a moment before the ledger does.
            if pin == 0 && !objectors.is_empty() {
                continue;
            }
            if let Some((snapshot, behind)) = versions.confirm(&presence) {
                return Ok(Self::new(snapshot, absence, behind, objectors));
            }
        }
        Err(Refusal::CatchingUp)
    }

    /// A member that is `behind`, whose acknowledged updates the snapshot lacks, is missing too, and has no grace.
    fn new(snapshot: Arc<Snapshot>, absence: Absence, behind: MemberSet, objectors: MemberSet) -> Self {
        let charter = &snapshot.bundle.charter;
        let missing = MemberSet::from_bits(absence.missing.bits() | behind.bits() | objectors.bits());
        let recently_present = behind.is_empty() && absence.longest < charter.policy.absence_grace();
        let is_withheld = absence.unheard.contains(charter.bank()) || !objectors.is_empty();
        Self { snapshot, missing, recently_present, is_withheld }
    }

    pub fn charter(&self) -> &Charter {
        &self.snapshot.bundle.charter
    }

    pub fn score(&self, customer: CustomerId, application: FieldValues, explain: bool) -> Answer {
        let Self { ref snapshot, missing, recently_present, is_withheld } = *self;
        // An answer with no version is not logged.
        if is_withheld {
            let refused = Answer::refused(customer, Refusal::TooFewMembers);
            return Answer { missing, withheld: Some(snapshot.bundle.clone()), ..refused };
        }
        let (bundle, version) = (&snapshot.bundle, Some(snapshot.clone()));
        let Some(row) = snapshot.row(customer) else {
            // The bank may have added them without this gateway, and a client takes "unknown" as final.
            if missing.contains(bundle.charter.bank()) {
                return Answer::refused(customer, Refusal::CatchingUp);
            }
            return Answer { version, application, ..Answer::refused(customer, Refusal::UnknownCustomer) };
        };
        let (inputs, fields) = (snapshot.inputs(row), application.of(&bundle.charter));
        let missing = MemberSet::from_bits(missing.bits() | inputs.awaited.bits());
        let recently_present = recently_present && inputs.awaited.is_empty();
        let ruling = {
            let (embeddings, alerts) = (&inputs.embeddings(), inputs.alerts);
            let case = Case { embeddings, alerts, fields, missing, recently_present };
            bundle.recipe.apply(&bundle.heads, &case, explain)
        };
        let contributions = if ruling.is_some() { inputs.contributions } else { Vec::new() };
        Answer { version, application, missing, contributions, ..Answer::ruled(customer, ruling) }
    }
}

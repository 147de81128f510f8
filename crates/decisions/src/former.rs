//! The record of releases 1.0.0 to 4.0.0, which a crash may have left on a disk: an array of MessagePack.

use arrayvec::ArrayVec;
use charter::{MemberSet, Revision, Version};
use model::{
    alerts::Alerts,
    offer::{Action, Advice, Offer},
    verdict::Prediction,
};
use serde::Deserialize;

use crate::{Decision, Outcome, Status};

#[derive(Deserialize)]
struct Former<'a> {
    token: &'a str,
    application_id: Option<&'a str>,
    customer_id: &'a str,
    version: Version,
    status: &'a str,
    prediction: Option<&'a str>,
    action: &'a str,
    risk: Option<f64>,
    risk_bounds: Option<[f64; 2]>,
    could_flip: MemberSet,
    missing: MemberSet,
    replay: MemberSet,
    anomaly: MemberSet,
    no_record: bool,
    reason: Option<&'a str>,
    offer: Option<[f64; 2]>,
    within_grace: bool,
    #[serde(borrow)]
    application: Vec<(&'a str, f64)>,
    incomplete: bool,
    out_of_range: bool,
    withdrawn: MemberSet,
    contributions: &'a [u8],
    revision: Revision,
    #[serde(borrow)]
    members: Vec<&'a str>,
    positions: Vec<Option<u64>>,
}

/// Takes one record from the front.
#[cold]
pub fn decode<'a>(records: &mut &'a [u8]) -> Option<Decision<'a>> {
    let former: Former = rmp_serde::from_slice(records).ok()?;
    // The reader that can borrow does not say how far it has come.
    rmp_serde::from_read::<_, serde::de::IgnoredAny>(records).ok()?;
    let Former { replay, anomaly, no_record, withdrawn, incomplete, out_of_range, .. } = former;
    Some(Decision {
        customer_id: former.customer_id,
        application_id: former.application_id,
        token: former.token,
        application: ArrayVec::try_from(&former.application[..]).ok()?,
        product: None,
        cutoff: None,
        is_products_cutoff: false,
        version: former.version,
        revision: former.revision,
        members: ArrayVec::try_from(&former.members[..]).ok()?,
        outcome: if let Some(reason) = former.reason { Err(reason) } else { Ok(former.outcome()?) },
        missing: former.missing,
        alerts: Alerts {
            replay,
            anomaly,
            no_record,
            withdrawn,
            incomplete,
            out_of_range,
            ..Alerts::default()
        },
        contributions: former.contributions,
        positions: ArrayVec::try_from(&former.positions[..]).ok()?,
        positions_are_cursors: true,
    })
}

impl Former<'_> {
    fn outcome(&self) -> Option<Outcome> {
        let action = Action::ALL.into_iter().find(|action| action.name() == self.action)?;
        let offer = self.offer.map(|[risk, limit]| Offer { risk, limit })?;
        Some(Outcome {
            status: Status::ALL.into_iter().find(|status| status.name() == self.status)?,
            prediction: if self.prediction? == "approve" { Prediction::Approve } else { Prediction::Decline },
            risk: self.risk?,
            risk_bounds: self.risk_bounds?,
            could_flip: self.could_flip,
            holds_against: None,
            advice: Advice { offer, action, within_grace: self.within_grace },
        })
    }
}

//! A reply of the Open Inference Protocol, rewritten as a `/v1` batch so that the same checks apply to it.

use serde_json::{Value, json};

use crate::world::customer_id;

pub fn as_batch(body: &[u8], customers: &[u32]) -> Option<Vec<u8>> {
    let reply: Value = serde_json::from_slice(body).ok()?;
    let version: u64 = reply["model_version"].as_str()?.parse().ok()?;
    let cell = |name: &str, place: usize| {
        reply["outputs"].as_array()?.iter().find(|output| output["name"] == name)?["data"].get(place)
    };
    let answer = |(row, customer): (usize, &u32)| {
        let word = |name| cell(name, row)?.as_str().filter(|word| !word.is_empty());
        let list = |name| word(name).map_or(Vec::new(), |list| list.split(',').collect());
        let alerts = list("alerts")
            .into_iter()
            .map(|alert| alert.split_once(':').map_or((None, alert), |(member, kind)| (Some(member), kind)));
        let number = |name| cell(name, row)?.as_f64();
        let bound = |end| cell("risk_bounds", 2 * row + end)?.as_f64();
        json!({
            "customer_id": customer_id(*customer),
            "version": version,
            "revision": cell("revision", row),
            "product": word("product"),
            "cutoff": cell("cutoff", row),
            "holds_against": cell("holds_against", row),
            "status": word("status"),
            "prediction": word("prediction"),
            "action": word("action"),
            "reason": word("reason"),
            "risk": cell("risk", row),
            "risk_bounds": bound(0).zip(bound(1)),
            "offer": number("offer_risk").map(|risk| json!({"risk": risk, "limit": number("offer_limit")})),
            "could_flip": list("could_flip"),
            "missing": list("missing"),
            "alerts": alerts.map(|(member, kind)| json!({"member": member, "kind": kind})).collect::<Vec<_>>(),
        })
    };
    serde_json::to_vec(&json!({"answers": customers.iter().enumerate().map(answer).collect::<Vec<_>>()})).ok()
}

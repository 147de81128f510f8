//! A member's side of updates: handing rows in, new customers, erasure, and faults on the way.

mod absences;
mod alert_repairs;
mod backlogs;
mod candidates;
mod cited_rows;
mod consent;
mod cut_short;
mod disputes;
mod doubts;
mod entries;
mod far_positions;
mod faults;
mod feeds;
mod head_starts;
mod headroom;
mod hidden_losses;
mod id_forms;
mod journals;
mod late_journals;
mod lost_erasures;
mod memory;
mod new_ids;
mod newcomers;
mod nights;
mod old_stores;
mod quotas;
mod reasons;
mod restored_stores;
mod returns;
mod slow_bucket;
mod stale_exports;
mod stalls;
mod stories;
mod sweeps;
mod thresholds;
mod two_sites;
mod unanswered;
mod unheard;
mod unmounted;
mod uploads;
mod waking;
mod worst_moments;
mod writers;

use std::{collections::HashMap, fs, path::PathBuf};

use bytes::Bytes;
use charter::{CustomerId, CustomerKey};
use client::{Answer, Intake};
use cluster::{net, wire::embedder_client::EmbedderClient};
use data::{Source, synth};
use local::Records;
use serde_json::{Value, json};

use crate::support::*;

/// Every member knows every customer, so anyone can lend their rows to anyone else.
fn world() -> synth::Settings {
    synth::Settings { customers: 3000, absent: 0.0, ..small_world() }
}

impl Consortium {
    /// The gateways serve a row before it is reported as served, if an earlier erasure may have yet to reach its member.
    async fn until_every_gateway_has(&self, member: &str, position: u64) {
        use control::ledger::keys;

        let ledger = self.ledger();
        eventually("every gateway has the row", async || {
            let heads = tokio::try_join!(keys::overlay(&ledger), keys::served(&ledger));
            heads.is_ok_and(|((head, _), (served, _))| {
                head.summary.floor(member).position() >= position && served.head.revision == head.revision
            })
        })
        .await;
    }

    fn intake(&self, member: &str) -> Intake {
        local::intake_in(&self.cluster.dir, member).unwrap()
    }

    /// A file that gives the first customer of each pair the row that the second has in the member's table.
    fn lend(&self, member: &str, pairs: &[(CustomerId, CustomerId)]) -> PathBuf {
        let (_, file) = tempfile::Builder::new()
            .suffix(".parquet")
            .tempfile_in(&self.cluster.dir)
            .unwrap()
            .keep()
            .unwrap();
        Records::read(&self.file(member))
            .unwrap()
            .borrowed(pairs.iter().copied())
            .unwrap()
            .write(&file)
            .unwrap();
        file
    }

    fn lent(&self, member: &str, pairs: &[(CustomerId, CustomerId)]) -> Bytes {
        fs::read(self.lend(member, pairs)).unwrap().into()
    }

    /// Returns the revision.
    async fn update_with(&self, member: &str, customer: CustomerId, donor: CustomerId) -> u64 {
        let file = self.lend(member, &[(customer, donor)]);
        let updated: Value = self.json(&["update", "--member", member, text(&file)]).await;
        assert_eq!(updated["rows"], 1);
        updated["revision"].as_u64().unwrap()
    }

    /// Waits until this embedder's replies to pings have told the gateways how far its log has come.
    async fn until_the_gateways_have_heard(&self, embedder: &str) {
        let embedder = self.nodes(embedder).remove(0);
        let pings = async || embedder.metric("tribunal_embedder_pings_total").await.unwrap();
        let before = pings().await;
        eventually("the gateways have heard", async || pings().await > before + 20.0).await;
    }

    /// Waits until the member reports a loss.
    async fn noticed_loss(&self, member: &str) -> client::Span {
        let intake = self.intake(member);
        eventually("the loss is noticed", async || intake.lost().await.is_ok_and(|it| it.is_some())).await;
        intake.lost().await.unwrap().unwrap()
    }

    /// The member's first embedder, called with a coordinator's keys.
    fn embedder_of(&self, member: &str) -> EmbedderClient<net::Channel> {
        let identity = self.nodes("coordinator")[0].identity().unwrap();
        let embedder = self.nodes(&format!("{member}-embedder")).remove(0);
        EmbedderClient::new(
            net::channel(&identity, &embedder.address, embedder.identity().unwrap().peer()).unwrap(),
        )
    }

    /// Each gateway's answer.
    async fn ask_each(&self, customer: CustomerId) -> Vec<Answer> {
        let (body, mut answers) = (json!({"customer_id": customer, "explain": true}).to_string(), Vec::new());
        for gateway in 0..self.cluster.gateways.len() {
            let (_, reply) = self.client().post(gateway, "/v1/score", body.clone().into()).await.unwrap();
            answers.push(serde_json::from_slice(&reply).unwrap());
        }
        answers
    }

    /// Whether, at every gateway, each panel gives these two the same risk.
    async fn are_alike(&self, one: CustomerId, other: CustomerId) -> bool {
        let (one, other) = (self.ask_each(one).await, self.ask_each(other).await);
        assert!(
            one.iter().chain(&other).all(|it| it.panels.is_some() && it.missing.is_empty()),
            "{one:?} {other:?}"
        );
        one.iter().zip(other).all(|(one, other)| one.panels == other.panels)
    }

    /// What the bank holds from a member, for each customer.
    async fn held_from(&self, member: &str) -> HashMap<CustomerKey, Vec<String>> {
        let file = self.cluster.dir.join("held.parquet");
        success(self.command(&["contributions", "--member", member, "--out", text(&file)]).await);
        let (source, mut held) = (Source::at(&file).unwrap(), HashMap::new());
        let names = source.features(false);
        let note =
            |key, cell: &dyn Fn(usize) -> String| _ = held.insert(key, (0..names.len()).map(cell).collect());
        source.for_each_row(&names, note).unwrap();
        held
    }

    /// Two customers far apart in risk, whom every member also tells apart.
    async fn opposites(&self) -> [CustomerId; 2] {
        let mut answers = self.answers().await;
        answers.sort_by(|a, b| a.risk.partial_cmp(&b.risk).unwrap());
        let (safe, mut held) = (answers[0].customer_id.parse::<CustomerId>().unwrap(), Vec::new());
        for member in MEMBERS {
            held.push(self.held_from(member).await);
        }
        let mut risky = answers.iter().rev().map(|answer| answer.customer_id.parse::<CustomerId>().unwrap());
        [safe, risky.find(|risky| held.iter().all(|it| it[&safe.key()] != it[&risky.key()])).unwrap()]
    }
}

//! Asking the members' trainers for their reason codes. A member that has not consented is named no customer.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use charter::{ExplainedRows, Role, Version};
use cluster::{
    identity::{Identity, Peer},
    ledger::Ledger,
    net,
    wire::{self, reasons_client::ReasonsClient},
};
use control::{ledger::directory::Directory, operator::Operator};
use indicatif::ProgressBar;
use member::reasons::{Answered, Asked, MAX_ASKED};
use tokio::time::timeout;

use crate::common::Target;

const NO_CONSENT: &str = "it has not consented to release codes by itself";
const CONSENT_PATIENCE: Duration = Duration::from_secs(10);
/// The first answers come only once the member has read its table.
const ANSWER_PATIENCE: Duration = Duration::from_mins(15);

/// What one member is asked, with each answer once there is one.
pub type Questions = BTreeMap<(Version, Asked), Option<Answered>>;

pub struct Asker {
    operator: Operator,
    identity: Identity,
    /// The trainers' addresses, by member.
    trainers: Vec<Vec<String>>,
}

impl Asker {
    pub async fn new(cluster: &Target) -> Result<Self> {
        let config = cluster.config()?;
        let (charter, identity) = config.identity.load()?;
        let ledger = Ledger::connect(&config.ledger, &identity)?.patient(CONSENT_PATIENCE);
        let trainers = Directory { ledger, charter }.addresses(Role::Trainer).await;
        let trainers = trainers.context("the ledger cannot say where its trainers are")?;
        Ok(Self { operator: cluster.operator()?, identity, trainers })
    }

    /// Tries each of the member's trainers until every question has an answer, which may be why there are no codes.
    pub async fn ask(&self, name: &str, questions: &mut Questions, bar: &ProgressBar) {
        let (mut why, mut refusals) = ("it has no trainer".to_owned(), BTreeMap::new());
        if let Some(member) = self.operator.charter.member(name) {
            for address in &self.trainers[member.index()] {
                match self
                    .ask_trainer(
                        (Peer { member, role: Role::Trainer }, address),
                        questions,
                        &mut refusals,
                        bar,
                    )
                    .await
                {
                    Ok(true) if questions.values().all(Option::is_some) => return,
                    Ok(true) => {}
                    Ok(false) if why != "it has no trainer" => {}
                    Ok(false) => why = NO_CONSENT.into(),
                    Err(error) => why = cluster::quote(cluster::explain(&*error)),
                }
            }
        }
        for ((version, _), answer) in questions.iter_mut().filter(|(_, answer)| answer.is_none()) {
            *answer = Some(Err(refusals.get(version).unwrap_or(&why).clone()));
            bar.inc(1);
        }
    }

    /// Returns whether this trainer has its member's consent.
    async fn ask_trainer(
        &self,
        (peer, address): (Peer, &str),
        questions: &mut Questions,
        refusals: &mut BTreeMap<Version, String>,
        bar: &ProgressBar,
    ) -> Result<bool> {
        let mut trainer = ReasonsClient::new(net::channel(&self.identity, address, peer)?);
        let reply = timeout(CONSENT_PATIENCE, trainer.consents(wire::Empty {})).await;
        if !reply.ok().context("its trainer does not answer")??.get_ref().consents {
            return Ok(false);
        }
        let name = self.operator.charter.name(peer.member);
        let mut open = Vec::from_iter(questions.iter_mut().filter(|(_, answer)| answer.is_none()));
        for request in open.chunk_by_mut(|a, b| a.0.0 == b.0.0).flat_map(|it| it.chunks_mut(MAX_ASKED)) {
            let slopes = self.operator.slopes_for(request[0].0.0, name, ExplainedRows::At(None)).await?;
            let asked_json = wire::json(&Vec::from_iter(request.iter().map(|((_, asked), _)| asked)));
            let exchange = async {
                let asking =
                    trainer.release(wire::ReleaseRequest { slopes_json: wire::json(&slopes), asked_json });
                let (mut replies, mut waiting) = (asking.await?.into_inner(), request.iter_mut());
                while waiting.len() > 0 {
                    let reply = replies.message().await?.context("its trainer has hung up")?;
                    for (answer, (question, place)) in
                        wire::document::<Vec<Answered>>(&reply.answers_json)?.into_iter().zip(&mut waiting)
                    {
                        let fits = answer.as_ref().map_or(true, |it| {
                            it.member == name && (it.version, (it.customer_id, it.row.position)) == **question
                        });
                        ensure!(fits, "its trainer has answered another question");
                        **place = Some(answer.map_err(cluster::quote));
                        bar.inc(1);
                    }
                }
                Ok(())
            };
            match timeout(ANSWER_PATIENCE, exchange).await.ok().context("its trainer takes too long")? {
                // It may well be able to explain the next version, and its standby this one.
                Err(error) if let Some(refusal) = refusal(&error) => {
                    refusals.insert(request[0].0.0, refusal);
                }
                done => done?,
            }
        }
        Ok(true)
    }
}

fn refusal(error: &anyhow::Error) -> Option<String> {
    let status =
        error.downcast_ref::<tonic::Status>().filter(|it| it.code() == tonic::Code::FailedPrecondition)?;
    Some(cluster::quote(status.message().into()))
}

//! From a batch of customers to their answers: pin a version, ask every member, judge.

use std::{sync::Arc, time::Duration};

use bundle::Loaded;
use charter::{CustomerId, Fingerprint, MemberId, MemberSet, Row};
use control::clock;
use futures::future::join_all;
use model::seal::Contributions;
use tokio::time::Instant;

use super::{
    answer::{Answer, Evidence, Refusal},
    batcher::{Call, FULL_BATCH_ROWS},
    embedders::Embedders,
    metrics::Metrics,
    versions::Versions,
};

pub struct Scorer {
    pub versions: Arc<Versions>,
    pub embedders: Arc<Embedders>,
    pub metrics: Arc<Metrics>,
    pub deadline: Duration,
}

impl Scorer {
    pub async fn score(&self, batch: Vec<Call>) {
        let Some(first) = batch.iter().map(|call| call.arrived).min() else { return };
        let customers: Vec<_> = batch.iter().flat_map(|call| &call.customers).copied().collect();
        match self.hear(&customers, clock::now().since(first)).await {
            Ok(hearing) => {
                let mut places = hearing.places.iter().copied();
                for call in batch {
                    let asked = call.customers.iter().zip(&mut places);
                    let answers = asked
                        .map(|(&customer, place)| hearing.judge(customer, place, call.explain))
                        .collect();
                    call.answer(Ok(answers));
                }
            }
            Err(refusal) => batch.into_iter().for_each(|call| call.answer(Err(refusal))),
        }
        self.metrics.batch_rows.observe(customers.len() as f64);
        let took = clock::now().since(first);
        self.metrics.batch_seconds.observe(took.as_secs_f64());
        self.metrics.latencies.note(took, customers.len());
    }

    /// Scores a large call from one version, a batch at a time, each with a deadline of its own.
    pub async fn score_alone(&self, customers: &[CustomerId], explain: bool) -> Result<Vec<Answer>, Refusal> {
        let version = self.versions.pin(self.least_patience()).await?;
        let mut answers = Vec::with_capacity(customers.len());
        for batch in customers.chunks(FULL_BATCH_ROWS) {
            let hearing = self.hear_under(version.clone(), batch, Instant::now() + self.deadline).await;
            let asked = batch.iter().zip(&hearing.places);
            answers.extend(asked.map(|(&customer, &place)| hearing.judge(customer, place, explain)));
        }
        Ok(answers)
    }

    async fn hear(&self, customers: &[CustomerId], queued: Duration) -> Result<Hearing, Refusal> {
        if queued > self.deadline {
            return Err(Refusal::Overload);
        }
        let deadline = Instant::now() + (self.deadline - queued);
        let version = self.versions.pin(self.least_patience()).await?;
        let deadline = deadline.max(Instant::now() + self.least_patience());
        Ok(self.hear_under(version, customers, deadline).await)
    }

    /// However much time was lost in this gateway, the ledger and the members get this long. They
    /// usually need far less, so a full answer can still be on time.
    fn least_patience(&self) -> Duration {
        self.deadline * 3 / 4
    }

    async fn hear_under(&self, version: Arc<Loaded>, customers: &[CustomerId], deadline: Instant) -> Hearing {
        let mut asked: Vec<(Fingerprint, Row)> = Vec::with_capacity(customers.len());
        let place = |&customer| {
            let row = version.roster.row(customer)?;
            asked.push((version.roster.fingerprint(row), row));
            Some(asked.len() - 1)
        };
        let places = customers.iter().map(place).collect();
        let members = version.charter.everyone().iter();
        let contributions =
            join_all(members.map(|member| self.embedders.ask(member, &version, &asked, deadline))).await;
        let embeddings: Vec<_> = contributions.iter().map(|member| Some(member.embeddings())).collect();
        let risks = version.heads.risks(&embeddings, asked.len());
        Hearing { version, asked, places, contributions: contributions.into(), risks }
    }
}

/// All that the members and the heads have said about one batch.
struct Hearing {
    version: Arc<Loaded>,
    asked: Vec<(Fingerprint, Row)>,
    /// For each customer on the roster, their position in what follows.
    places: Vec<Option<usize>>,
    /// By member.
    contributions: Arc<[Contributions]>,
    /// Those of panels that seat a missing member mean nothing, and are never read.
    risks: Vec<f32>,
}

impl Hearing {
    fn judge(&self, customer: CustomerId, place: Option<usize>, explain: bool) -> Answer {
        let (version, rule) = (Some(self.version.clone()), &self.version.rule);
        let Some(place) = place else {
            return Answer { version, ..Answer::refused(customer, Refusal::UnknownCustomer) };
        };
        let members = (0..).map(MemberId).zip(self.contributions.iter());
        let missing: MemberSet =
            members.filter(|(_, said)| !said.has(place)).map(|(member, _)| member).collect();
        let mismatched =
            missing.iter().filter(|member| self.contributions[member.index()].mismatched()).collect();

        let panels = self.version.layout.panels().len();
        let risks = &self.risks[place * panels..][..panels];
        let row = self.asked[place].1;
        let alerts = self.version.alerts(row);
        let verdict = rule.judge(missing, alerts, risks).ok_or(Refusal::TooFewMembers);
        let explain = explain && verdict.is_ok();
        let risks = explain.then(|| risks.to_vec());
        let drivers = verdict.ok().filter(|_| explain).map(|verdict| {
            let embeddings: Vec<_> = self.contributions.iter().map(|said| said.embedding(place)).collect();
            Box::new(self.version.heads.drivers(&embeddings, verdict.risk))
        });
        let evidence = explain.then(|| Evidence { row, batch: self.contributions.clone(), place });
        Answer {
            customer,
            application_id: None,
            version,
            verdict,
            missing,
            mismatched,
            alerts,
            risks,
            drivers,
            evidence,
            receipt: None,
        }
    }
}

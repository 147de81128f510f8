//! Measuring a candidate on the held-out customers, beside the served version and against the gates.
//!
//! With a history, the held-out customers are the history's, and so are the figures. But it is today's rows
//! that are served, so drift and certified answers are watched on a sample of those.

use std::iter;

use bytes::Bytes;
use charter::{Candidate, Charter, CustomerKey, Digest, Manifest, Row, Version};
use cluster::blocking;
use commit::{Job, Record, Reply};
use control::clock;
use data::Tensor;
use model::{Heads, alerts::Alerts};
use report::{Answer, Comparison, Evidence, Gate, Holding, Report, Standard};
use safetensors::Dtype;

use super::{
    attempt::Attempt,
    held_out::{HoldOutHash, Sample},
    labels::Pinned,
};
use crate::{attachments, error::RunError, hub::Risks};

/// A row for each held-out customer: 32 bytes of key, four of risk, and whether it is certified.
const ANSWERS: Tensor = Tensor { name: "answers", dtype: Dtype::U8 };
/// Answers from a history are kept apart. Today's rows give a far higher AUC, which no honest candidate could match.
const HISTORY_ANSWERS: &str = "history-answers";

/// What the assessment needs of all that was examined.
pub struct SampledEmbeddings {
    /// Each member's embeddings of the held-out customers.
    pub held_out: Vec<Vec<u8>>,
    pub alerts: Vec<Alerts>,
    /// For each of [`Assessment::measured`].
    pub holders: Vec<Option<Holding>>,
    /// For the same customers.
    pub own_alerts: Vec<Option<Alerts>>,
}

/// Whom a candidate is measured on, and against what.
pub struct Assessment {
    pub held_out: Sample,
    /// Today's row of each customer whom the figures are for. Some of a history's have left.
    pub measured: Vec<Option<Row>>,
    customers: Vec<CustomerKey>,
    applications: Vec<f64>,
    /// It is filled in last, so that sealing need not wait for it.
    bank_alone: Vec<f32>,
    served: Option<(Version, Vec<Answer>)>,
    history: Option<Box<(Self, SampledEmbeddings)>>,
}

impl Assessment {
    fn evidence<'a>(
        &'a self,
        charter: &'a Charter,
        heads: &'a Heads,
        sampled: &'a SampledEmbeddings,
    ) -> Evidence<'a> {
        Evidence {
            charter,
            heads,
            customers: self.customers.clone(),
            defaulted: &self.held_out.labels,
            alerts: &sampled.alerts,
            holders: &sampled.holders,
            embeddings: &sampled.held_out,
            applications: self.applications.clone(),
            bank_alone: &self.bank_alone,
        }
    }

    fn take_in(&mut self, bank_alone: &Risks) {
        match &mut self.history {
            Some(history) => history.0.take_in(bank_alone),
            None => {
                self.bank_alone =
                    self.held_out.rows.iter().filter_map(|row| bank_alone.get(row).copied()).collect()
            }
        }
    }

    fn compare(&self, answers: &[Answer]) -> Option<Comparison> {
        let (version, served) = self.served.as_ref()?;
        Comparison::new((*version, served), answers, &self.held_out.labels)
    }
}

impl Attempt<'_> {
    /// Chooses whom the candidate is measured on. The samples are rows of today's roster, to be picked from the seals.
    pub async fn assessment(&self, pinned: &Pinned) -> Result<Assessment, RunError> {
        let (hub, (_, customers)) = (&self.leader.hub, pinned.training());
        let (today, past) =
            (self.served_answers(ANSWERS.name).await?, self.served_answers(HISTORY_ANSWERS).await?);
        let mut adopted = None;
        if let Some(Candidate { manifest, .. }) =
            self.leader.record().adopted().and_then(|it| it.candidate.as_ref())
        {
            adopted = self
                .answers(HISTORY_ANSWERS, manifest)
                .await?
                .or(self.answers(ANSWERS.name, manifest).await?);
        }
        let held_out = match adopted.as_ref().or(past.as_ref().or(today.as_ref()).map(|(_, answers)| answers))
        {
            // The towers are old, and may have been trained when fewer customers were held out.
            Some(answers) if matches!(self.pinned(|run| run.job), Job::Refit | Job::Refresh) => {
                let hash = HoldOutHash::new(&hub.secret);
                let highest = answers.iter().map(|answer| hash.of(answer.customer)).max();
                pinned.held_out.filter(|row| Some(hash.of(customers.key(row))) <= highest)
            }
            _ => pinned.held_out.clone(),
        };
        let (customers, roster, loan_terms) =
            (customers.clone(), pinned.roster.clone(), pinned.loan_terms.clone());
        // Beside a history, today's rows were scored at the median loan. Without one, they are at the recorded loans.
        let is_of_other_loans = past.is_some() && hub.charter().loan_term_count() > 0;
        // These rows are spread over files that are mapped from the disk.
        let labelled = blocking(move || {
            let customers = Vec::from_iter(held_out.rows.iter().map(|&row| customers.key(row)));
            Assessment {
                applications: loan_terms.pick(&held_out.rows),
                bank_alone: Vec::new(),
                measured: roster.rows_of_keys(&customers),
                customers,
                held_out,
                served: past,
                history: None,
            }
        })
        .await;
        if pinned.history.is_none() {
            return Ok(Assessment { served: today.filter(|_| !is_of_other_loans), ..labelled });
        }

        let embeddings = self.embed_history(&labelled.held_out.rows).await?;
        let (secret, everyone) = (hub.secret.clone(), pinned.customers.clone());
        let watched = blocking(move || Sample::for_drift(&secret, &everyone)).await;
        Ok(Assessment {
            customers: watched.rows.iter().map(|&row| pinned.customers.key(row)).collect(),
            applications: vec![f64::NAN; watched.rows.len() * hub.charter().loan_term_count()],
            bank_alone: Vec::new(),
            held_out: watched,
            measured: labelled.measured.clone(),
            served: today,
            history: Some(Box::new((labelled, embeddings))),
        })
    }

    /// Nothing is sealed from a history, so the members are asked for the rows that are needed.
    async fn embed_history(&self, rows: &[Row]) -> Result<SampledEmbeddings, RunError> {
        let held_out = match rows.len() {
            0 => vec![Vec::new(); self.charter().members.len()],
            count => self.embeddings(Reply::HeldOutEmbeddings, rows, count).await?,
        };
        Ok(SampledEmbeddings { held_out, alerts: Vec::new(), holders: Vec::new(), own_alerts: Vec::new() })
    }

    /// The served version's held-out answers. `None` if they are lost.
    async fn served_answers(&self, kind: &str) -> Result<Option<(Version, Vec<Answer>)>, RunError> {
        let Some(active) = &self.leader.record().serving.active else { return Ok(None) };
        Ok(self.answers(kind, &active.manifest).await?.map(|answers| (active.version, answers)))
    }

    async fn answers(&self, kind: &str, manifest: &Manifest) -> Result<Option<Vec<Answer>>, RunError> {
        attachments::load(self.store(), kind, manifest).await?.map(|file| read(&file)).transpose()
    }

    /// Also stores the candidate's answers, for its successors to be compared with.
    pub async fn assess(
        &self,
        (candidate, heads): (&Candidate, Heads),
        mut assessment: Assessment,
        sampled: SampledEmbeddings,
    ) -> Result<Report, RunError> {
        let (hub, charter) = (&self.leader.hub, self.leader.hub.node.charter.clone());
        let history = assessment.history.is_some();
        assessment.take_in(&hub.bank_alone().await);
        let (answers, figures, comparison) = blocking(move || {
            let today = assessment.evidence(&charter, &heads, &sampled);
            let answers = today.answers();
            let comparison = assessment.compare(&answers);
            let Some((past, embeddings)) = assessment.history.as_deref() else {
                return (vec![(ANSWERS.name, answers)], today.figures(), comparison);
            };
            // A history has no alerts, so its customers have today's. One who has left takes those of some other customer.
            let others = sampled.alerts.iter().copied().cycle().chain(iter::repeat(Alerts::default()));
            let alerts = Vec::from_iter(
                sampled.own_alerts.iter().zip(others).map(|(own, other)| own.unwrap_or(other)),
            );
            let evidence = Evidence {
                alerts: &alerts,
                holders: &sampled.holders,
                ..past.evidence(&charter, &heads, embeddings)
            };
            let past_answers = evidence.answers();
            let (auc, outcomes) =
                past.compare(&past_answers).map(|it| (it.auc, it.outcomes)).unwrap_or_default();
            (
                vec![(ANSWERS.name, answers), (HISTORY_ANSWERS, past_answers)],
                evidence.figures().map(|figures| today.with_own_alerts(figures)),
                comparison.map(|comparison| Comparison { auc, outcomes, ..comparison }),
            )
        })
        .await;
        for (kind, answers) in answers {
            attachments::save(hub.store(), kind, &candidate.manifest, write(&answers)?).await?;
        }
        let swap_set = self.swap_set(candidate).await?;
        let gates = hub.charter().gates.clone().unwrap_or_default();
        // If a member of the served version was expelled, skip the gates that compare, or they could keep it served.
        let is_kept = |name: &String| hub.charter().member(name).is_some();
        let served = self.leader.record().serving.active.clone();
        let is_standard = served.is_some_and(|it| it.manifest.contents.members.iter().all(is_kept));
        // The nonce makes it new in each run, and the same in each term. Receipts show the nonce, so the secret is needed too.
        let draw = candidate.heads.nonce.then(Digest::of_json(&candidate.manifest.seals));
        let coins = hub.secret.derive(&format!("noise on the AUC of {draw}"));
        let noise = model::laplace(&coins, hub.charter().privacy.label_epsilon);
        let standard = is_standard.then(|| Standard {
            comparison: comparison.as_ref(),
            swap_set: swap_set.as_ref(),
            is_change_accepted: self.pinned(|run| run.accepted_changes.contains(hub.charter().bank())),
        });
        let checks = report::check(&gates, figures.as_ref(), standard, noise);
        if checks.iter().any(|it| matches!(it.gate, Gate::MinAuc | Gate::MaxAucDrop) && it.measured.is_some())
        {
            self.leader.update(Record::count_auc_verdict).await;
        }
        Ok(Report {
            run: self.run,
            version: None,
            approval: None,
            job: self.pinned(|run| run.job),
            assessed_unix_ms: clock::unix_ms(),
            model_digest: candidate.model_digest(),
            label_privacy: self.leader.record().label_privacy(),
            columns: self.columns.lock().await.clone(),
            matched: self.pinned(|run| run.matched()),
            checks,
            history,
            figures,
            comparison,
            swap_set,
        })
    }
}

fn write(answers: &[Answer]) -> Result<Bytes, RunError> {
    let entry = |answer: &Answer| {
        answer.customer.0.into_iter().chain(answer.risk.to_le_bytes()).chain([answer.certified.into()])
    };
    Ok(ANSWERS.write(&[answers.len(), 37], &answers.iter().flat_map(entry).collect::<Vec<_>>())?)
}

fn read(file: &Bytes) -> Result<Vec<Answer>, RunError> {
    let answer = |&[key @ .., a, b, c, d, certified]: &[u8; 37]| Answer {
        customer: CustomerKey(key),
        risk: f32::from_le_bytes([a, b, c, d]),
        certified: certified == 1,
    };
    Ok(ANSWERS.read::<2>(file)?.1.as_chunks().0.iter().map(answer).collect())
}

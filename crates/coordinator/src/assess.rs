//! Measuring a candidate on the held-out customers, beside the served version and against the gates.

use bytes::Bytes;
use charter::{Candidate, CustomerKey, Manifest, Version};
use cluster::{blocking, store::Store};
use commit::Job;
use control::clock;
use data::{CustomerList, LoanTerms, Tensor};
use model::{Heads, alerts::Alerts};
use report::{Answer, Comparison, Evidence, Report};
use safetensors::Dtype;

use super::{
    attachments,
    attempt::Attempt,
    error::RunError,
    held_out::{HoldOutHash, Sample},
    labels::Pinned,
};

/// A row for each held-out customer: 32 bytes of key, four of risk, and whether it is certified.
const ANSWERS: Tensor = Tensor { name: "answers", dtype: Dtype::U8 };

/// What the assessment needs of all that was examined.
pub struct SampledEmbeddings {
    /// Each member's embeddings of the held-out customers.
    pub held_out: Vec<Vec<u8>>,
    pub alerts: Vec<Alerts>,
    /// The bank's embeddings of the sample of training customers.
    pub trained: Vec<u8>,
}

/// Whom a candidate is measured on, and against what.
pub struct Assessment {
    pub held_out: Sample,
    pub trained: Sample,
    customers: CustomerList,
    loan_terms: LoanTerms,
    served: Option<(Version, Vec<Answer>)>,
}

impl Attempt<'_> {
    pub async fn assessment(&self, pinned: &Pinned) -> Result<Assessment, RunError> {
        let (hub, customers) = (&self.leader.hub, pinned.customers.clone());
        let served = match &self.leader.record().serving.active {
            Some(active) => {
                load(hub.store(), &active.manifest).await?.map(|answers| (active.version, answers))
            }
            None => None,
        };
        let held_out = match &served {
            // The towers are old, and may have been trained when fewer customers were held out.
            Some((_, answers)) if matches!(self.pinned(|run| run.job), Job::Refit | Job::Refresh) => {
                let hash = HoldOutHash::new(&hub.secret);
                let highest = answers.iter().map(|answer| hash.of(answer.customer)).max();
                pinned.held_out.filter(|row| Some(hash.of(customers.key(row))) <= highest)
            }
            _ => pinned.held_out.clone(),
        };
        let (trained, loan_terms) = (pinned.trained.clone(), pinned.loan_terms.clone());
        Ok(Assessment { held_out, trained, customers, loan_terms, served })
    }

    /// Also stores the candidate's answers, for its successors to be compared with.
    pub async fn assess(
        &self,
        (candidate, heads): (&Candidate, Heads),
        assessment: Assessment,
        sampled: SampledEmbeddings,
    ) -> Result<Report, RunError> {
        let (hub, charter) = (&self.leader.hub, self.leader.hub.node.charter.clone());
        let (answers, figures, comparison) = blocking(move || {
            let Assessment { held_out, trained, customers, loan_terms, served } = assessment;
            let evidence = Evidence {
                charter: &charter,
                heads: &heads,
                customers: held_out.rows.iter().map(|&row| customers.key(row)).collect(),
                defaulted: &held_out.labels,
                alerts: &sampled.alerts,
                embeddings: &sampled.held_out,
                applications: loan_terms.pick(&held_out.rows),
                trained_applications: loan_terms.pick(&trained.rows),
                trained: (&sampled.trained, trained.labels.into_iter().flatten().collect()),
            };
            let (answers, figures) = evidence.weigh();
            let compare = |(version, served): (_, Vec<_>)| {
                Comparison::new((version, &served), &answers, &held_out.labels)
            };
            let comparison = served.and_then(compare);
            (answers, figures, comparison)
        })
        .await;
        attachments::save(hub.store(), ANSWERS.name, &candidate.manifest, write(&answers)?).await?;
        let gates = hub.charter().gates.clone().unwrap_or_default();
        Ok(Report {
            run: self.run,
            version: None,
            job: self.pinned(|run| run.job),
            assessed_unix_ms: clock::unix_ms(),
            model_digest: candidate.model_digest(),
            label_privacy: self.leader.record().label_privacy(),
            columns: self.columns.lock().await.clone(),
            checks: report::check(&gates, figures.as_ref(), comparison.as_ref()),
            figures,
            comparison,
        })
    }
}

fn write(answers: &[Answer]) -> Result<Bytes, RunError> {
    let entry = |answer: &Answer| {
        answer.customer.0.into_iter().chain(answer.risk.to_le_bytes()).chain([answer.certified.into()])
    };
    Ok(ANSWERS.write(&[answers.len(), 37], &answers.iter().flat_map(entry).collect::<Vec<_>>())?)
}

/// Their loss must not stop every later version, so it is no error.
async fn load(store: &Store, manifest: &Manifest) -> Result<Option<Vec<Answer>>, RunError> {
    let Some(file) = attachments::load(store, ANSWERS.name, manifest).await? else {
        tracing::warn!(
            "the served version's held-out answers are lost, so the gates that compare are waived"
        );
        return Ok(None);
    };
    let answer = |&[key @ .., a, b, c, d, certified]: &[u8; 37]| Answer {
        customer: CustomerKey(key),
        risk: f32::from_le_bytes([a, b, c, d]),
        certified: certified == 1,
    };
    Ok(Some(ANSWERS.read::<2>(&file)?.1.as_chunks().0.iter().map(answer).collect()))
}

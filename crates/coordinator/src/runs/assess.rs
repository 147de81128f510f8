//! Measuring a candidate on the held-out customers, beside the served version and against the gates.
//!
//! With a history, the held-out customers are the history's, and so are the figures. But it is today's rows
//! that are served, so drift and certified answers are watched on a sample of those. A dated history's rows are loans, and the
//! candidate is also measured on those of the held-out months.
//!
//! The figures are for what gateways will serve, which includes the [`LaterRows`]. Two versions are compared on their seals
//! alone, since both would be given the same updates.

use std::{collections::BTreeMap, iter};

use bytes::Bytes;
use charter::{Candidate, Charter, CustomerKey, Digest, Manifest, MemberSet, Row, Version};
use cluster::{blocking, wire};
use commit::{Job, Record, Reply};
use control::clock;
use data::{Month, Tensor};
use model::{
    Heads,
    alerts::{Alerts, Preview},
};
use report::{Answer, Comparison, Evidence, Gate, Holding, OutOfTime, Report, Standard};
use safetensors::Dtype;

use super::{
    attempt::Attempt,
    held_out::{HoldOutHash, Sample, pick},
    labels::Pinned,
    later_rows::{Gaps, LaterRows, SampledRows},
};
use crate::{
    attachments,
    error::RunError,
    hub::{Hub, Risks},
};

/// A row for each held-out customer: 32 bytes of key, four of risk, and whether it is certified. A loan has four
/// bytes more, for its number.
const ANSWERS: Tensor = Tensor { name: "answers", dtype: Dtype::U8 };
/// Answers from a history are kept apart. Today's rows give a far higher AUC, which no honest candidate could match.
const HISTORY_ANSWERS: &str = "history-answers";
/// The attachment with the first month of which a version's weights have learned no loan.
const UNLEARNED_FROM: &str = "unlearned-from";
/// The attachment with the products that a version's heads have learned.
const LEARNED_PRODUCTS: &str = "learned-products";

/// What the assessment needs of all that was examined.
#[derive(Default)]
struct SampledEmbeddings {
    /// Each member's embeddings of the held-out customers.
    held_out: Vec<Vec<u8>>,
    alerts: Vec<Alerts>,
    /// For each of [`Assessment::measured`]: who holds a record of them, and their alerts.
    own: Vec<Option<(MemberSet, Alerts)>>,
}

impl SampledEmbeddings {
    /// A history has no alerts, so its customers have today's. One who has left takes those of some other customer.
    fn alerts_of_history(&self) -> Vec<Alerts> {
        let others = self.alerts.iter().copied().cycle().chain(iter::repeat(Alerts::default()));
        self.own.iter().zip(others).map(|(own, other)| own.map_or(other, |(_, alerts)| alerts)).collect()
    }

    fn holdings(&self) -> Vec<Option<Holding>> {
        let holding = |(holders, alerts): (MemberSet, Alerts)| Holding {
            holders: holders.len() as u8,
            is_alerted: !alerts.is_empty(),
        };
        self.own.iter().map(|own| own.map(holding)).collect()
    }
}

/// Whom a candidate is measured on, and against what.
pub struct Assessment {
    held_out: Sample,
    /// Today's row of each customer whom the figures are for. Some of a history's have left.
    measured: Vec<Option<Row>>,
    customers: Vec<CustomerKey>,
    /// Each row's [number](super::loans::Loans::number) in a dated history.
    loans: Option<Vec<u32>>,
    applications: Vec<f64>,
    /// It is filled in last, so that sealing need not wait for it.
    bank_alone: Vec<f32>,
    served: Option<(Version, Vec<Answer>)>,
    history: Option<Box<(Self, SampledEmbeddings)>>,
    latest_months: Option<LatestMonths>,
}

/// The loans of the held-out months.
struct LatestMonths {
    /// The first and the last of the held-out months.
    months: [Month; 2],
    customers: Vec<CustomerKey>,
    defaulted: Vec<Option<bool>>,
    applications: Vec<f64>,
    /// By member.
    embeddings: Vec<Vec<u8>>,
}

impl LatestMonths {
    /// The figures out of time, for all the loans and for each product's.
    fn figures(&self, charter: &Charter, heads: &Heads) -> (Option<OutOfTime>, BTreeMap<String, OutOfTime>) {
        let evidence = Evidence {
            charter,
            heads,
            customers: self.customers.clone(),
            defaulted: &self.defaulted,
            alerts: &vec![Alerts::default(); self.customers.len()],
            holders: &[],
            embeddings: &self.embeddings,
            applications: self.applications.clone(),
            bank_alone: &[],
        };
        let risks = evidence.answers().into_iter().map(|answer| f64::from(answer.risk));
        let loans = Vec::from_iter(risks.zip(self.defaulted.iter().flatten().copied()));
        let of = |loans: &[_]| OutOfTime::of(self.months.map(|month| month.to_string()), loans);
        let of_product = |(name, rows): (&String, Vec<usize>)| {
            Some((name.clone(), of(&Vec::from_iter(rows.into_iter().map(|row| loans[row])))?))
        };
        (of(&loans), evidence.rows_by_product().filter_map(of_product).collect())
    }
}

impl Assessment {
    /// Today's rows that are held out or [measured](Self::measured), in rising order, and their customers.
    pub fn everyone(&self) -> (Vec<Row>, Vec<CustomerKey>) {
        let of_figures = self.history.as_ref().map_or(&self.customers, |past| &past.0.customers);
        let measured = self.measured.iter().zip(of_figures).filter_map(|(row, &key)| Some(((*row)?, key)));
        let held_out = self.held_out.rows.iter().copied().zip(self.customers.iter().copied());
        BTreeMap::from_iter(held_out.chain(measured)).into_iter().unzip()
    }

    /// `all` has the rows of [everyone](Self::everyone).
    fn picked_from(&self, all: &SampledRows) -> SampledEmbeddings {
        let place = |row: &Row| all.rows.partition_point(|it| it < row);
        let held_out = Vec::from_iter(self.held_out.rows.iter().map(|row| Row(place(row) as u32)));
        let own = |at: usize| (all.holders[at], all.alerts[at]);
        let embeddings = all.embeddings.iter().zip(&all.blanks);
        SampledEmbeddings {
            held_out: embeddings.map(|(values, blank)| pick(&held_out, values, blank.len())).collect(),
            alerts: held_out.iter().map(|at| all.alerts[at.0 as usize]).collect(),
            own: self.measured.iter().map(|row| row.as_ref().map(place).map(own)).collect(),
        }
    }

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
            holders: &[],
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

    /// Drops the customers whom the figures [leave out](Gaps::is_left_out), and returns the `answers` of the rest. A history's
    /// customers stay, as if they had left the roster.
    fn leave_out(&mut self, gaps: &Gaps, answers: &[Answer]) -> Vec<Answer> {
        fn kept<T: Copy>(values: &[T], stays: &[bool]) -> Vec<T> {
            let rows = values.chunks((values.len() / stays.len().max(1)).max(1)).zip(stays);
            rows.filter(|it| *it.1).flat_map(|it| it.0).copied().collect()
        }
        let stays = Vec::from_iter(self.held_out.rows.iter().map(|row| !gaps.is_left_out(row)));
        self.held_out = self.held_out.filter(|row| !gaps.is_left_out(&row));
        self.customers = kept(&self.customers, &stays);
        self.applications = kept(&self.applications, &stays);
        self.bank_alone = kept(&self.bank_alone, &stays);
        self.measured = match self.history {
            Some(_) => self.measured.iter().map(|row| row.filter(|it| !gaps.is_left_out(it))).collect(),
            None => kept(&self.measured, &stays),
        };
        kept(answers, &stays)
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
        let hash = HoldOutHash::new(&hub.secret);
        let highest = match super::origins::borrowed(hub, &self.leader.record()).await? {
            Some(borrowed) => Some(borrowed.held_out_through),
            None => past.as_ref().or(today.as_ref()).map(|(_, answers)| highest_lot(&hash, answers)),
        };
        let held_out = match highest {
            // The towers are old, and may have been trained when fewer customers were held out.
            Some(highest) if matches!(self.pinned(|run| run.job), Job::Refit | Job::Refresh) => {
                pinned.held_out.filter(|row| Some(hash.of(customers.key(row))) <= highest)
            }
            _ => pinned.held_out.clone(),
        };
        let (customers, roster, loan_terms) =
            (customers.clone(), pinned.roster.clone(), pinned.loan_terms.clone());
        let dated = pinned.loans.clone().map(|loans| (loans, pinned.training().0.clone()));
        // Beside a history, today's rows were scored at the median loan. Without one, they are at the recorded loans.
        let is_of_other_loans = past.is_some() && hub.charter().loan_term_count() > 0;
        // These rows are spread over files that are mapped from the disk.
        let labelled = blocking(move || {
            let customers = Vec::from_iter(held_out.rows.iter().map(|&row| customers.key(row)));
            Assessment {
                applications: loan_terms.pick(&held_out.rows),
                bank_alone: Vec::new(),
                measured: roster.rows_of_keys(&customers),
                loans: dated
                    .map(|(loans, of)| held_out.rows.iter().map(|&row| loans.number(row, &of)).collect()),
                customers,
                held_out,
                served: past,
                history: None,
                latest_months: None,
            }
        })
        .await;
        if pinned.history.is_none() {
            return Ok(Assessment { served: today.filter(|_| !is_of_other_loans), ..labelled });
        }

        let late = self.unlearned_loans(pinned).await?;
        let [held_out, of_late] = self.embed_history([&labelled.held_out.rows, &late.rows]).await?;
        let embeddings = SampledEmbeddings { held_out, ..SampledEmbeddings::default() };
        let months = pinned.loans.iter().flat_map(|loans| late.rows.iter().map(|&row| loans.months.of(row)));
        let latest_months = months.clone().min().zip(months.max()).map(|months| LatestMonths {
            months: months.into(),
            customers: late.rows.iter().map(|&row| pinned.training().1.key(row)).collect(),
            applications: pinned.loan_terms.pick(&late.rows),
            defaulted: late.labels,
            embeddings: of_late,
        });
        let (secret, everyone) = (hub.secret.clone(), pinned.customers.clone());
        let watched = blocking(move || Sample::for_drift(&secret, &everyone)).await;
        Ok(Assessment {
            customers: watched.rows.iter().map(|&row| pinned.customers.key(row)).collect(),
            applications: vec![f64::NAN; watched.rows.len() * hub.charter().loan_term_count()],
            bank_alone: Vec::new(),
            held_out: watched,
            measured: labelled.measured.clone(),
            served: today,
            loans: None,
            history: Some(Box::new((labelled, embeddings))),
            latest_months,
        })
    }

    /// The loans of the held-out months, less any that older weights may have learned from, as when fewer months were held out.
    async fn unlearned_loans(&self, pinned: &Pinned) -> Result<Sample, RunError> {
        let Some(loans) = &pinned.loans else { return Ok(Sample::default()) };
        let is_training = matches!(self.pinned(|run| run.job), Job::Train { .. });
        let (hub, record) = (&self.leader.hub, self.leader.record());
        let Some(served) = record.serving.active.as_ref().filter(|_| !is_training) else {
            return Ok(Sample::clone(&loans.out_of_time));
        };
        let first = match super::origins::borrowed(hub, &record).await? {
            Some(borrowed) => borrowed.unlearned_from,
            None => unlearned_from(hub, &served.manifest).await?,
        };
        Ok(loans.out_of_time.filter(|row| first.is_some_and(|first| loans.months.of(row) >= first)))
    }

    /// Nothing is sealed from a history, so the members are asked for the rows that are needed.
    async fn embed_history(&self, lists: [&[Row]; 2]) -> Result<[Vec<Vec<u8>>; 2], RunError> {
        let mut rows = lists.concat();
        rows.sort_unstable();
        rows.dedup();
        let sent = match rows.len() {
            0 => vec![Vec::new(); self.charter().members.len()],
            count => self.embeddings(Reply::HeldOutEmbeddings, &rows, count).await?,
        };
        let pick = |list: &[Row], sent: &[u8]| {
            let width = sent.len() / rows.len().max(1);
            let of_row = |row: &Row| &sent[rows.partition_point(|it| it < row) * width..][..width];
            list.iter().flat_map(of_row).copied().collect()
        };
        Ok(lists.map(|list| sent.iter().map(|sent| pick(list, sent)).collect()))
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
        (mut rows, preview): (SampledRows, Preview),
        later: Option<LaterRows>,
    ) -> Result<Report, RunError> {
        let (hub, charter) = (&self.leader.hub, self.leader.hub.node.charter.clone());
        let history = assessment.history.is_some();
        let dated = assessment.history.as_ref().is_some_and(|past| past.0.loans.is_some());
        let (mut out_of_time, mut late_products) = (None, BTreeMap::new());
        if let Some(latest) = assessment.latest_months.take() {
            attachments::save(
                hub.store(),
                UNLEARNED_FROM,
                &candidate.manifest,
                wire::json(&latest.months[0]),
            )
            .await?;
            let (charter, heads) = (charter.clone(), heads.clone());
            (out_of_time, late_products) = blocking(move || latest.figures(&charter, &heads)).await;
        }
        assessment.take_in(&hub.bank_alone().await);
        if !charter.products.is_empty() {
            let learned = heads.learned_products();
            attachments::save(hub.store(), LEARNED_PRODUCTS, &candidate.manifest, wire::json(&learned))
                .await?;
            for name in late_products.keys().filter(|name| !learned.contains(*name)) {
                let (bank, warning) = (
                    charter.label_holder.clone(),
                    format!(
                        "the loans of the product `{name}` are all held out, so its applications are referred for now"
                    ),
                );
                self.leader.update(move |record| record.run_mut().warn(&bank, &warning)).await;
            }
        }
        let (answers, figures, comparison, mut products, unseen_updates) = blocking(move || {
            let sampled = assessment.picked_from(&rows);
            let answers = assessment.evidence(&charter, &heads, &sampled).answers();
            let comparison = assessment.compare(&answers);
            let sealed_alerts = sampled.alerts_of_history();
            let gaps = later.map(|it| it.apply((&charter, &heads), preview, &mut rows));
            let unseen = gaps.as_ref().map(|it| it.share_among(&assessment.held_out.rows, history));
            let measured = assessment.leave_out(&gaps.unwrap_or_default(), &answers);
            let sampled = assessment.picked_from(&rows);
            let holders = &sampled.holdings();
            let today = Evidence { holders, ..assessment.evidence(&charter, &heads, &sampled) };
            let Some((past, embeddings)) = assessment.history.as_deref() else {
                let products = today.products(&measured, assessment.served.as_ref());
                return (vec![(ANSWERS.name, answers)], today.figures(), comparison, products, unseen);
            };
            let under = |alerts| Evidence { alerts, holders, ..past.evidence(&charter, &heads, embeddings) };
            let alerts = sampled.alerts_of_history();
            let (evidence, mut past_answers) = (under(&alerts), under(&sealed_alerts).answers());
            past_answers
                .iter_mut()
                .zip(past.loans.iter().flatten())
                .for_each(|(answer, &loan)| answer.loan = loan);
            let (auc, outcomes, has_same_risks) = past
                .compare(&past_answers)
                .map(|it| (it.auc, it.outcomes, it.has_same_risks))
                .unwrap_or_default();
            let products = evidence.products(&past_answers, past.served.as_ref());
            (
                vec![(ANSWERS.name, answers), (HISTORY_ANSWERS, past_answers)],
                evidence.figures().map(|figures| today.with_own_alerts(figures)),
                comparison.map(|comparison| Comparison { auc, outcomes, has_same_risks, ..comparison }),
                products,
                unseen,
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
        let mut learned = Vec::<String>::new();
        if let Some(served) = served.as_ref().filter(|_| !products.is_empty()) {
            let file = attachments::load(hub.store(), LEARNED_PRODUCTS, &served.manifest).await?;
            learned = file.and_then(|file| wire::document(&file).ok()).unwrap_or_default();
        }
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
        for (name, product) in &mut products {
            product.check(name, &gates, standard.filter(|_| learned.contains(name)), noise);
            product.out_of_time = late_products.remove(name);
        }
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
            matched_loans: self.pinned(|run| run.matched_loans()),
            checks,
            history,
            dated,
            out_of_time,
            unseen_updates,
            figures,
            comparison,
            swap_set,
            products,
            product: None,
        })
    }
}

/// The highest lot among the customers whom a kept version was measured on, and so has not learned from.
pub async fn highest_held_out_lot(hub: &Hub, manifest: &Manifest) -> Result<Option<u64>, RunError> {
    for kind in [HISTORY_ANSWERS, ANSWERS.name] {
        if let Some(file) = attachments::load(hub.store(), kind, manifest).await? {
            return Ok(highest_lot(&HoldOutHash::new(&hub.secret), &read(&file)?));
        }
    }
    // Its answers are lost, so today's held-out customers must do. A restore knows this value, and prefers any other.
    Ok(Some(u64::MAX))
}

/// See [`UNLEARNED_FROM`].
pub async fn unlearned_from(hub: &Hub, manifest: &Manifest) -> Result<Option<Month>, RunError> {
    let file = attachments::load(hub.store(), UNLEARNED_FROM, manifest).await?;
    Ok(file.and_then(|file| wire::document(&file).ok()))
}

fn highest_lot(hash: &HoldOutHash, answers: &[Answer]) -> Option<u64> {
    answers.iter().map(|answer| hash.of(answer.customer)).max()
}

fn write(answers: &[Answer]) -> Result<Bytes, RunError> {
    let width = if answers.iter().any(|answer| answer.loan > 0) { 41 } else { 37 };
    let entry = |answer: &Answer| {
        let bytes = answer.customer.0.into_iter().chain(answer.risk.to_le_bytes());
        bytes.chain([answer.certified.into()]).chain(answer.loan.to_le_bytes()).take(width)
    };
    Ok(ANSWERS.write(&[answers.len(), width], &answers.iter().flat_map(entry).collect::<Vec<_>>())?)
}

fn read(file: &Bytes) -> Result<Vec<Answer>, RunError> {
    let answer = |row: &[u8]| {
        let (&[key @ .., a, b, c, d, certified], loan) = row.split_first_chunk::<37>()?;
        Some(Answer {
            customer: CustomerKey(key),
            loan: loan.try_into().map_or(0, u32::from_le_bytes),
            risk: f32::from_le_bytes([a, b, c, d]),
            certified: certified == 1,
        })
    };
    let ([_, width], rows) = ANSWERS.read(file)?;
    Ok(rows.chunks_exact(width.max(1)).filter_map(answer).collect())
}

//! From customers to their answers: look each customer up in a [`View`]'s
//! snapshot, and follow [`model::scoring`]'s recipe. All of it happens in this process's memory.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use arrayvec::ArrayVec;
use bundle::{Bundle, Snapshot};
use charter::{Charter, CustomerKey, FieldValues, MemberSet, Row};
use decisions::{Decision, DecisionId};
use model::{
    Weighed,
    alerts::Alerts,
    scoring::{Case, Ruling},
};

use crate::{
    answer::{Answer, Outcome, Refusal, Terms},
    application::{Application, Applications},
    view::View,
};

/// Each stage is done for this many before the next. They are enough for cache misses to overlap, and few enough to stay in the cache.
const STAGE_ROWS: usize = 64;
/// With fewer, one at a time is quicker than lanes that are mostly empty.
const FEWEST_IN_LANES: usize = 4;

/// Some applications, and what became of each, all from one view.
pub struct Judged {
    view: Option<Arc<View>>,
    pub applications: Applications,
    outcomes: Vec<Outcome>,
    /// How many of the outcomes go into the log.
    pub records: u32,
    /// How much text of the clients' own choosing those have.
    pub chosen_bytes: usize,
    /// The first of those, once they are there.
    pub first_record: OnceLock<DecisionId>,
}

/// Room for one stage's rows, which the next stage uses again.
#[derive(Default)]
struct Stage {
    found: Vec<Result<Found, (Refusal, MemberSet)>>,
    /// Row by row, what the members contributed, and which of their rows that was made from. Only the log gets these.
    contributions: Vec<u8>,
    positions: Vec<Option<u64>>,
    fields: Vec<f64>,
    outputs: Vec<f32>,
    weighed: Vec<Weighed>,
}

/// What a ruling needs of a customer who was found, beside the contributions.
#[derive(Clone, Copy)]
struct Found {
    row: Row,
    alerts: Alerts,
    missing: MemberSet,
    recently_present: bool,
}

impl Judged {
    /// Gives `log` what it keeps of each answer that has a version. `usual` are the members in the gateway's charter.
    pub fn new(
        applications: Applications,
        view: Arc<View>,
        (token, usual): (&str, &[String]),
        mut log: impl FnMut(&Decision),
    ) -> Arc<Self> {
        let members = view.charter().members.iter().map(|it| it.name.as_str());
        let members = if members.clone().eq(usual) { Vec::new() } else { members.collect() };
        let (count, mut stage) = (applications.len(), Stage::default());
        let mut judged = Self::empty(applications);
        for first in (0..count).step_by(STAGE_ROWS) {
            let rows = first..count.min(first + STAGE_ROWS);
            stage.fill(&view, rows.clone().map(|row| judged.applications.get(row)));
            judged.rule(&view, &stage, rows.clone());
            judged.chosen_bytes += judged.each_decision(&view, &stage, rows, (token, &members), &mut log);
        }
        Arc::new(Self { view: Some(view), ..judged })
    }

    /// Gives each a refusal that names no version.
    pub fn refused(applications: Applications, refusal: Refusal) -> Arc<Self> {
        let mut judged = Self::empty(applications);
        judged.outcomes.resize_with(judged.applications.len(), || Outcome::refused(refusal));
        Arc::new(judged)
    }

    fn empty(applications: Applications) -> Self {
        let outcomes = Vec::with_capacity(applications.len());
        Self {
            view: None,
            applications,
            outcomes,
            records: 0,
            chosen_bytes: 0,
            first_record: OnceLock::new(),
        }
    }

    pub fn snapshot(&self) -> Option<&Snapshot> {
        self.view.as_ref().map(|view| &*view.snapshot)
    }

    pub fn all(&self) -> impl Iterator<Item = Answer<'_>> {
        self.answers(0..self.outcomes.len())
    }

    pub fn answers(&self, rows: Range<usize>) -> impl ExactSizeIterator<Item = Answer<'_>> {
        let under = self.snapshot().map(|Snapshot { bundle, revision, .. }| Terms {
            version: bundle.version(),
            revision: *revision,
            charter: &bundle.charter,
            layout: &bundle.layout,
        });
        let first_record = self.first_record.get();
        rows.map(move |row| Answer {
            asked: self.applications.get(row),
            outcome: &self.outcomes[row],
            under,
            first_record,
        })
    }

    fn rule(&mut self, view: &View, stage: &Stage, rows: Range<usize>) {
        let Bundle { charter, recipe, heads, .. } = &*view.snapshot.bundle;
        let (count, width) = (charter.loan_term_count(), recipe.layer().width());
        for (at, (row, found)) in rows.zip(&stage.found).enumerate() {
            let (asked, fields) = (self.applications.get(row), &stage.fields[at * count..][..count]);
            let (ruling, missing, has_version) = match *found {
                Ok(found @ Found { alerts, missing, recently_present, .. }) => {
                    let alerts = heads.alerts_with(alerts, fields);
                    let ruling = match stage.weighed.get(at).filter(|_| !asked.explain) {
                        Some(weighed) if asked.cutoff.is_none() && charter.products.is_empty() => {
                            recipe.conclude(weighed, alerts, missing, recently_present)
                        }
                        Some(_) => {
                            let outputs = &stage.outputs[at * width..][..width];
                            recipe.at(fields, asked.cutoff).rule(outputs, alerts, missing, recently_present)
                        }
                        None => view.rule_alone(asked, found, fields),
                    };
                    (ruling.ok_or(Refusal::TooFewMembers), missing, true)
                }
                Err((refusal, missing)) => {
                    (Err(refusal), missing, !view.is_withheld && refusal != Refusal::CatchingUp)
                }
            };
            self.outcomes.push(Outcome { ruling, missing, record: has_version.then_some(self.records) });
            self.records += u32::from(has_version);
        }
    }

    /// Returns their [`Self::chosen_bytes`].
    fn each_decision(
        &self,
        view: &View,
        stage: &Stage,
        rows: Range<usize>,
        (token, members): (&str, &[&str]),
        mut log: impl FnMut(&Decision),
    ) -> usize {
        let (charter, width) = (view.charter(), view.snapshot.contribution_bytes());
        // One serves for all, since its lists take hundreds of bytes to make or move.
        let mut decision = Decision {
            token,
            version: view.snapshot.bundle.version(),
            revision: view.snapshot.revision,
            members: members.iter().copied().collect(),
            positions_are_cursors: false,
            customer_id: "",
            application_id: None,
            application: ArrayVec::new(),
            product: None,
            cutoff: None,
            is_products_cutoff: false,
            missing: MemberSet::EMPTY,
            outcome: Err(""),
            alerts: Alerts::default(),
            contributions: &[],
            positions: charter.members.iter().map(|_| None).collect(),
        };
        let mut chosen_bytes = 0;
        let inputs =
            stage.contributions.chunks_exact(width).zip(stage.positions.chunks_exact(charter.members.len()));
        for (row, (contributions, positions)) in rows.zip(inputs) {
            let Outcome { ruling, missing, record: Some(_) } = &self.outcomes[row] else { continue };
            let asked = self.applications.get(row);
            decision.customer_id = asked.customer;
            decision.application_id = asked.id.as_deref();
            decision.product = asked.product.as_deref();
            decision.cutoff = asked.cutoff_under(charter);
            decision.is_products_cutoff = decision.cutoff.is_some() && asked.cutoff.is_none();
            decision.missing = *missing;
            decision.application.clear();
            if !asked.fields.is_empty() {
                decision.application.extend(asked.field_values(charter).named(charter));
                // The gates try a candidate on these records, and it may read a field that only the amended charter names.
                for (name, value) in asked.details.fields.iter().filter(|(_, value)| !value.is_nan()) {
                    if decision.application.iter().all(|&(logged, _)| logged != &**name) {
                        _ = decision.application.try_push((name, *value));
                    }
                }
            }
            chosen_bytes += asked.id.as_ref().map_or(0, String::len);
            match ruling {
                Ok(ruling) => {
                    decision.outcome = Ok(decisions::Outcome::new(ruling.verdict, ruling.advice));
                    (decision.alerts, decision.contributions) = (ruling.alerts, contributions);
                    decision.positions.copy_from_slice(positions);
                }
                Err(refusal) => {
                    decision.outcome = Err(refusal.reason());
                    (decision.alerts, decision.contributions) = (Alerts::default(), &[]);
                    decision.positions.fill(None);
                    chosen_bytes +=
                        if *refusal == Refusal::UnknownCustomer { asked.customer.len() } else { 0 };
                }
            }
            log(&decision);
        }
        chosen_bytes
    }
}

impl Stage {
    /// Looks the customers up, and unless they are very few, has the heads and the layer weigh them all together.
    fn fill<'a>(&mut self, view: &View, asked: impl ExactSizeIterator<Item = Application<'a>> + Clone) {
        let Self { found, contributions, positions, fields, outputs, weighed } = self;
        let Bundle { charter, recipe, heads, .. } = &*view.snapshot.bundle;
        let (rows, count, width) = (asked.len(), charter.members.len(), view.snapshot.contribution_bytes());
        contributions.clear();
        contributions.resize(rows * width, 0);
        positions.resize(rows * count, None);
        let places = view.snapshot.rows_of(asked.clone().map(|it| CustomerKey::of(it.customer)));
        let inputs = contributions.chunks_exact_mut(width).zip(positions.chunks_exact_mut(count));
        found.clear();
        found.extend(places.iter().zip(inputs).map(|((key, row), inputs)| view.find(key, *row, inputs)));

        fields.clear();
        if charter.loan_term_count() > 0 {
            asked.for_each(|asked| fields.extend(asked.field_values(charter).of(charter)));
        }
        weighed.clear();
        if rows >= FEWEST_IN_LANES {
            let layer = recipe.layer();
            outputs.resize(rows * layer.width(), 0.0);
            layer.write_all_outputs(heads, contributions, fields, outputs);
            layer.weigh_all(outputs, weighed);
        }
    }
}

impl View {
    pub fn charter(&self) -> &Charter {
        &self.snapshot.bundle.charter
    }

    /// Why every customer would be refused, if so.
    pub fn why_refusing(&self) -> Option<String> {
        let bundle = &self.snapshot.bundle;
        // Only who is missing decides whether there is a ruling, so any row will do.
        let (inputs, fields) = (self.snapshot.inputs(Row(0)), FieldValues::NONE);
        let case = Case {
            embeddings: &inputs.embeddings(),
            alerts: inputs.alerts,
            fields: fields.of(&bundle.charter),
            missing: self.missing,
            recently_present: false,
        };
        let refuses = self.is_withheld || bundle.recipe.apply(&bundle.heads, &case, false).is_none();
        let missing =
            if self.missing.is_empty() { MemberSet::only(bundle.charter.bank()) } else { self.missing };
        refuses
            .then(|| format!("too few members, with {} missing", bundle.charter.names(missing).join(" and ")))
    }

    /// Writes the customer's contributions and positions, or says why there is no ruling, and who is missing.
    fn find(
        &self,
        customer: &CustomerKey,
        row: Option<Row>,
        (contributions, positions): (&mut [u8], &mut [Option<u64>]),
    ) -> Result<Found, (Refusal, MemberSet)> {
        let Self { ref snapshot, missing, ref partly, recently_present, is_withheld } = *self;
        if is_withheld {
            return Err((Refusal::TooFewMembers, missing));
        }
        let bank = || self.charter().bank();
        let banks_backlog = partly.iter().find(|it| it.member == bank()).map(|it| &it.backlog);
        let Some(row) = row else {
            // The bank may have added them without this gateway, and a client takes "unknown" as final.
            let may_be_new = missing.contains(bank()) || banks_backlog.is_some();
            return Err((
                if may_be_new { Refusal::CatchingUp } else { Refusal::UnknownCustomer },
                MemberSet::EMPTY,
            ));
        };
        // A customer who was erased and added again is listed under the row that they had on the roster.
        let is_listed = |has: &dyn Fn(Row) -> bool| {
            has(row) || snapshot.bundle.roster.row_of_key(customer).is_some_and(has)
        };
        if banks_backlog.is_some_and(|backlog| is_listed(&|row| backlog.may_erase(row))) {
            return Err((Refusal::TooFewMembers, missing.with(bank())));
        }
        let (alerts, awaited) = snapshot.write_inputs(row, contributions, positions);
        let replaced = partly.iter().filter(|it| is_listed(&|row| it.backlog.concerns(row)));
        let lacking = replaced.map(|it| it.member).fold(awaited, MemberSet::with);
        Ok(Found {
            row,
            alerts,
            missing: MemberSet::from_bits(missing.bits() | lacking.bits()),
            recently_present: recently_present && lacking.is_empty(),
        })
    }

    fn rule_alone(&self, asked: Application, found: Found, fields: &[f64]) -> Option<Ruling> {
        let Found { row, alerts, missing, recently_present } = found;
        let (bundle, inputs) = (&self.snapshot.bundle, self.snapshot.inputs(row));
        let case = Case { embeddings: &inputs.embeddings(), alerts, fields, missing, recently_present };
        bundle.recipe.at(fields, asked.cutoff).apply(&bundle.heads, &case, asked.explain)
    }
}

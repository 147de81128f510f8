//! From customers to their answers: look each customer up in a [`View`]'s
//! snapshot, and follow [`model::scoring`]'s recipe. All of it happens in this process's memory.

use std::{ops::Range, sync::Arc};

use arrayvec::ArrayVec;
use bundle::{Bundle, Snapshot};
use charter::{Charter, FieldValues, MemberSet, Row};
use decisions::{Decision, DecisionId};
use model::{
    alerts::Alerts,
    scoring::{Case, Ruling},
};

use crate::{
    answer::{Answer, Outcome, Refusal, Terms},
    request::Application,
    view::View,
};

/// Each stage is done for this many before the next. They are enough for cache misses to overlap, and few enough to stay in the cache.
const STAGE_ROWS: usize = 64;
/// With fewer, one at a time is quicker than lanes that are mostly empty.
const FEWEST_IN_LANES: usize = 4;

/// Some applications, and what became of each, all from one view.
pub struct Judged {
    view: Option<Arc<View>>,
    applications: Vec<Application>,
    outcomes: Vec<Outcome>,
    /// Row by row, what the members contributed, and which of their rows that was made from. Only the log gets these.
    contributions: Vec<u8>,
    positions: Vec<Option<u64>>,
    /// How many of the outcomes go into the log.
    pub records: u32,
    /// The first of those, once they are there.
    pub first_record: Option<DecisionId>,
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
    pub fn new(applications: Vec<Application>, view: Result<Arc<View>, Refusal>) -> Self {
        let (contributions, positions) = Default::default();
        let outcomes = Vec::with_capacity(applications.len());
        let mut judged = Self {
            view: None,
            applications,
            outcomes,
            contributions,
            positions,
            records: 0,
            first_record: None,
        };
        match view {
            Ok(view) => judged.score(view),
            Err(refusal) => judged.refuse(refusal),
        }
        judged
    }

    /// Turns every answer into a refusal that names no version.
    pub fn refuse(&mut self, refusal: Refusal) {
        (self.view, self.records) = (None, 0);
        self.outcomes.clear();
        self.outcomes.resize_with(self.applications.len(), || Outcome::refused(refusal));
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
        let (first_record, outcomes) = (self.first_record.as_ref(), &self.outcomes[rows.clone()]);
        self.applications[rows].iter().zip(outcomes).map(move |(asked, outcome)| Answer {
            asked,
            outcome,
            under,
            first_record,
        })
    }

    /// What the decision log keeps of each answer that has a version. `usual` are the members in the gateway's charter.
    pub fn each_decision(&self, token: &str, usual: &[String], mut take: impl FnMut(&Decision)) {
        let members = self.view.iter().flat_map(|view| &view.charter().members).map(|it| it.name.as_str());
        let (count, width) =
            (members.clone().count(), self.snapshot().map_or(0, Snapshot::contribution_bytes));
        let members = if members.clone().eq(usual) { Vec::new() } else { members.collect() };
        for (at, answer) in self.all().enumerate() {
            let Some(Terms { version, revision, charter, .. }) = answer.terms() else { continue };
            let (asked, verdict, alerts) = (answer.asked, answer.verdict(), answer.alerts());
            let mut decision = Decision {
                token,
                application_id: asked.id.as_deref(),
                customer_id: asked.customer.as_str(),
                version,
                revision,
                outcome: match &answer.outcome.ruling {
                    Ok(ruling) => Ok(decisions::Outcome::new(ruling.verdict, ruling.advice)),
                    Err(refusal) => Err(refusal.reason()),
                },
                missing: answer.outcome.missing,
                alerts,
                application: ArrayVec::new(),
                contributions: verdict.map_or(&[], |_| &self.contributions[at * width..][..width]),
                positions: ArrayVec::new(),
                positions_are_cursors: false,
                cutoff: asked.cutoff,
                members: ArrayVec::new(),
            };
            // The lists are filled in place, since even an empty one takes hundreds of bytes to move.
            decision.application.extend(asked.field_values(charter).named(charter));
            decision.positions.extend(self.positions[at * count..][..count].iter().copied());
            decision.members.extend(members.iter().copied());
            take(&decision);
        }
    }

    fn score(&mut self, view: Arc<View>) {
        let Bundle { charter, recipe, heads, .. } = &*view.snapshot.bundle;
        let (rows, count) = (self.applications.len(), charter.members.len());
        let (width, layer) = (view.snapshot.contribution_bytes(), recipe.layer());
        (self.contributions, self.positions) = (vec![0; rows * width], vec![None; rows * count]);
        let (mut keys, mut found, mut fields, mut outputs) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());

        let inputs = self
            .contributions
            .chunks_mut(STAGE_ROWS * width)
            .zip(self.positions.chunks_mut(STAGE_ROWS * count));
        for (applications, (contributions, positions)) in self.applications.chunks(STAGE_ROWS).zip(inputs) {
            keys.clear();
            keys.extend(applications.iter().map(|asked| asked.customer.key()));
            let inputs = contributions.chunks_exact_mut(width).zip(positions.chunks_exact_mut(count));
            let each = applications.iter().zip(view.snapshot.rows_of(&keys)).zip(inputs);
            found.extend(each.map(|((asked, row), inputs)| view.find(asked, row, inputs)));

            fields.clear();
            if !charter.application.is_empty() {
                applications.iter().for_each(|asked| fields.extend(asked.field_values(charter).of(charter)));
            }
            let is_in_lanes = applications.len() >= FEWEST_IN_LANES;
            if is_in_lanes {
                outputs.resize(applications.len() * layer.width(), 0.0);
                layer.write_all_outputs(heads, contributions, &fields, &mut outputs);
            }

            for (at, (asked, found)) in applications.iter().zip(found.drain(..)).enumerate() {
                let fields = &fields[at * charter.application.len()..][..charter.application.len()];
                let (ruling, missing, has_version) = match found {
                    Ok(found @ Found { alerts, missing, recently_present, .. }) => {
                        let ruling = if is_in_lanes && !asked.explain {
                            let (outputs, alerts) = (
                                &outputs[at * layer.width()..][..layer.width()],
                                heads.alerts_with(alerts, fields),
                            );
                            recipe.at(asked.cutoff).rule(outputs, alerts, missing, recently_present)
                        } else {
                            view.rule_alone(asked, found, fields)
                        };
                        (ruling.ok_or(Refusal::TooFewMembers), missing, true)
                    }
                    Err((refusal, missing)) => (Err(refusal), missing, refusal == Refusal::UnknownCustomer),
                };
                if ruling.is_err() {
                    positions[at * count..][..count].fill(None);
                }
                self.outcomes.push(Outcome { ruling, missing, record: has_version.then_some(self.records) });
                self.records += u32::from(has_version);
            }
        }
        self.view = Some(view);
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
        let (inputs, fields) = (self.snapshot.inputs(Row(0)), FieldValues::new(&bundle.charter, |_| None));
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
        asked: &Application,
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
            has(row) || snapshot.bundle.roster.row(asked.customer).is_some_and(has)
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

    fn rule_alone(&self, asked: &Application, found: Found, fields: &[f64]) -> Option<Ruling> {
        let Found { row, alerts, missing, recently_present } = found;
        let (bundle, inputs) = (&self.snapshot.bundle, self.snapshot.inputs(row));
        let case = Case { embeddings: &inputs.embeddings(), alerts, fields, missing, recently_present };
        bundle.recipe.at(asked.cutoff).apply(&bundle.heads, &case, asked.explain)
    }
}

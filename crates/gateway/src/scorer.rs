//! From customers to their answers: look each customer up in a [`View`]'s
//! snapshot, and follow [`model::scoring`]'s recipe. All of it happens in this process's memory.

use charter::{Charter, CustomerId, FieldValues, MemberSet, Row};
use model::scoring::Case;

use crate::{
    answer::{Answer, Refusal},
    view::View,
};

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

    pub fn score(
        &self,
        customer: CustomerId,
        application: FieldValues,
        cutoff: Option<f64>,
        explain: bool,
    ) -> Answer {
        let Self { ref snapshot, missing, ref partly, recently_present, is_withheld } = *self;
        let (bundle, version, bank) = (&snapshot.bundle, Some(snapshot.clone()), self.charter().bank());
        // An answer with no version is not logged.
        let withheld = |missing| Answer {
            missing,
            withheld: Some(bundle.clone()),
            ..Answer::refused(customer, Refusal::TooFewMembers)
        };
        if is_withheld {
            return withheld(missing);
        }
        let banks_backlog = partly.iter().find(|it| it.member == bank).map(|it| &it.backlog);
        let Some(row) = snapshot.row(customer) else {
            // The bank may have added them without this gateway, and a client takes "unknown" as final.
            if missing.contains(bank) || banks_backlog.is_some() {
                return Answer::refused(customer, Refusal::CatchingUp);
            }
            return Answer { version, application, ..Answer::refused(customer, Refusal::UnknownCustomer) };
        };
        // A customer who was erased and added again is listed under the row that they had on the roster.
        let is_listed = |has: &dyn Fn(Row) -> bool| has(row) || bundle.roster.row(customer).is_some_and(has);
        if banks_backlog.is_some_and(|backlog| is_listed(&|row| backlog.may_erase(row))) {
            return withheld(missing.with(bank));
        }
        let (inputs, fields) = (snapshot.inputs(row), application.of(&bundle.charter));
        let replaced =
            partly.iter().filter(|it| is_listed(&|row| it.backlog.concerns(row))).map(|it| it.member);
        let lacking: MemberSet = replaced.chain(inputs.awaited.iter()).collect();
        let missing = MemberSet::from_bits(missing.bits() | lacking.bits());
        let recently_present = recently_present && lacking.is_empty();
        let ruling = {
            let (embeddings, alerts) = (&inputs.embeddings(), inputs.alerts);
            let case = Case { embeddings, alerts, fields, missing, recently_present };
            bundle.recipe.at(cutoff).apply(&bundle.heads, &case, explain)
        };
        let (contributions, positions) =
            if ruling.is_some() { (inputs.contributions, inputs.positions) } else { Default::default() };
        Answer { version, application, missing, contributions, positions, ..Answer::ruled(customer, ruling) }
    }
}

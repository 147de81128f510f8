//! An answer in JSON, from a template. Serde would escape every key and every fixed word afresh, which takes longer than
//! the scoring does. Only explanations, receipts and text that needs escapes are left to it.

use bundle::Receipt;
use charter::MemberSet;
use model::scoring::Explanation;
use serde::Serialize;

use super::{
    Answer, Terms,
    schema::{DriverJson, FieldDriverJson, PanelJson},
};

/// Appends pieces of JSON, each spelt as `serde_json` would.
pub struct Json<'a>(pub &'a mut Vec<u8>);

impl Json<'_> {
    #[inline(always)]
    pub fn raw(&mut self, json: &str) -> &mut Self {
        self.0.extend_from_slice(json.as_bytes());
        self
    }

    pub fn text(&mut self, text: &str) -> &mut Self {
        let needs_escapes =
            text.bytes().fold(false, |any, it| any | (it < b' ') | (it == b'"') | (it == b'\\'));
        if needs_escapes { self.any(&text) } else { self.raw("\"").raw(text).raw("\"") }
    }

    pub fn number(&mut self, number: f64) -> &mut Self {
        match number {
            1.0 => self.raw("1.0"),
            _ if number.to_bits() == 0 => self.raw("0.0"),
            _ if number.is_finite() => self.raw(zmij::Buffer::new().format_finite(number)),
            _ => self.raw("null"),
        }
    }

    pub fn count(&mut self, count: u64) -> &mut Self {
        self.raw(itoa::Buffer::new().format(count))
    }

    pub fn any(&mut self, value: &impl Serialize) -> &mut Self {
        serde_json::to_writer(&mut *self.0, value).expect("a vector takes any write, and every key is text");
        self
    }

    /// Ends a list, each of whose items was followed by a comma.
    pub fn end_list(&mut self) -> &mut Self {
        self.0.pop_if(|last| *last == b',');
        self.raw("]")
    }
}

impl Answer<'_> {
    pub fn write_json(&self, receipt: Option<&Receipt>, out: &mut Json) {
        let terms = self.terms();
        out.raw(r#"{"customer_id":"#).text(self.asked.customer);
        if let Some(id) = &self.asked.id {
            out.raw(r#","application_id":"#).text(id);
        }
        if let Some(id) = self.decision_id() {
            out.raw(r#","decision_id":""#).0.extend_from_slice(&id.text());
            out.raw("\"");
        }
        if let Some(Terms { charter, .. }) = terms.filter(|terms| !terms.charter.application.is_empty()) {
            out.raw(r#","application":"#).any(&self.asked.field_values(charter).as_map(charter));
        }
        if let Some(product) = self.product() {
            out.raw(r#","product":"#).text(product);
        }
        if let Some(cutoff) = self.cutoff() {
            out.raw(r#","cutoff":"#).number(cutoff);
        }
        match terms {
            Some(it) => {
                out.raw(r#","version":"#).count(it.version.0).raw(r#","revision":"#).count(it.revision.0)
            }
            None => out.raw(r#","version":null,"revision":null"#),
        };
        self.write_ruling(out);
        self.write_names(self.could_flip(), out.raw(r#","could_flip":["#));
        self.write_names(self.outcome.missing, out.raw(r#","missing":["#));
        if self.is_within_grace() {
            out.raw(r#","within_grace":true"#);
        }
        out.raw(r#","alerts":["#);
        self.each_alert(|kind, member| {
            _ = out.raw(r#"{"member":"#).any(&member).raw(r#","kind":"#).text(kind).raw("},")
        });
        out.end_list();
        if let Some(refusal) = self.refusal() {
            out.raw(r#","reason":"#).text(refusal.reason());
        }
        if let Some((terms, explanation)) = terms.zip(self.ruling().and_then(|it| it.explanation.as_deref()))
        {
            write_explanation(terms, explanation, out);
        }
        if let Some(receipt) = receipt {
            out.raw(r#","receipt":"#).any(receipt);
        }
        out.raw("}");
    }

    fn write_ruling(&self, out: &mut Json) {
        out.raw(r#","status":""#).raw(self.status().name());
        match self.prediction() {
            Some(prediction) => out.raw(r#"","prediction":""#).raw(prediction).raw(r#"","action":""#),
            None => out.raw(r#"","prediction":null,"action":""#),
        };
        out.raw(self.action().name());
        let Some((verdict, offer)) = self.verdict().zip(self.offer()) else {
            out.raw(r#"","risk":null,"risk_bounds":null,"offer":null"#);
            return;
        };
        let [low, high] = verdict.risk_bounds;
        let start = out.raw(r#"","risk":"#).0.len();
        let digits = start..out.number(verdict.risk).0.len();
        out.raw(r#","risk_bounds":["#).number(low).raw(",").number(high).raw("]");
        if let Some(members) = verdict.holds_against {
            out.raw(r#","holds_against":"#).count(members.into());
        }
        out.raw(r#","offer":{"risk":"#);
        match offer.risk.to_bits() == verdict.risk.to_bits() {
            true => out.0.extend_from_within(digits),
            false => _ = out.number(offer.risk),
        }
        out.raw(r#","limit":"#).number(offer.limit).raw("}");
    }

    fn write_names(&self, members: MemberSet, out: &mut Json) {
        members.iter().for_each(|member| _ = out.text(self.name(member)).raw(","));
        out.end_list();
    }
}

fn write_explanation(Terms { charter, layout, .. }: Terms, explanation: &Explanation, out: &mut Json) {
    let Explanation { risks, drivers, discounted } = explanation;
    let names = |panel: &MemberSet| panel.iter().map(|member| charter.name(member)).collect();
    let panels =
        layout.panels().iter().zip(risks).map(|(panel, &risk)| PanelJson { members: names(panel), risk });
    out.raw(r#","panels":"#).any(&Vec::from_iter(panels));
    out.raw(r#","base_risk":"#).number(drivers.base_risk);
    let driver = |&(member, log_odds)| DriverJson { member: charter.name(member), log_odds };
    out.raw(r#","drivers":"#).any(&Vec::from_iter(drivers.log_odds.iter().map(driver)));
    if !charter.application.is_empty() {
        let fields = charter.application.iter().zip(&drivers.fields);
        let fields = fields.map(|(field, &log_odds)| FieldDriverJson { field, log_odds });
        out.raw(r#","field_drivers":"#).any(&Vec::from_iter(fields));
    }
    if let Some(member) = *discounted {
        out.raw(r#","discounted":"#).text(charter.name(member));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn text_and_numbers_are_spelt_as_serde_spells_them(text in r#"[ -~]{0,9}|(?s:.){0,9}"#, bits: u64) {
            for number in [f64::from_bits(bits), bits as f64 / 2e19, 0.0, -0.0, 1.0, f64::NAN, f64::INFINITY] {
                let mut written = Vec::new();
                Json(&mut written).raw("[").text(&text).raw(",").number(number).raw(",").count(bits).raw(",").end_list();
                prop_assert_eq!(written, serde_json::to_vec(&(&text, number, bits)).unwrap());
            }
        }
    }
}

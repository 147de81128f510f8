//! The page of `tribunal review members`.

use anyhow::Result;
use chrono::NaiveDate;
use maud::{Markup, PreEscaped, html};

use super::{document, number, plots};
use crate::{Dossier, Sheet, Valuation, VetoKind, day_of};

/// Each is a share of the answers: its title, and the gateways' marks of which it takes the commonest. That is
/// `alerted`, except in sheets from before that mark was counted.
const SHARES: [(&str, &[&str]); 3] = [
    ("Alerts", &["alerted", "replay", "anomaly", "no_record"]),
    ("Absent", &["silent"]),
    ("Dissents", &["dissent"]),
];

impl Dossier {
    pub fn page(&self) -> Result<String> {
        let body = html! {
            p.note {
                "This is what the bank's nodes saw in " (self.total.answers) " applications, and in the runs, of the "
                (self.days.len()) " days up to " @if let Some(day) = self.days.keys().last() { (day) } ", in UTC. \
                It is the bank's word, and proves no intent: a broken export or a cut line leaves the same traces as a lie."
            }
            @if self.valuations.is_some() {
                p.warning {
                    b { "Keep this copy within the bank. " } "A member's value comes from true labels, with no noise. "
                    code { "--shareable" } " writes a copy for the members."
                }
            }
            @if self.damaged_sheets > 0 {
                p.warning { "The figures are too low, as " (self.damaged_sheets) " files of them are damaged." }
            }
            @for gap in &self.gaps {
                p.warning { "The figures may be too low: " (gap) "." }
            }
            (self.summary())
            (self.trends()?)
            (self.vetoes())
            (self.breaches())
            @if let Some(valuations) = &self.valuations { (self.values(valuations)?) }
        };
        Ok(document("The members", body))
    }

    fn summary(&self) -> Markup {
        html! {
            table {
                tr {
                    th { "member" }
                    @for (title, _) in SHARES { th { (title.to_lowercase()) } }
                    th { "vetoes" } th { "runs paused" } th { "steps kept waiting" } th { "quota breaches" }
                    @if self.valuations.is_some() { th { "value" } }
                }
                @for (member, its) in &self.total.members {
                    tr {
                        td { (member) }
                        @for (_, marks) in SHARES {
                            td { (self.total.share(member, marks).map_or("–".into(), |it| format!("{:.2}%", 100.0 * it))) }
                        }
                        td { (its.vetoes.len()) }
                        td { (duration(its.paused_seconds)) }
                        td { (duration(its.waited_seconds)) }
                        td { (its.breaches.values().sum::<u64>()) }
                        @if let Some(valuations) = &self.valuations { td { (number(mean_value(valuations.iter(), member))) } }
                    }
                }
            }
            p.note {
                b { "Alerts" } " are the answers in which a replay, an anomaly or a withdrawn record names the member. It was "
                b { "absent" } " from an answer that lists it as missing. A " b { "dissent" } " is a flagged answer on which only the \
                panels without it agreed. A member that forces referrals has many, but so has one that knows more than the rest. \
                The anchored layer has no dissents. "
                b { "Steps kept waiting" } " is the time for which training waited for that member alone. The bank's figures include \
                the faults of its hub."
            }
        }
    }

    fn trends(&self) -> Result<Markup> {
        let minutes = |member: &str, _: &NaiveDate, sheet: &Sheet| {
            Some(sheet.members.get(member).map_or(0.0, |its| its.paused_seconds / 60.0))
        };
        Ok(html! {
            h2 { "Day by day" }
            div.pair {
                @for (title, marks) in SHARES { (self.plot(title, |member, _, sheet| sheet.share(member, marks), plots::percent)?) }
                (self.plot("Runs paused, in minutes", minutes, |minutes| format!("{}", (100.0 * minutes).round() / 100.0))?)
            }
        })
    }

    fn vetoes(&self) -> Markup {
        let members = self.total.members.iter();
        let mut vetoes: Vec<_> =
            members.flat_map(|(member, its)| its.vetoes.iter().map(move |it| (member, it))).collect();
        vetoes.sort_by_key(|(_, veto)| std::cmp::Reverse(veto.unix_ms));
        html! {
            h2 { "Vetoes" }
            @if vetoes.is_empty() { p { "No member has stopped a run." } }
            ul {
                @for (member, veto) in vetoes {
                    li {
                        (day_of(veto.unix_ms)) ": " b { (member) }
                        @match veto.kind {
                            VetoKind::Halt => " halted run ",
                            VetoKind::MissedDeadline => " made a stage miss its deadline in run ",
                            VetoKind::UnsignedRollback => " did not sign the rollback of run ",
                        }
                        (veto.run) "."
                        @if let Some(reason) = &veto.reason { div.note { (reason) } }
                    }
                }
            }
        }
    }

    fn breaches(&self) -> Markup {
        html! {
            h2 { "Quota breaches" }
            @if self.total.members.values().all(|its| its.breaches.is_empty()) { p { "No member has exceeded a quota." } }
            ul {
                @for (member, its) in &self.total.members {
                    @for (resource, count) in &its.breaches {
                        @let exceeds = |sheet: &&Sheet| sheet.members.get(member).is_some_and(|its| its.breaches.contains_key(resource));
                        li {
                            b { (member) } " exceeded its quota of " code { (resource) } " " (count) " times, on "
                            (self.days.values().filter(exceeds).count()) " of these days."
                        }
                    }
                }
            }
        }
    }

    fn values(&self, valuations: &[Valuation]) -> Result<Markup> {
        let value = |member: &str, day: &NaiveDate, _: &Sheet| {
            mean_value(valuations.iter().filter(|it| it.day == *day), member)
        };
        Ok(html! {
            h2 { "Value" }
            div.pair {
                (self.plot("AUC lost without it", value, |value| format!("{value:.3}"))?)
                div {
                    p.note {
                        "A member's value is the served AUC, less what it would be if that member gave every customer its average \
                        embedding. The table at the top has the mean over the published versions. Nothing is retrained, so members \
                        that know the same things each show little."
                    }
                    p.note { "A member can also keep an old version served by making candidates fail a gate. Its value then often falls." }
                    ul {
                        @for (at, candidate) in valuations.iter().enumerate().rev() {
                            @if let Some(reason) = &candidate.rejection {
                                @let served = valuations[..at].iter().rfind(|it| it.version.is_some());
                                li {
                                    (candidate.day) ": the candidate of run " (candidate.run) " was rejected."
                                    @if let Some((member, fall)) = served.and_then(|served| candidate.largest_fall(served)) {
                                        " The value of " b { (member) } " fell most, by " (number(fall)) "."
                                    }
                                    div.note { (reason) }
                                }
                            }
                        }
                    }
                }
            }
        })
    }

    /// A line for each member, with a point for each day.
    fn plot(
        &self,
        title: &str,
        figure: impl Fn(&str, &NaiveDate, &Sheet) -> Option<f64>,
        format: fn(&f64) -> String,
    ) -> Result<Markup> {
        let days: Vec<_> = self.days.keys().map(|day| day.format("%-d %b").to_string()).collect();
        let line = |member| self.days.iter().map(|(day, sheet)| figure(member, day, sheet)).collect();
        let lines: Vec<_> = self.total.members.keys().map(|member| (&member[..], line(member))).collect();
        Ok(PreEscaped(plots::over_time(title, &days, &lines, format)?))
    }
}

/// Over the candidates that were published.
fn mean_value<'a>(valuations: impl Iterator<Item = &'a Valuation>, member: &str) -> Option<f64> {
    let values: Vec<_> = valuations.filter_map(|it| it.version.and(it.values.get(member))).collect();
    (!values.is_empty()).then(|| values.iter().copied().sum::<f64>() / values.len() as f64)
}

fn duration(seconds: f64) -> String {
    match seconds {
        ..100.0 => format!("{seconds:.0} s"),
        ..6000.0 => format!("{:.0} min", seconds / 60.0),
        _ => format!("{:.1} h", seconds / 3600.0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_are_counted_by_the_log_alone_and_its_gaps_are_stated() {
        let days = |answers| [(crate::day_of(0), Sheet { answers, ..Sheet::default() })].into();
        let page =
            |gaps| Dossier::new(&["bank".into()], (days(100), 0), (days(340), gaps), None).page().unwrap();
        assert!(page(vec!["a gap".into()]).contains("too low: a gap"));
        assert!(page(Vec::new()).contains("340 applications") && !page(Vec::new()).contains("too low"));
    }

    #[test]
    fn an_answer_with_two_alerts_counts_once() {
        let shown = |marks: &[(&str, u64)]| {
            let mut total = Sheet { answers: 100, ..Sheet::default() };
            total.of("telecom").marks = marks.iter().map(|&(mark, count)| (mark.into(), count)).collect();
            Dossier { total, days: Default::default(), damaged_sheets: 0, gaps: Vec::new(), valuations: None }
                .summary()
                .into_string()
        };
        assert!(shown(&[("alerted", 71), ("replay", 70), ("anomaly", 69)]).contains("<td>71.00%"));
        assert!(shown(&[("replay", 70), ("anomaly", 69)]).contains("<td>70.00%"));
    }
}

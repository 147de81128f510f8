//! `tribunal notice write --day`: every notice that a day's decisions call for.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fmt::Write as _,
    io::{BufWriter, Write},
};

use anyhow::{Result, ensure};
use charter::{CustomerId, Version};
use cluster::files::Readers;
use decisions::{Day, Search};
use futures::future::join_all;
use member::reasons::{Answered, Asked, Release};
use rayon::prelude::*;
use serde::Serialize;

use super::{
    Notice, Writing,
    asking::{Asker, Questions},
    read_releases,
};
use crate::{
    answers::logged::{Decision, Record, Reviewer, version_of, warn_unless_vouched},
    common::{keep_inputs, write_whole},
    runs::progress::{progress_bar, spinner},
};

/// So many records are worked out again at a time.
const BATCH: usize = 4096;

#[derive(Serialize)]
struct Summary<'a> {
    day: Day,
    written: usize,
    /// How many of those lack no member's codes.
    complete: usize,
    /// How many name a member without saying what about it counted, and their share.
    vague: usize,
    vague_share: f64,
    /// By member and then by cause, how many lack its codes.
    lacking: BTreeMap<String, BTreeMap<String, usize>>,
    /// Parts of the log that are lost, and may have had more decisions.
    gaps: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    notices: Option<&'a [Notice]>,
}

impl Writing {
    pub(super) async fn write_day(self, day: Day) -> Result<()> {
        let cluster = &self.target.cluster;
        let charter = cluster.operator()?.charter;
        self.withhold_from.iter().try_for_each(|name| charter.member_named(name).map(drop))?;
        self.out.iter().try_for_each(|out| keep_inputs(out, &self.releases))?;
        let mut by_hand = HashMap::<(CustomerId, Version), Vec<Release>>::new();
        for file in &self.releases {
            read_releases(file)?
                .into_iter()
                .for_each(|it| by_hand.entry((it.customer_id, it.version)).or_default().push(it));
        }
        let (decisions, gaps, unsound) = self.decisions(&self.logged.search(cluster).await).await?;

        let handed_in = |decision: &Decision| {
            let fits =
                |it: &&Release| decision.rows.get(&it.member).is_some_and(|&scored| it.row.fits(scored));
            Vec::from_iter(
                by_hand
                    .get(&(decision.customer, decision.version))
                    .into_iter()
                    .flatten()
                    .filter(fits)
                    .cloned(),
            )
        };
        let draft = |decision: &Decision, questions: &BTreeMap<String, Questions>| {
            let mut releases = handed_in(decision);
            let released = |member| self.answer_of(questions, decision, member)?.clone().ok();
            releases.extend(decision.rows.keys().filter_map(released));
            Notice::of(decision, &releases, self.most)
        };
        // Each question names an applicant, so a member is asked only once the notice is sure to name it. That holds for
        // the first whose codes it lacks, since no weaker member's code can outweigh that one's first.
        let mut questions = BTreeMap::<String, Questions>::new();
        loop {
            let next = |decision: &Decision| {
                let is_open = |member: &String| {
                    self.why_not_ask(decision, member).is_none()
                        && self.answer_of(&questions, decision, member).is_none()
                };
                let member = draft(decision, &questions).lacks.into_iter().find(is_open)?;
                Some((question(decision, &member), member))
            };
            let mut round = BTreeMap::<String, Questions>::new();
            for (question, member) in decisions.iter().filter_map(next) {
                round.entry(member).or_default().insert(question, None);
            }
            if round.is_empty() {
                break;
            }
            self.ask(&mut round).await;
            round.into_iter().for_each(|(member, its)| questions.entry(member).or_default().extend(its));
        }

        let mut lacking = BTreeMap::<_, BTreeMap<_, _>>::new();
        let mut write = |decision: &Decision| {
            let notice = draft(decision, &questions);
            for member in &notice.lacks {
                let answer = self.answer_of(&questions, decision, member);
                let why = answer.and_then(|it| it.as_ref().err()).map(String::as_str);
                let why = why.or(self.why_not_ask(decision, member)).unwrap_or("it was not asked");
                *lacking.entry(member.clone()).or_default().entry(why.to_owned()).or_default() += 1;
            }
            notice
        };
        let notices = Vec::from_iter(decisions.iter().map(&mut write));
        let complete = notices.iter().filter(|it| it.lacks.is_empty() && !it.is_vague()).count();
        let (written, vague) = (notices.len(), notices.iter().filter(|it| it.is_vague()).count());
        let vague_share = vague as f64 / written.max(1) as f64;
        let mut summary =
            Summary { day, written, complete, vague, vague_share, lacking, gaps, notices: None };
        let mut words = String::new();
        match &self.out {
            Some(out) => write_whole(out, Readers::Owner, async |file| write_lines(file, &notices)).await?,
            None if self.target.json => summary.notices = Some(&notices),
            None => notices.iter().try_for_each(|notice| writeln!(words, "{notice}"))?,
        }
        self.target.print(&summary, words + &summary.in_words())?;
        ensure!(
            unsound == 0,
            "{unsound} more decisions got no notice, since their records cannot be worked out again"
        );
        Ok(())
    }

    /// The day's adverse decisions, oldest first. Also returns the log's gaps, and how many records are not what their versions give.
    async fn decisions(&self, search: &Search) -> Result<(Vec<Decision>, Vec<String>, usize)> {
        let (store, reading) = (self.target.cluster.store()?, spinner("reading the day's log"));
        let (mut chosen, mut reviewers) = (HashMap::<String, HashSet<u64>>::new(), HashMap::new());
        let mut versions = HashSet::new();
        let coverage = search
            .for_each_application(&store, |it| {
                reading.inc(1);
                if self.actions.iter().any(|action| action == it.action) && it.risk.is_some() {
                    chosen.entry(it.stream.into()).or_default().insert(it.sequence);
                    versions.insert(it.version);
                }
                Ok(())
            })
            .await?;
        drop(reading);
        for stream in chosen.keys() {
            warn_unless_vouched(search, &store, &stream.parse()?).await?;
        }
        for version in versions {
            reviewers.insert(version, Reviewer::of(&store, version).await?);
        }

        let (wanted, bar) = (
            chosen.values().map(HashSet::len).sum::<usize>(),
            progress_bar().with_message("working the decisions out again"),
        );
        bar.set_length(wanted as u64);
        let mut decisions = Vec::with_capacity(wanted);
        let review = |line: &&[u8]| {
            let record: Record = serde_json::from_slice(line).ok()?;
            let decision = reviewers.get(&version_of(&record))?.review(&record);
            let warn = |error: &_| {
                bar.suspend(|| eprintln!("warning: the decision of {}: {error:#}", record["time"]))
            };
            decision.inspect_err(warn).ok().map(Decision::without_panels)
        };
        let take = |lines: Vec<u8>| {
            for batch in
                Vec::from_iter(lines.split(|&it| it == b'\n').filter(|it| !it.is_empty())).chunks(BATCH)
            {
                decisions.par_extend(batch.par_iter().filter_map(review));
                bar.inc(batch.len() as u64);
            }
            Ok(())
        };
        search
            .print_chosen(
                &store,
                |stream, sequence| chosen.get(stream).is_some_and(|it| it.contains(&sequence)),
                take,
            )
            .await?;
        decisions.sort_by(|a, b| a.time.trim_end_matches('Z').cmp(b.time.trim_end_matches('Z')));
        let unsound = wanted.saturating_sub(decisions.len());
        Ok((decisions, coverage.gaps.iter().map(ToString::to_string).collect(), unsound))
    }

    fn why_not_ask(&self, decision: &Decision, member: &String) -> Option<&'static str> {
        if self.withhold_from.contains(member) {
            Some("you chose not to ask it")
        } else if decision.answer.missing.contains(member) {
            Some("it was missing from the decision")
        } else if decision.rows[member].as_of.is_some() {
            Some("the decision is from before release 5.0.0")
        } else {
            let is_holder = decision.holders.get(member) == Some(&true);
            (!is_holder).then_some("it was not asked, since it may hold no record of the customer")
        }
    }

    fn answer_of<'a>(
        &self,
        questions: &'a BTreeMap<String, Questions>,
        decision: &Decision,
        member: &String,
    ) -> Option<&'a Answered> {
        let answer = questions.get(member)?.get(&question(decision, member))?;
        answer.as_ref().filter(|_| self.why_not_ask(decision, member).is_none())
    }

    /// Gives every question an answer, which may be why there are no codes.
    async fn ask(&self, questions: &mut BTreeMap<String, Questions>) {
        let bar = progress_bar().with_message("asking the members for their codes");
        bar.set_length(questions.values().map(|it| it.len() as u64).sum());
        match Asker::new(&self.target.cluster).await {
            Ok(asker) => {
                _ = join_all(questions.iter_mut().map(|(member, its)| asker.ask(member, its, &bar))).await
            }
            Err(error) => questions
                .values_mut()
                .flat_map(Questions::values_mut)
                .for_each(|it| *it = Some(Err(format!("{error:#}")))),
        }
    }
}

fn question(decision: &Decision, member: &String) -> (Version, Asked) {
    (decision.version, (decision.customer, decision.rows[member].position))
}

fn write_lines(file: &std::fs::File, notices: &[Notice]) -> Result<()> {
    let mut file = BufWriter::new(file);
    for notice in notices {
        serde_json::to_writer(&mut file, notice)?;
        writeln!(file)?;
    }
    Ok(file.flush()?)
}

impl Summary<'_> {
    fn in_words(&self) -> String {
        let Self { day, written, complete, vague, vague_share, lacking, gaps, .. } = self;
        let mut lines =
            vec![format!("{written} notices for {day}, of which {complete} have all their codes.")];
        if *written == 0 {
            lines.push("What the operator's token asks, as `tribunal score` does, is no application.".into());
        } else {
            lines.push(format!(
                "{:.1}% are vague: {vague} name a member, and not what counted there.",
                100.0 * vague_share
            ));
        }
        for (member, causes) in lacking {
            lines.extend(
                causes.iter().map(|(why, count)| format!("{count} lack the codes of {member}: {why}.")),
            );
        }
        lines.extend(gaps.iter().map(|gap| format!("warning: more decisions may be in a {gap}")));
        lines.join("\n")
    }
}

//! Folding the facts since the latest checkpoint into the history that a run's seals are compared with.
//!
//! The result is the next checkpoint. It counts only if the run's version is published, so a candidate that is not leaves no
//! mark, and a clearing that it carries ends nothing.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use charter::{Contents, CustomerId, Digest, MemberId, MemberSet, Publication, Revision, RunId};
use cluster::{blocking, folders, shards::AT_ONCE};
use commit::{Clearance, Record, overlay::Head};
use futures::{StreamExt, TryStreamExt, stream};
use model::alerts::{Carried, Customer, Fact, Journal, Reading};

use super::{attempt::Attempt, labels::Pinned};
use crate::{
    alerts::{
        RosterCustomers,
        checkpoint::{self, Beyond, Header, Line, Recollection, Target},
        history_shards, life_tag,
    },
    error::RunError,
    sequencer,
};

/// A warning lies in the ledger's record, which must stay small.
const NAMED_CUSTOMERS: usize = 5;

const ALL_IN_DOUBT: &str = "its table contains updates whose peaks the bank has lost, so every customer has a `replay` \
    until `tribunal repair clear-alerts` ends it";

/// The folder for the history that a run starts from, which is sharded like the run's own roster.
pub fn carried(run: RunId) -> String {
    folders::scratch(run, checkpoint::KIND)
}

/// A checkpoint, and the facts since in the order of their keys.
struct Past(Recollection, Arc<[Fact]>);

/// What a repair compares the history with.
struct Reference {
    /// For a clearing, the history that the operator has seen. For `void-run`, the history without the voided tables.
    past: Past,
    /// For a clearing, the facts that have come since it was ordered, in the order of their keys.
    later: Arc<[Fact]>,
}

/// What a run does to each shard of the history, after the facts have been applied to it.
struct Orders {
    doubted: MemberSet,
    clearance: Option<Clearance>,
    /// The stable keys of the customers whom the `clearance` names.
    chosen: BTreeSet<u64>,
    lifetime: u16,
    /// By their stable keys, the present lives of those who have been erased.
    lives: std::collections::BTreeMap<u64, u64>,
}

struct FoldedShard {
    history: Digest,
    /// See [`Header::before_seals`].
    kept: Option<Digest>,
    absent: Option<Digest>,
    /// The stable keys of the customers for whom something was cleared.
    cleared: Vec<u64>,
}

fn stable_key(customer: &CustomerId) -> u64 {
    customer.key().fingerprint(&<_>::default()).stable()
}

impl Attempt<'_> {
    /// Stores the history to compare this run's seals with in [`carried`]. Returns a digest for each shard of this run's
    /// roster, and the next checkpoint's header.
    pub async fn alert_history(
        &self,
        contents: &Contents,
        pinned: &Pinned,
    ) -> Result<(Vec<Digest>, Header), RunError> {
        let (hub, serving) = (&self.leader.hub, self.leader.record().serving.clone());
        // Every attempt must raise the same alerts, so the first pins a revision. Later facts go to the new watch.
        let known = self.pinned(|run| run.examined_through.map(|it| (it, run.doubted.clone())));
        if let Some(served) = serving.active.as_ref().filter(|_| known.is_none()) {
            sequencer::until_gaps_are_known(self.leader, served).await;
        }
        let line = hub.overlay.facts.line(&serving, serving.active.as_ref()).await?;
        let head = hub.announced().await;
        let through = known.as_ref().map_or(head.revision, |it| it.0);
        let customers = Arc::new(RosterCustomers::new(pinned.roster.clone(), &pinned.lives));
        let target = Target { roster: contents.roster, customers, members: contents.members.clone() };
        let mut latest =
            Recollection::open(hub.overlay.facts.sources.clone(), target, line.clone(), 0).await?;
        let clearance = self.pinned(|run| run.cleared.clone());
        let mut voided = latest.voided();
        voided.extend(
            clearance
                .iter()
                .filter_map(|it| Some((it.voided_run?, self.charter().name(it.member).to_owned()))),
        );
        voided.retain(|(run, _)| line.runs.iter().any(|it| it.manifest.contents.run == *run));
        let (shards, mut coverage, doubted, has_a_reference) = loop {
            let (journal, mut reading) = self.read_on(&latest, &head).await?;
            let is_blind = latest.is_blind(&journal);
            let reference = match &clearance {
                Some(it) if it.voided_run.is_some() => {
                    self.without(&latest, (it.member, &voided), &line, (&head, through)).await?
                }
                Some(it) => self.as_seen(&latest, it, &line, (&head, through)).await?,
                None => None,
            };
            let (facts, mut reading) = blocking(move || (reading.through(&journal, through), reading)).await;
            let past = Past(latest, facts.into());
            let hides = |&(name, &table): &(&String, _)| {
                is_blind || reading.coverage.falls_short_of(name, head.summary.floor(name), table)
            };
            let hiding =
                contents.members.iter().zip(&contents.positions).filter(hides).map(|it| it.0.clone());
            let doubted = known
                .as_ref()
                .filter(|_| !is_blind)
                .map_or_else(|| Vec::from_iter(hiding), |it| it.1.clone());
            let orders = self.orders(&doubted, clearance.clone()).await;
            let fold = async |rows| self.fold(rows, (&past, reference.as_ref()), &orders).await;
            let shards = stream::iter(Vec::from_iter(pinned.roster.shards().into_iter().map(fold)));
            let shards: Vec<_> = shards.buffered(AT_ONCE).try_collect().await?;
            let Some(shards) = shards.into_iter().collect::<Option<Vec<_>>>() else {
                latest = past.0.older().await?;
                continue;
            };
            self.warn_of_a_loss(&past.0, line.beyond, is_blind).await;
            for member in orders.doubted.iter().filter(|_| !is_blind) {
                self.warn(member, ALL_IN_DOUBT).await;
            }
            break (shards, std::mem::take(&mut reading.coverage), doubted, reference.is_some());
        };
        if known.is_none() {
            let pin = move |record: &mut Record| {
                let run = record.run_mut();
                (run.examined_through, run.doubted) = (Some(through), doubted.clone());
            };
            self.leader.update(pin).await;
        }
        let forgotten = serving.forgotten;
        if self.pinned(|run| run.examined_without) != forgotten {
            self.leader.update(move |record| record.run_mut().examined_without = forgotten).await;
        }
        if let Some(clearance) = clearance.as_ref().filter(|it| it.voided_run.is_none() && has_a_reference) {
            self.warn_of_uncleared(clearance, &shards.iter().flat_map(|it| &it.cleared).copied().collect())
                .await;
        }
        // A member that is expelled may come back with a new log.
        coverage.examined.retain(|name, _| contents.members.contains(name));
        let mut coverage = coverage.for_run(self.run, through, self.charter().policy.alert_versions);
        let voiding = clearance.filter(|it| it.voided_run.is_some() && has_a_reference);
        coverage.voided_under =
            voiding.map(|it| self.charter().name(it.member).to_owned()).zip(serving.version());
        voided.retain(|it| {
            has_a_reference || Some(it.0) != self.pinned(|run| run.cleared.as_ref()?.voided_run)
        });
        let absent = shards.iter().filter_map(|it| it.absent).collect();
        let follows = line.runs.first().map(|it| it.manifest.contents.run);
        let before_seals = shards.iter().filter_map(|it| it.kept).collect();
        let header = Header { coverage, absent, voided, follows, seeds: Vec::new(), before_seals };
        Ok((shards.iter().map(|it| it.history).collect(), header))
    }

    /// The facts since a checkpoint, and a reading of them that has yet to begin.
    async fn read_on(&self, from: &Recollection, head: &Head) -> Result<(Journal, Reading), RunError> {
        let (serving, signers) =
            (self.leader.record().serving.clone(), sequencer::signers(self.leader).await);
        let facts = &self.leader.hub.overlay.facts;
        facts.take_handed().await?;
        let journal = facts.since(&from.coverage(), (&serving, head), &signers).await?;
        let reading = Reading::new(from.coverage(), from.target.members.clone(), &journal);
        Ok((journal, reading))
    }

    /// What was remembered when a clearing was ordered. If it has waited for approval, later runs may have been served.
    async fn as_seen(
        &self,
        latest: &Recollection,
        clearance: &Clearance,
        line: &Line,
        (head, through): (&Head, Revision),
    ) -> Result<Option<Reference>, RunError> {
        let (run, revision) = clearance.as_of.unzip();
        let then = match line.runs.iter().position(|it| run.is_none_or(|run| run == it.manifest.contents.run))
        {
            Some(0) => latest.clone(),
            Some(at) => {
                let line = Line { runs: line.runs[at..].into(), beyond: Beyond::Nothing };
                Recollection::open(
                    self.leader.hub.overlay.facts.sources.clone(),
                    latest.target.clone(),
                    line,
                    0,
                )
                .await?
            }
            None => {
                let warning = "nothing was cleared, since the version that was served when that was ordered is no longer kept";
                self.warn(clearance.member, warning).await;
                return Ok(None);
            }
        };
        let (journal, mut reading) = self.read_on(&then, head).await?;
        // The copy of a later checkpoint repeats its alerts as if they were raised then, so it must not be read.
        if run.is_some_and(|run| run != line.runs[0].manifest.contents.run) {
            reading.coverage.run = self.run;
        }
        let ends = [revision.map_or(through, |it| it.min(through)), through];
        let [seen, later] = blocking(move || ends.map(|end| reading.through(&journal, end).into())).await;
        Ok(Some(Reference { past: Past(then, seen), later }))
    }

    /// What would be remembered if the member's tables in the `voided` runs had never been sealed. That takes a checkpoint
    /// that is free of them, and every table and update since. The latest such one knows of the most clearings.
    async fn without(
        &self,
        latest: &Recollection,
        (member, voided): (MemberId, &[(RunId, String)]),
        line: &Line,
        (head, through): (&Head, Revision),
    ) -> Result<Option<Reference>, RunError> {
        let is_voided = |run| voided.contains(&(run, self.charter().name(member).to_owned()));
        let runs = &line.runs;
        let (sources, target) = (self.leader.hub.overlay.facts.sources.clone(), latest.target.clone());
        let tables = runs[..runs.len().saturating_sub(1)].iter().map(|it| it.manifest.contents.run);
        let tables = Vec::from_iter(tables.filter(|&it| is_voided(it)));
        let mut skipped = if tables.is_empty() { runs.len() } else { 0 };
        while let Some(Publication { manifest, .. }) = runs.get(skipped) {
            let forgotten = sources.free_of(manifest, self.charter().name(member)).await?;
            if tables.iter().all(|run| *run > manifest.contents.run || forgotten.contains(run)) {
                break;
            }
            skipped += 1;
        }
        let before = Recollection::open(sources, target, line.clone(), skipped).await?;
        if let Some((mut before, coverage)) = before.without(is_voided).await? {
            let (journal, mut reading) = self.read_on(&before, head).await?;
            let floor = head.summary.floor(self.charter().name(member)).clone();
            reading.coverage = coverage;
            before.defer_to(&journal, self.charter().name(member));
            let serving = self.leader.record().serving.clone();
            let versions = serving.kept().chain(runs).filter(|it| is_voided(it.manifest.contents.run));
            let versions = Vec::from_iter(versions.map(|it| it.version));
            // Only rows count, since an alert repeats the peak that it broke.
            if let Some(facts) =
                blocking(move || reading.rows_through(&journal, through, (member, &floor), &versions)).await
            {
                return Ok(Some(Reference { past: Past(before, facts.into()), later: Arc::default() }));
            }
        }
        let warning = "nothing was voided, since the bank no longer keeps all that shows the peaks before that run; \
                       end its alerts with `tribunal repair clear-alerts`";
        self.warn(member, warning).await;
        Ok(None)
    }

    async fn orders(&self, doubted: &[String], clearance: Option<Clearance>) -> Arc<Orders> {
        let erasures = self.leader.hub.overlay.erasures.clone();
        let erased = move || {
            erasures.lives().into_iter().map(|(stable, (_, life))| (stable, life_tag(life))).collect()
        };
        Arc::new(Orders {
            doubted: doubted.iter().filter_map(|name| self.charter().member(name)).collect(),
            chosen: clearance.iter().flat_map(|it| &it.customers).map(stable_key).collect(),
            clearance,
            lifetime: self.charter().policy.alert_versions,
            lives: blocking(erased).await,
        })
    }

    /// Builds and stores the history of one shard of the run's roster. `None` if some of the checkpoint is lost.
    async fn fold(
        &self,
        rows: Range<usize>,
        (past, reference): (&Past, Option<&Reference>),
        orders: &Arc<Orders>,
    ) -> Result<Option<FoldedShard>, RunError> {
        let with_facts = async |Past(checkpoint, facts): &Past| {
            let (carried, facts) = (checkpoint.carry(rows.clone()).await?, facts.clone());
            let take_in = move |mut carried: Carried| {
                carried.take_in(&facts);
                carried
            };
            Ok::<_, RunError>(blocking(move || carried.map(take_in)).await)
        };
        let Some(mut carried) = with_facts(past).await? else { return Ok(None) };
        let (mut compared, orders) = (None, orders.clone());
        let is_a_clearing = orders.clearance.as_ref().is_some_and(|it| it.voided_run.is_none());
        if let Some((reference, clearance)) = reference.zip(orders.clearance.as_ref()) {
            compared = with_facts(&reference.past).await?.map(|it| (it, reference.later.clone()));
            if compared.is_none() {
                let what = if clearance.voided_run.is_some() {
                    "peaks were not voided"
                } else {
                    "alerts were not cleared"
                };
                self.warn(clearance.member, format!("some {what}, since an older alert history is lost"))
                    .await;
            }
        }
        let (cleared, absent, history) = blocking(move || {
            let mut cleared = Vec::new();
            orders.doubted.iter().for_each(|member| carried.doubt(member));
            match orders.clearance.as_ref().zip(compared) {
                Some((Clearance { member, voided_run: Some(_), .. }, (without, _))) => {
                    carried.void(*member, &without)
                }
                Some((Clearance { member, customers, withdrawals, .. }, (mut seen, later))) => {
                    // A gate may reject every run that doubts everyone, so the same run must be able to clear that.
                    orders.doubted.iter().for_each(|member| seen.doubt(member));
                    seen.disregard(&later);
                    cleared = carried.clear(*member, *withdrawals, &seen, |it| {
                        customers.is_empty() || orders.chosen.contains(&it)
                    });
                }
                None => {}
            }
            let is_erased = |it: Customer| orders.lives.get(&it.stable).is_some_and(|&life| life != it.life);
            carried.age_the_absent(orders.lifetime, is_erased);
            (cleared, carried.absent(), history_shards::write(carried.history))
        })
        .await;
        let absent = match absent.is_empty() {
            true => None,
            false => Some(self.store().save(&checkpoint::shards(self.run), absent.into()).await?),
        };
        let kept = match is_a_clearing {
            true => Some(self.store().save(&checkpoint::shards(self.run), history.clone()).await?),
            false => None,
        };
        Ok(Some(FoldedShard {
            history: self.store().save(&self::carried(self.run), history).await?,
            kept,
            absent,
            cleared,
        }))
    }

    async fn warn_of_a_loss(&self, used: &Recollection, beyond: Beyond, is_blind: bool) {
        let outcome = match used.version() {
            _ if is_blind => {
                "every customer has a `replay` on every member until `tribunal repair clear-alerts` ends it"
                    .into()
            }
            _ if used.is_latest() => return,
            _ if beyond == Beyond::Named => {
                "replays are sought against the last one's seals and standing alerts, which a \
                coordinator's disk had"
                    .into()
            }
            Some(older) => {
                format!("replays are sought against version {older}, and all that has been served since")
            }
            None => "replays are sought against the versions that are kept, and the alerts that stood go on"
                .into(),
        };
        let lost = if beyond == Beyond::Nothing {
            "the served version's alert history"
        } else {
            "versions that were served, and their alert history"
        };
        let warning = format!("its store has lost {lost}, so {outcome}");
        tracing::warn!(warning, "the alert history is lost");
        self.warn(self.charter().bank(), warning).await;
    }

    async fn warn_of_uncleared(
        &self,
        Clearance { member, customers, .. }: &Clearance,
        cleared: &BTreeSet<u64>,
    ) {
        let left = customers.iter().filter(|it| !cleared.contains(&stable_key(it)));
        let left = Vec::from_iter(left.map(CustomerId::as_str));
        let whom = match left.len() {
            0 if cleared.is_empty() => "anyone".into(),
            0 => return,
            1..=NAMED_CUSTOMERS => left.join(", "),
            count => format!("{} and {} more", left[..NAMED_CUSTOMERS].join(", "), count - NAMED_CUSTOMERS),
        };
        self.warn(*member, format!("nothing was cleared for {whom}, since no such alert names it for them"))
            .await;
    }
}

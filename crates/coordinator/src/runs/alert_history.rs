//! Keeping the alerts' history in the bank's store, beside the version that it belongs to.
//!
//! A run starts from the history of the served version. So a rollback takes the history back too, and a
//! candidate that is never published leaves no mark on it. The run then adds what updates have said since.
//! The alerts of those whom its roster lacks [wait beside it](crate::overlay::absent).
//! It carries nothing over from one of a customer's lives to another.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use charter::{
    Contents, CustomerId, CustomerKey, Digest, Manifest, MemberId, MemberSet, Publication, Revision, Row,
    RunId,
};
use cluster::{
    blocking, folders,
    shards::{AT_ONCE, Source},
    store::unless_lost,
};
use commit::{
    Clearance, Record,
    overlay::{Head, Origin},
};
use data::Roster;
use futures::{StreamExt, TryStreamExt, stream};
use model::alerts::{History, Scope, Steps, Trace, UNKNOWN_PEAK};

use super::{attempt::Attempt, labels::Pinned, leavers::Remembered};
use crate::{
    error::RunError,
    kept_history::{KIND, KeptHistory, same_rows},
    overlay::{
        SealedLives, Track,
        absent::{AbsentAlerts, Waiting},
        examined::ExaminedLogs,
        leavers::{Leaver, Leavers},
        listed::ListedAlerts,
        peaks::{self, LifeTag, Owner, Peaks},
        replaced::{self, Legacy},
    },
    sequencer::doubts,
};

/// A warning lies in the ledger's record, which must stay small.
const NAMED_CUSTOMERS: usize = 5;

const ALL_IN_DOUBT: &str = "its table contains updates whose peaks the bank has lost, so every customer has a `replay` \
    until `tribunal repair clear-alerts` ends it";

/// Each present member's place in an earlier version.
type Places = Vec<Option<MemberId>>;

/// Where a run has the history that it starts from, in the shards of its own roster.
pub fn carried(run: RunId) -> String {
    folders::scratch(run, KIND)
}

impl Attempt<'_> {
    /// Tells whether something from one of a customer's lives is from the life that they have on this run's roster.
    fn is_present_life(&self, pinned: &Pinned) -> impl Fn(CustomerKey, LifeTag) -> bool + use<> {
        let (lives, erasures) = (pinned.lives.clone(), self.leader.hub.overlay.erasures.clone());
        move |customer, then| {
            let now = lives.of(&customer);
            now.is_empty() || then.stands_for((customer, now), &erasures)
        }
    }

    /// Stores the history to compare this run's seals with in [`carried`], and returns a digest for each shard of this
    /// run's roster, and the alerts to list beside it. Its loss must not stop every later version, so an older one is used, or none, and the operator is warned.
    pub async fn alert_history(
        &self,
        contents: &Contents,
        pinned: &Pinned,
    ) -> Result<(Vec<Digest>, ListedAlerts), RunError> {
        let serving = self.leader.record().serving.clone();
        let (said, listed, (leavers, places)) = match &serving.active {
            Some(served) => self.updates(served, contents, pinned).await?,
            None => Default::default(),
        };
        let clearance = self.pinned(|run| run.cleared.clone());
        let chosen = clearance.iter().flat_map(|it| &it.customers).filter_map(|&id| pinned.roster.row(id));
        let doubted = self.pinned(|run| run.doubted.clone());
        let doubted: MemberSet = doubted.iter().filter_map(|name| self.charter().member(name)).collect();
        for member in doubted.iter() {
            self.warn(member, ALL_IN_DOUBT).await;
        }
        let since = Arc::new(Since { said, leavers, places, doubted, chosen: chosen.collect(), clearance });
        let mut found = None;
        for kept in serving.past.iter().chain(&serving.active).rev() {
            if let Some(earlier) = self.earlier(&kept.manifest, pinned).await? {
                found =
                    self.carry(Some(&earlier), pinned, &since).await?.map(|shards| (kept.version, shards));
            }
            if found.is_some() {
                break;
            }
        }
        let version = found.as_ref().map(|&(version, _)| version);
        if version != serving.version() {
            let outcome = match version {
                Some(older) => format!("replays are sought against version {older}"),
                None => "earlier replays lose their alerts, and this run cannot find new ones".into(),
            };
            let warning = format!("its store has lost the served version's alert history, so {outcome}");
            tracing::warn!(warning, "the alert history is lost");
            self.warn(self.charter().bank(), warning).await;
        }
        let shards = match found {
            Some((_, shards)) => shards,
            None => self.carry(None, pinned, &since).await?.expect("an empty history cannot be lost"),
        };
        let (digests, cleared): (_, Vec<_>) = shards.into_iter().unzip();
        if let Some(clearance) = &since.clearance {
            self.warn_of_uncleared(clearance, &cleared.concat(), &pinned.roster).await;
        }
        Ok((digests, listed))
    }

    /// Returns each shard's digest, and its rows that were cleared. `None` if some of the `earlier` history is lost.
    async fn carry(
        &self,
        earlier: Option<&Earlier>,
        pinned: &Pinned,
        since: &Arc<Since>,
    ) -> Result<Option<Vec<(Digest, Vec<Row>)>>, RunError> {
        let (store, folder) = (self.store(), carried(self.run));
        let shard = async |rows: Range<usize>| {
            let (roster, customers) = (pinned.roster.clone(), pinned.customers.clone());
            let is_present_life = self.is_present_life(pinned);
            let mut history = History::empty_shard(self.layout.members().len(), rows.clone());
            if let Some(Earlier { kept, places, rows_of }) = earlier {
                let (rows_of, later) = (rows_of.clone(), rows.clone());
                let find = move || rows_of(later);
                let Some(found) = kept.gather(rows, blocking(find).await).await? else { return Ok(None) };
                history = found.for_next_run().reseated(places);
            }
            let since = since.clone();
            let (cleared, file) = blocking(move || {
                let mut cleared = since.apply(&mut history);
                since
                    .take_back(&mut history, &roster, |row, it| is_present_life(customers.key(row), it.life));
                cleared.extend(since.doubt(&mut history));
                cleared.sort_unstable();
                (cleared, history.into_bytes())
            })
            .await;
            Ok::<_, RunError>(Some((store.save(&folder, file.into()).await?, cleared)))
        };
        let shards = stream::iter(Vec::from_iter(pinned.roster.shards().into_iter().map(shard)));
        Ok(shards.buffered(AT_ONCE).try_collect::<Vec<_>>().await?.into_iter().collect())
    }

    /// The served version's updates, up to a revision that is pinned so that every term raises the same alerts.
    /// Later ones are not in this run's tables, so the new version is sent them, and takes their alerts over then.
    async fn updates(
        &self,
        served: &Publication,
        next: &Contents,
        pinned: &Pinned,
    ) -> Result<(Vec<(Row, MemberId, Said)>, ListedAlerts, (Leavers, Places)), RunError> {
        let hub = &self.leader.hub;
        if self.pinned(|run| run.examined_through.is_none()) {
            doubts::until_doubts_are_raised(self.leader, served).await;
        }
        let head = hub.announced().await;
        let revision = self.pinned(|run| run.examined_through).unwrap_or(head.revision);
        let mut track = None;
        if head.summary.firsts.get(&served.version).is_some_and(|&first| first <= revision) {
            track = Track::at(&hub.overlay.cache, self.charter(), served, (revision, &head)).await?;
            if track.is_none() {
                let warning = "its store has lost the served version or its updates, so the alerts that those raised may end";
                self.warn(self.charter().bank(), warning).await;
            }
        }
        let Legacy { peaks: unsent, alerts: mut owed, mut disputed, examined } =
            self.owed_to(served, track.as_deref(), (revision, &head)).await?;
        let contents = served.manifest.contents.clone();
        if self.pinned(|run| run.examined_through.is_none()) {
            let doubted = doubted(next, track.as_deref(), examined, &head);
            let pin = move |record: &mut Record| {
                let run = record.run_mut();
                (run.examined_through, run.doubted) = (Some(revision), doubted.clone());
            };
            self.leader.update(pin).await;
        }
        // Someone who leaves the roster may have a sealed alert.
        if track.is_none() && contents.roster != pinned.inputs.roster {
            track = Track::sealed(&hub.overlay.cache, self.charter(), served).await?;
        }
        let doubted_now = self.pinned(|run| run.doubted.clone());
        let (line, history) = self.remembered((served, track.clone()), (revision, &head)).await?;
        let next_leavers = self.list_leavers(line.clone(), (next, &pinned.roster)).await?;
        let last = line.last().expect("it has the served version");
        let places = next.members.iter().map(|name| last.contents.place(name)).collect();
        let leavers = last.leavers.clone();
        let ListedAlerts { absent, disputed: absent_disputes, raised: raised_before, mut doubted, .. } =
            history.map(|it| it.listed).unwrap_or_default();
        let as_served = |owner: Owner| owner.reseated(&last.contents, &contents);
        let [listed, absent_disputes] = [absent, absent_disputes].map(|all| {
            AbsentAlerts(all.0.into_iter().filter_map(|(of, it)| Some((as_served(of)?, it))).collect())
        });
        let raised_before = raised_before.filter_map(as_served);
        let kept =
            Vec::from_iter(self.leader.record().serving.past.iter().map(|it| it.manifest.contents.run));
        let (run, oldest) = (self.run, kept.into_iter().fold(contents.run, RunId::min));
        doubted.retain(|(by, _)| *by > oldest);
        doubted.extend(doubted_now.iter().map(|name| (run, name.clone())));
        let (charter, roster, customers) =
            (hub.node.charter.clone(), pinned.roster.clone(), pinned.customers.clone());
        let (erasures, is_present_life) = (hub.overlay.erasures.clone(), self.is_present_life(pinned));
        Ok(blocking(move || {
            let find = |stable, life| {
                let namesakes = roster.rows_with(stable).map(|row| (customers.key(row), row));
                Vec::from_iter(namesakes.filter(|&(customer, _)| is_present_life(customer, life)))
            };
            let rows_of = |owner: &Owner| find(owner.stable, owner.life).into_iter().map(|(_, row)| row);
            let reseated = |owner: Owner| {
                Some(Owner { member: charter.member(&contents.members[owner.member.index()])?, ..owner })
            };
            peaks::merge(&mut owed, listed.peaks());
            peaks::merge(&mut disputed, absent_disputes.peaks());
            let (owed, mut raised) = match &track {
                Some(track) => (track.still_owed(&owed), track.replays(Scope::All)),
                None => (owed, Peaks::new()),
            };
            for older in &line[1..] {
                let replays = older.track.iter().flat_map(|it| it.replays(Scope::All));
                peaks::merge(
                    &mut raised,
                    replays.filter_map(|(of, peak)| Some((of.reseated(&older.contents, &contents)?, peak))),
                );
            }
            for member in doubted_now.iter().filter_map(|name| contents.place(name)) {
                let is_absent = |stable| roster.rows_with(stable).next().is_none();
                let absent = track.iter().flat_map(|it| it.peaks_among(0..=u64::MAX, is_absent));
                raised.extend(absent.map(|(stable, life, _)| (Owner { member, stable, life }, UNKNOWN_PEAK)));
            }

            let mut said = Vec::new();
            for member in charter.everyone().iter() {
                let traces = track.iter().flat_map(|it| it.traces(charter.name(member), find));
                said.extend(traces.map(|(row, trace)| (row, member, Said::Trace(trace))));
            }
            let news = unsent.iter().map(|(&owner, &peak)| (owner, Said::Peak(peak)));
            let news = news.chain(owed.iter().map(|(&owner, &peak)| (owner, Said::Replay(peak))));
            let news = news.chain(disputed.iter().map(|(&owner, &view)| (owner, Said::Dispute(view))));
            for (owner, news) in news.filter_map(|(owner, news)| Some((reseated(owner)?, news))) {
                said.extend(rows_of(&owner).map(|row| (row, owner.member, news)));
            }
            said.sort_by_key(|&(row, ..)| row);

            // What has only waited for an absent customer may be from the seals alone.
            let mut taken_in = owed.clone();
            taken_in.retain(|owner, peak| listed.0.get(owner).is_none_or(|it| it.peak < *peak));
            peaks::merge(&mut taken_in, track.iter().flat_map(|it| it.raised_on_updates()));
            let for_rollbacks = raised_before.next(run, taken_in, oldest).filter_map(reseated);

            let lifetime = charter.policy.alert_versions;
            let of_the_absent = |raised: Peaks, owed: Peaks, listed: &AbsentAlerts| {
                let raised =
                    raised.into_iter().map(|(owner, peak)| (owner, Waiting { peak, versions: lifetime }));
                let owed = owed
                    .into_iter()
                    .filter_map(|(owner, peak)| Some((owner, listed.next(&owner, peak, lifetime)?)));
                // What is still owed is higher than any peak that the version has for the same customer, so it comes last.
                let absent = raised.chain(owed).filter(|(owner, _)| rows_of(owner).next().is_none());
                AbsentAlerts(absent.filter_map(|(owner, it)| Some((reseated(owner)?, it))).collect())
            };
            let disputed_now = track.as_ref().map(|it| it.all_disputed()).unwrap_or_default();
            disputed.retain(|owner, _| !disputed_now.contains_key(owner));
            let listed = ListedAlerts {
                absent: of_the_absent(raised, owed, &listed),
                disputed: of_the_absent(disputed_now, disputed, &absent_disputes),
                raised: for_rollbacks,
                leavers: next_leavers,
                doubted,
            };
            (said, listed.without_the_erased(&erasures), (leavers, places))
        })
        .await)
    }

    /// What the `served` version remembers, and then each one before it for as long as their histories are lost. Also returns
    /// the last one's history.
    async fn remembered(
        &self,
        (served, mut track): (&Publication, Option<Arc<Track>>),
        at: (Revision, &Head),
    ) -> Result<(Arc<[Remembered]>, Option<KeptHistory>), RunError> {
        let (cache, mut line) = (&self.leader.hub.overlay.cache, Vec::new());
        let kept_versions = replaced::back_from(&self.leader.record(), served.version);
        let older = Vec::from_iter(kept_versions.iter().filter(|it| it.version < served.version));
        for publication in [served].into_iter().chain(older) {
            if publication.version != served.version {
                track = match Track::at(cache, self.charter(), publication, at).await? {
                    Some(track) => Some(track),
                    None => Track::sealed(cache, self.charter(), publication).await?,
                };
            }
            let kept = KeptHistory::open(self.store(), &publication.manifest).await?;
            line.push(
                Remembered::load(cache, &publication.manifest.contents, track.take(), kept.as_ref()).await?,
            );
            if kept.is_some() {
                return Ok((line.into(), kept));
            }
        }
        Ok((line.into(), None))
    }

    /// What the served version may have yet to take over after a loss or a rollback, since it does not know a customer, or a
    /// member has not sent it those rows. The next version is never sent them if its table contains them.
    async fn owed_to(
        &self,
        served: &Publication,
        track: Option<&Track>,
        (revision, head): (Revision, &Head),
    ) -> Result<Legacy, RunError> {
        let (hub, record) = (&self.leader.hub, self.leader.record());
        let (folder, origin) = (peaks::folder(&hub.node), Origin::of(served, &self.charter().label_holder));
        let first = head.summary.firsts.get(&served.version).copied().filter(|_| track.is_some());
        let on_disk = peaks::read(&folder, served, first.unwrap_or(revision.next())).await;
        let peaks = Arc::unwrap_or_clone(on_disk.peaks);
        let disputed = Arc::unwrap_or_clone(on_disk.disputed);
        let mut owed = Legacy { alerts: peaks.clone(), peaks, disputed, examined: on_disk.examined };
        let behind: Option<MemberSet> = track.and_then(|it| it.tally().behind);
        let behind = behind.unwrap_or_else(|| head.summary.below_floors(&origin, &origin.cursors));
        let mut replaced = replaced::by_rollbacks(&record);
        // A version's history has the alerts on the updates of the one before it, and they are lost with it.
        if KeptHistory::open(self.store(), &served.manifest).await?.is_none() {
            replaced.extend(record.serving.past.last());
        }
        for earlier in replaced {
            let Legacy { peaks, alerts, disputed, examined } = replaced::legacy_of(
                (&hub.overlay.cache, self.charter(), &folder),
                (&replaced::back_from(&record, earlier.version), head),
                &served.manifest.contents,
                None,
            )
            .await?;
            peaks::merge(
                &mut owed.peaks,
                peaks.into_iter().filter(|(owner, _)| behind.contains(owner.member)),
            );
            peaks::merge(&mut owed.alerts, alerts);
            peaks::merge(&mut owed.disputed, disputed);
            owed.examined.merge(&examined);
        }
        owed.disputed.retain(|owner, _| behind.contains(owner.member));
        Ok(owed)
    }

    async fn warn_of_uncleared(&self, clearance: &Clearance, cleared: &[Row], roster: &Roster) {
        let Clearance { member, customers, .. } = clearance;
        let is_left =
            |id: &&CustomerId| roster.row(**id).is_none_or(|row| cleared.binary_search(&row).is_err());
        let left = Vec::from_iter(customers.iter().filter(is_left).map(CustomerId::as_str));
        let whom = match left.len() {
            0 if cleared.is_empty() => "anyone".into(),
            0 => return,
            1..=NAMED_CUSTOMERS => left.join(", "),
            count => format!("{} and {} more", left[..NAMED_CUSTOMERS].join(", "), count - NAMED_CUSTOMERS),
        };
        let why = "since no such alert names it for them, or the bank's table lacks them";
        self.warn(*member, format!("nothing was cleared for {whom}, {why}")).await;
    }

    /// `None` if the history is lost, or the roster that says whose it is.
    async fn earlier(&self, manifest: &Manifest, pinned: &Pinned) -> Result<Option<Earlier>, RunError> {
        let (store, contents) = (self.store(), &manifest.contents);
        let Some(kept) = KeptHistory::open(store, manifest).await? else { return Ok(None) };
        let places = self.charter().members.iter().map(|member| contents.place(&member.name)).collect();
        let has_the_same_lives = pinned.lives.is_empty() || contents.lives == Some(pinned.lives.digest());
        if contents.roster == pinned.inputs.roster && has_the_same_lives {
            return Ok(Some(Earlier { kept, places, rows_of: Arc::new(same_rows) }));
        }
        let roster = self.leader.hub.overlay.cache.cut(&bundle::folder(contents.run), contents.roster).await;
        let Some(roster) = unless_lost(roster)? else { return Ok(None) };
        let (earlier, customers) =
            (blocking(|| Roster::from_bytes(roster.file)).await?, pinned.customers.clone());
        let lives = SealedLives::load(store, contents, self.charter()).await?;
        let is_present_life = self.is_present_life(pinned);
        let rows_of = move |rows| {
            let row_of = |customer| {
                earlier
                    .row_of_key(&customer)
                    .filter(|&it| is_present_life(customer, lives.of(earlier.fingerprint(it))))
            };
            customers.keys(rows).map(row_of).collect()
        };
        Ok(Some(Earlier { kept, places, rows_of: Arc::new(rows_of) }))
    }
}

/// The members whose `next` tables contain updates that neither the served version's `track` accounts for, nor what else
/// has been `examined`. No node can tell whose rows those were.
fn doubted(next: &Contents, track: Option<&Track>, mut examined: ExaminedLogs, head: &Head) -> Vec<String> {
    track.iter().for_each(|it| examined.merge(&it.tally().examined));
    let tables = next.members.iter().zip(&next.positions);
    let hiding =
        tables.filter(|&(name, &table)| examined.fall_short_of(name, head.summary.floor(name), table));
    hiding.map(|(name, _)| name.clone()).collect()
}

/// A kept version's history, and how it is carried over to this run.
struct Earlier {
    kept: KeptHistory,
    places: Places,
    /// Given some rows of this run's roster, the same customers' in the same lives.
    rows_of: Arc<dyn Fn(Range<usize>) -> Vec<Option<Row>> + Send + Sync>,
}

/// What has happened since the served version's history was made.
struct Since {
    /// In the order of the rows.
    said: Vec<(Row, MemberId, Said)>,
    /// Those whom the latest version with a history lacks, who may be back.
    leavers: Leavers,
    /// In that version.
    places: Places,
    /// See [`doubted`].
    doubted: MemberSet,
    clearance: Option<Clearance>,
    /// The rows of the customers whom it names.
    chosen: BTreeSet<Row>,
}

#[derive(Clone, Copy)]
enum Said {
    Trace(Trace),
    Peak(Steps),
    /// The peak behind an alert that the served version has no row for.
    Replay(Steps),
    Dispute(Steps),
}

impl Since {
    /// Brings one shard up to date, and returns the roster's rows that were cleared in it.
    fn apply(&self, history: &mut History) -> Vec<Row> {
        let [first, end] = [history.rows().start, history.rows().end].map(|row| row as u32);
        let [from, to] = [first, end].map(|row| self.said.partition_point(|it| it.0.0 < row));
        for &(Row(row), member, said) in &self.said[from..to] {
            match said {
                Said::Trace(trace) => history.take_in(member, Row(row - first), trace),
                Said::Dispute(view) => history.dispute(member, Row(row - first), view),
                Said::Peak(peak) | Said::Replay(peak) => history.raise(member, Row(row - first), peak),
            }
        }
        let cleared = self.clear(history);
        for &(Row(row), member, _) in self.said[from..to].iter().filter(|it| matches!(it.2, Said::Replay(_)))
        {
            history.resume(member, Row(row - first));
        }
        cleared
    }

    /// Gives the leavers who are in this shard of the `roster` their peaks, if they are in the same life.
    fn take_back(&self, history: &mut History, roster: &Roster, is_same_life: impl Fn(Row, &Leaver) -> bool) {
        let rows = history.rows();
        let customers = &roster.fingerprints()[rows.clone()];
        let Some((first, last)) = customers.first().zip(customers.last()) else { return };
        for leaver in self.leavers.among(first.stable()..=last.stable()) {
            for row in roster.rows_with(leaver.stable).filter(|&row| is_same_life(row, &leaver)) {
                for (member, place) in (0..).map(MemberId).zip(&self.places) {
                    let peak = place.map_or(Steps::MIN, |it| leaver.peaks[it.index()]);
                    history.take_back(member, Row(row.0 - rows.start as u32), peak);
                }
            }
        }
    }

    /// Doubts every row of one shard, except those that this same run clears, which it returns.
    fn doubt(&self, history: &mut History) -> Vec<Row> {
        let (rows, mut spared) = (history.rows(), Vec::new());
        for member in self.doubted.iter() {
            let clearance = self.clearance.as_ref().filter(|it| it.member == member && !it.withdrawals);
            for (at, row) in (0..).zip(rows.clone().map(|row| Row(row as u32))) {
                match clearance.is_some_and(|it| it.customers.is_empty() || self.chosen.contains(&row)) {
                    true => spared.push(row),
                    false => history.doubt(member, Row(at)),
                }
            }
        }
        spared
    }

    fn clear(&self, history: &mut History) -> Vec<Row> {
        let Some(Clearance { member, customers, withdrawals }) = &self.clearance else { return Vec::new() };
        let first = history.rows().start as u32;
        let on_roster = |Row(row)| Row(first + row);
        let is_chosen = |row| customers.is_empty() || self.chosen.contains(&on_roster(row));
        let cleared = match withdrawals {
            true => history.clear_withdrawals(*member, is_chosen),
            false => history.clear_alerts(*member, is_chosen),
        };
        cleared.into_iter().map(on_roster).collect()
    }
}

//! Reads the latest checkpoint of the alerts' history back from the bank's store, a shard at a time.
//!
//! A checkpoint is stored beside the version that its run sealed. If any of it is lost, an older checkpoint stands in,
//! with the facts since then and the sealed embeddings of the versions in between.

use std::{ops::Range, sync::Arc};

use bundle::{Bundle, BundleError};
use charter::{Charter, Contents, Digest, Manifest, MemberId, Publication, RunId, Version};
use cluster::{
    blocking,
    cache::Cache,
    folders,
    shards::{Index, Source, Spool},
    store::{StoreError, unless_lost},
    wire,
};
use commit::overlay::Origin;
use data::Roster;
use futures::{StreamExt, TryStreamExt, stream};
use model::alerts::{
    Absent, Alerts, Carried, Coverage, Customers, Journal, Watch, WatchBuilder, WatchPart, Watched,
};
use serde::{Deserialize, Serialize};

use super::{RosterCustomers, former, history_shards, towers_tags};
use crate::{attachments, overlay::erasures::Erasures};

/// The kind of attachment that holds the index of a checkpoint's history, with its [`Header`].
pub const KIND: &str = "alert-history";

/// How many shards become [`WatchPart`]s at once. Each takes a few megabytes, and mostly waits for the store.
const PARTS_AT_ONCE: usize = 24;

/// The folder that holds the shards of a run's checkpoint.
pub fn shards(run: RunId) -> String {
    format!("{}/shards", folders::sealed(run, KIND))
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub coverage: Coverage,
    /// The shards of the [`Absent`].
    pub absent: Vec<Digest>,
    /// Each run and member whose table `tribunal repair void-run` has voided, for as long as that run is kept.
    pub voided: Vec<(RunId, String)>,
    /// The run that was the latest when this one was examined.
    #[serde(default)]
    pub follows: Option<RunId>,
    /// By member, the seed of the sample that its outliers were measured against.
    #[serde(default)]
    pub seeds: Vec<u64>,
    /// If the run cleared anything: each shard's history after that, and before the run's seals. It takes the
    /// checkpoint's place if the run's table is voided, so that the clearing is not voided with it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub before_seals: Vec<Digest>,
}

/// The runs whose checkpoints and seals may be read.
#[derive(Clone)]
pub struct Line {
    /// One version of each run, the latest first.
    pub runs: Vec<Publication>,
    pub beyond: Beyond,
}

/// What is known of versions that were served, and that a restored record lacks.
#[derive(Clone, Copy, PartialEq)]
pub enum Beyond {
    Nothing,
    /// The last of them is the first of the line.
    Named,
    Unknown,
}

/// What it takes to read a checkpoint.
#[derive(Clone)]
pub struct Sources {
    pub cache: Cache,
    pub charter: Arc<Charter>,
    pub erasures: Arc<Erasures>,
}

impl Sources {
    pub async fn customers(
        &self,
        contents: &Contents,
        roster: Roster,
    ) -> Result<Arc<RosterCustomers>, StoreError> {
        Ok(RosterCustomers::load((self.cache.store(), &self.charter, &self.erasures), contents, roster)
            .await?
            .into())
    }

    /// Loads a version's bundle. `None` if the store has lost some of it.
    pub(super) async fn bundle(&self, publication: &Publication) -> Result<Option<Arc<Bundle>>, StoreError> {
        match Bundle::load(&self.cache, &self.charter, publication.clone()).await {
            Ok(bundle) => Ok(Some(bundle.into())),
            Err(BundleError::Store(error)) if !error.is_lost() => Err(error),
            Err(_) => Ok(None),
        }
    }

    /// The header of this version's checkpoint, or `None` if that is lost. An earlier release's is empty.
    async fn header(&self, manifest: &Manifest) -> Result<Option<Header>, StoreError> {
        let file = attachments::load(self.cache.store(), KIND, manifest).await?;
        let header = |file| wire::document(&Index::from_bytes(&file)?.header).ok();
        Ok(file.map(|file| header(file).unwrap_or_default()))
    }

    /// The runs whose tables of this member need not count in this version's checkpoint: those that had been voided when
    /// it was made, and its own if it has kept the history [before its seals](Header::before_seals).
    pub async fn free_of(&self, manifest: &Manifest, member: &str) -> Result<Vec<RunId>, StoreError> {
        let Header { voided, before_seals, .. } = self.header(manifest).await?.unwrap_or_default();
        let own = (!before_seals.is_empty()).then_some(manifest.contents.run);
        Ok(voided.into_iter().filter(|it| it.1 == member).map(|it| it.0).chain(own).collect())
    }

    /// Which facts this version's checkpoint has, or `None` if that is lost.
    pub async fn coverage(&self, manifest: &Manifest) -> Result<Option<Coverage>, StoreError> {
        Ok(self.header(manifest).await?.map(|it| it.coverage))
    }
}

#[derive(Clone)]
struct Checkpoint {
    contents: Contents,
    customers: Arc<RosterCustomers>,
    files: Files,
    header: Header,
    absent: Absent,
}

#[derive(Clone)]
enum Files {
    /// The whole history in one file, as releases before 5.0.0 stored it.
    Whole(bytes::Bytes),
    Sharded(Index),
}

/// The roster and members for which a checkpoint is read. They may differ from those of the run that made it.
#[derive(Clone)]
pub struct Target {
    pub roster: Digest,
    pub customers: Arc<RosterCustomers>,
    pub members: Vec<String>,
}

impl Checkpoint {
    /// Opens a version's checkpoint. `None` if the store has lost it, or the roster that names its rows.
    async fn open(
        sources: &Sources,
        manifest: &Manifest,
        target: &Target,
    ) -> Result<Option<Self>, StoreError> {
        let (cache, contents) = (&sources.cache, manifest.contents.clone());
        let Some(file) = attachments::load(cache.store(), KIND, manifest).await? else { return Ok(None) };
        let mut roster = Some(target.customers.roster.clone());
        if contents.roster != target.roster {
            let file = unless_lost(cache.cut(&bundle::folder(contents.run), contents.roster).await)?;
            roster = blocking(|| Roster::from_bytes(file?.file).ok()).await;
        }
        let Some(roster) = roster else { return Ok(None) };
        let index = Index::from_bytes(&file);
        let header = index.as_ref().map(|it| it.header.clone()).unwrap_or_default();
        let (header, absent) = match wire::document::<Header>(&header) {
            Ok(header) => (header.clone(), load_all(cache, contents.run, &header.absent).await?.map(Absent)),
            Err(_) => {
                let coverage = Coverage { run: contents.run, ..Coverage::default() };
                (Header { coverage, ..Header::default() }, former::absent(sources, &contents, &header).await?)
            }
        };
        let (files, customers) =
            (index.map_or(Files::Whole(file), Files::Sharded), sources.customers(&contents, roster).await?);
        Ok(absent.map(|absent| Self { contents, customers, files, header, absent }))
    }

    /// This checkpoint without its own run's seals, if that run has kept it so.
    fn before_its_seals(&self) -> Self {
        let mut earlier = self.clone();
        if let Files::Sharded(index) = &mut earlier.files {
            index.shards.iter_mut().zip(&self.header.before_seals).for_each(|(shard, &it)| shard.digest = it);
        }
        earlier
    }

    /// Copies into `carried` what this checkpoint has for its range of keys. `None` if a needed shard is lost.
    async fn lay_over(
        self: &Arc<Self>,
        cache: &Cache,
        members: &[String],
        mut carried: Carried,
    ) -> Result<Option<Carried>, StoreError> {
        let (rows, all) = (self.customers.rows_within(&carried.keys()), self.customers.roster.len());
        // Read one shard even if all these customers are new, since every shard holds the members' thresholds.
        let wanted = rows.start.min(all.saturating_sub(1))..rows.end.max(rows.start + 1);
        let places = Arc::new(Vec::from_iter(members.iter().map(|name| self.contents.place(name))));
        let files = match &self.files {
            Files::Whole(file) => vec![(Err(file.clone()), 0..all)],
            Files::Sharded(index) => {
                index.shards.iter().map(|it| Ok(it.digest)).zip(index.row_ranges()).collect()
            }
        };
        for (file, rows) in files.into_iter().filter(|(_, it)| it.start < wanted.end && wanted.start < it.end)
        {
            let file = match file {
                Ok(digest) => unless_lost(cache.store().load(&shards(self.contents.run), digest).await)?,
                Err(whole) => Some(whole),
            };
            let (own, places) = (self.clone(), places.clone());
            let take_over = move || {
                let history = history_shards::read(&file?, own.contents.members.len(), rows.clone()).ok()?;
                let tags = towers_tags(&own.contents);
                let towers = Vec::from_iter(places.iter().map(|it| it.map_or(0, |it| tags[it.index()])));
                carried.take_over(&history.reseated(&places), &own.customers.among(rows), &towers);
                Some(carried)
            };
            let Some(more) = blocking(take_over).await else { return Ok(None) };
            carried = more;
        }
        let own = self.clone();
        Ok(Some(
            blocking(move || {
                let place = |was| places.iter().position(|&it| it == Some(was)).map(|at| MemberId(at as u8));
                carried.take_over_absent(&own.absent, place);
                carried
            })
            .await,
        ))
    }
}

/// Loads these shards of a run's checkpoint and joins them end to end. `None` if one is lost.
pub(super) async fn load_all(
    cache: &Cache,
    run: RunId,
    digests: &[Digest],
) -> Result<Option<bytes::Bytes>, StoreError> {
    let mut all = Spool::new(cache);
    for &digest in digests {
        let Some(shard) = unless_lost(cache.store().load(&shards(run), digest).await)? else {
            return Ok(None);
        };
        all.push(&shard).await;
    }
    all.finish().await.map(Some)
}

/// A run whose seals are laid over a checkpoint.
#[derive(Clone)]
struct Seals {
    bundle: Arc<Bundle>,
    customers: Arc<RosterCustomers>,
    /// The run's own checkpoint, which is read only to void other runs.
    own: Option<Arc<Checkpoint>>,
    /// Whether the journal says which of the voided member's seals were served, where an update might have replaced them.
    has_facts: bool,
}

/// The latest checkpoint that can be read, and the later versions whose own checkpoints are lost.
#[derive(Clone)]
pub struct Recollection {
    sources: Sources,
    pub target: Target,
    /// One version of each run, the latest first.
    line: Vec<Publication>,
    beyond: Beyond,
    /// How many versions at the start of `line` have been passed over.
    lost: usize,
    checkpoint: Option<Arc<Checkpoint>>,
    /// The passed-over versions whose sealed embeddings can still be read, the latest first.
    passed: Vec<Seals>,
    counts_sealed_alerts: bool,
}

impl Recollection {
    /// Finds the first readable checkpoint in `line`. Of its first `skipped` versions, only the seals are read.
    pub async fn open(
        sources: Sources,
        target: Target,
        Line { runs: line, beyond }: Line,
        skipped: usize,
    ) -> Result<Self, StoreError> {
        let mut found = Self {
            sources,
            target,
            line,
            beyond,
            lost: 0,
            checkpoint: None,
            passed: Vec::new(),
            counts_sealed_alerts: true,
        };
        while let Some(publication) = found.line.get(found.lost) {
            if found.lost >= skipped {
                found.checkpoint = Checkpoint::open(&found.sources, &publication.manifest, &found.target)
                    .await?
                    .map(Arc::new);
            }
            if found.checkpoint.is_some() {
                break;
            }
            if let Some(bundle) = found.sources.bundle(publication).await? {
                let customers =
                    found.sources.customers(&publication.manifest.contents, bundle.roster.clone()).await?;
                found.passed.push(Seals { bundle, customers, own: None, has_facts: false });
            }
            found.lost += 1;
        }
        Ok(found)
    }

    /// Falls back to an older checkpoint, once a shard of this one has turned out to be lost.
    pub async fn older(self) -> Result<Self, StoreError> {
        Self::open(self.sources, self.target, Line { runs: self.line, beyond: self.beyond }, self.lost + 1)
            .await
    }

    /// Ignores the chosen runs' seals. It also ignores other runs' sealed alerts, which may rest on those seals. Returns
    /// the coverage of the checkpoint alone too, so that no later table hides a gap in the facts.
    ///
    /// `None` unless the seals of every run since the checkpoint are at hand. Rollbacks can keep an old run while a later
    /// one drops out of the line, and a peak that it set would then pass for a chosen run's.
    pub async fn without(
        mut self,
        is_chosen: impl Fn(RunId) -> bool,
    ) -> Result<Option<(Self, Coverage)>, StoreError> {
        let Some(checkpoint) = self.checkpoint.clone().filter(|_| self.passed.len() == self.lost) else {
            return Ok(None);
        };
        for pair in self.line[..=self.lost].windows(2) {
            let [later, earlier] = [0, 1].map(|at| &pair[at].manifest);
            let follows = self.sources.header(later).await?.and_then(|it| it.follows);
            if follows != Some(earlier.contents.run) && earlier.contents.run.next() != later.contents.run {
                return Ok(None);
            }
        }
        // A checkpoint leaves out the sealed views of updated customers, so its own run's seals are read too.
        let Some(bundle) = self.sources.bundle(&self.line[self.lost]).await? else { return Ok(None) };
        self.counts_sealed_alerts = false;
        self.passed.retain(|it| !is_chosen(it.bundle.publication.manifest.contents.run));
        for Seals { bundle, own, .. } in &mut self.passed {
            *own = Checkpoint::open(&self.sources, &bundle.publication.manifest, &self.target)
                .await?
                .map(Arc::new);
        }
        if is_chosen(checkpoint.contents.run) {
            self.checkpoint = Some(checkpoint.before_its_seals().into());
        } else {
            let customers = checkpoint.customers.clone();
            self.passed.push(Seals { bundle, customers, own: Some(checkpoint), has_facts: false });
        }
        let coverage = self.coverage_from(self.lost);
        Ok(Some((self, coverage)))
    }

    /// Leaves it to the `journal` to say which of the member's seals were served, as far as it can.
    pub fn defer_to(&mut self, journal: &Journal, member: &str) {
        for seals in &mut self.passed {
            seals.has_facts = journal.has_caught_up(seals.bundle.publication.version, member);
        }
    }

    pub fn is_latest(&self) -> bool {
        self.lost == 0
    }

    /// The version whose checkpoint is in use, if any could be read.
    pub fn version(&self) -> Option<Version> {
        self.line.get(self.lost).map(|it| it.version)
    }

    pub fn voided(&self) -> Vec<(RunId, String)> {
        self.checkpoint.iter().flat_map(|it| it.header.voided.clone()).collect()
    }

    /// Which facts and updates the checkpoint accounts for. The updates that a run's table contains count too, since
    /// that run has already doubted every customer whose leap they could hide.
    pub fn coverage(&self) -> Coverage {
        self.coverage_from(0)
    }

    /// Like [`Self::coverage`], but without the tables of the `skipped` latest runs.
    fn coverage_from(&self, skipped: usize) -> Coverage {
        let mut coverage = self.checkpoint.as_ref().map(|it| it.header.coverage.clone()).unwrap_or_default();
        for origin in self
            .line
            .iter()
            .take(self.lost + 1)
            .skip(skipped)
            .map(|it| Origin::of(it, &self.sources.charter.label_holder))
        {
            origin.members.iter().zip(&origin.cursors).for_each(|(name, it)| coverage.advance(name, &it.log));
        }
        coverage
    }

    /// Whether the latest checkpoint is lost and nothing tells which alerts stood in it. Two things can tell: a
    /// coordinator's copy of those alerts, or an older checkpoint with the seals of every version since.
    ///
    /// If the record has lost versions too, it takes both that copy and the last one's seals, which have its peaks. The
    /// seals of earlier ones cannot be found, so the numbers must also leave no room for such a run.
    pub fn is_blind(&self, journal: &Journal) -> bool {
        let has_its_seals =
            || self.passed.first().is_some_and(|it| it.bundle.publication.version == self.line[0].version);
        let is_the_only_one = || {
            let (last, kept) = (&self.line[0], self.line.get(1));
            last.version.0 == kept.map_or(0, |it| it.version.0) + 1
                || kept.is_some_and(|it| it.manifest.contents.run.next() == last.manifest.contents.run)
        };
        if self.beyond == Beyond::Unknown
            || self.beyond == Beyond::Named && self.lost > 0 && !(has_its_seals() && is_the_only_one())
        {
            return true;
        }
        let Some(latest) = self.line.first().filter(|_| self.lost > 0) else { return false };
        let has_a_start =
            self.checkpoint.is_some() || self.line.last().is_some_and(|it| it.version == Version(1));
        let has_a_copy = journal.iter().any(|(id, _)| id.copy_of >= Some(latest.manifest.contents.run));
        !(has_a_copy || has_a_start && self.passed.len() == self.lost)
    }

    async fn empty(&self, rows: Range<usize>) -> Carried {
        let (customers, members) = (self.target.customers.clone(), self.target.members.len());
        blocking(move || {
            Carried::new(members, rows.start, customers.among(rows.clone()), customers.keys(&rows))
        })
        .await
    }

    /// What is remembered of these rows of the target, without the journal's facts. `None` if some of it is lost.
    pub async fn carry(&self, rows: Range<usize>) -> Result<Option<Carried>, StoreError> {
        let (mut carried, members) = (self.empty(rows.clone()).await, self.target.members.clone());
        if let Some(checkpoint) = &self.checkpoint {
            let Some(laid) = checkpoint.lay_over(&self.sources.cache, &members, carried).await? else {
                return Ok(None);
            };
            carried = laid;
        }
        let (passed, counts_alerts) = (self.passed.clone(), self.counts_sealed_alerts);
        let mut owns = Vec::new();
        for Seals { own, .. } in &passed {
            owns.push(match own {
                Some(own) => {
                    own.lay_over(&self.sources.cache, &members, self.empty(rows.clone()).await).await?
                }
                None => None,
            });
        }
        let take_in_seals = move || {
            for (nth, Seals { bundle, customers, has_facts, .. }) in passed.iter().enumerate().rev() {
                let rows = customers.rows_within(&carried.keys());
                let (alerts, width) = (bundle.alerts.values(rows.clone()), bundle.layout.alert_bytes());
                for (member, name) in (0..).map(MemberId).zip(&members) {
                    let Some(was) = bundle.publication.manifest.contents.place(name) else { continue };
                    let views = bundle.heads.views(was, &bundle.members[was.index()].values(rows.clone()));
                    for ((row, view), alerts) in rows.clone().zip(views).zip(alerts.chunks(width)) {
                        // Only the latest seal's alerts count, since its run has ended any that it did not seal again.
                        let has_a_replay =
                            counts_alerts && nth == 0 && Alerts::from_bytes(alerts).replay.contains(was);
                        let customer = customers.at(charter::Row(row as u32));
                        match &owns[nth] {
                            Some(own) => {
                                carried.take_in_served_seal((own, *has_facts), customer, member, view)
                            }
                            None => carried.take_in_seal(customer, member, view, has_a_replay),
                        }
                    }
                }
            }
            carried
        };
        Ok(Some(blocking(take_in_seals).await))
    }

    /// Builds what judges the rows that the target's version serves. This reads every embedding, which takes seconds at full
    /// size. `None` if some of the checkpoint is lost.
    pub async fn watch(&self, bundle: Arc<Bundle>, is_blind: bool) -> Result<Option<Watch>, StoreError> {
        let (cache, manifest) = (&self.sources.cache, &bundle.publication.manifest);
        let is_rollback = self.line[0].manifest.contents.run != manifest.contents.run;
        let own = match is_rollback {
            true => Checkpoint::open(&self.sources, manifest, &self.target).await?.map(Arc::new),
            false => None,
        };
        let part = async |rows: Range<usize>| {
            let own = async {
                let Some(own) = &own else { return Ok(None) };
                let empty = self.empty(rows.clone()).await;
                Ok(own.lay_over(cache, &self.target.members, empty).await?.map(|it| it.history))
            };
            let (Some(carried), own) = tokio::try_join!(self.carry(rows.clone()), own)? else {
                return Ok(None);
            };
            let sealed = own.or_else(|| (!is_rollback && self.is_latest()).then(|| carried.history.clone()));
            let bundle = bundle.clone();
            let part = move || {
                let embeddings = Vec::from_iter(bundle.members.iter().map(|it| it.values(rows.clone())));
                let (absent, alerts) = (carried.absent(), bundle.alerts.values(rows));
                (
                    WatchPart::new(&bundle.heads, &embeddings, &alerts, carried.history, sealed.as_ref()),
                    absent,
                )
            };
            Ok::<_, StoreError>(Some(blocking(part).await))
        };
        let mut parts = stream::iter(Vec::from_iter(bundle.roster.shards().into_iter().map(part)))
            .buffered(PARTS_AT_ONCE);
        let mut builder = WatchBuilder::new(self.target.members.len(), bundle.roster.len());
        let (mut table, mut absent) = (Spool::new(cache), Spool::new(cache));
        while let Some(part) = parts.try_next().await? {
            let Some((part, leavers)) = part else { return Ok(None) };
            table.push(&part.table).await;
            absent.push(&leavers).await;
            builder = blocking(move || builder.and(part)).await;
        }
        drop(parts);
        let (table, checkpoint) = (table.finish().await?, (Absent(absent.finish().await?), self.coverage()));
        let Target { customers, members, .. } = self.target.clone();
        let own = own.or(self.checkpoint.clone().filter(|it| it.contents.run == manifest.contents.run));
        let finish = move || {
            let Bundle { publication, heads, roster, .. } = &*bundle;
            // The run's own seed gives its very boundary, so a row that is sent again unchanged is no new outlier. Failing
            // that the nonce serves, since no member is told it either.
            let nonce = u64::from_le_bytes(std::array::from_fn(|at| publication.heads.nonce.0[at]));
            let boundary = |id: MemberId| {
                let seed =
                    own.as_ref().and_then(|it| it.header.seeds.get(id.index()).copied()).unwrap_or(nonce);
                heads.boundary(id, roster.len(), |row| bundle.members[id.index()].values(row..row + 1), seed)
            };
            let watched = Watched {
                version: publication.version,
                members,
                towers: towers_tags(&publication.manifest.contents),
                boundaries: bundle.charter.everyone().iter().map(boundary).collect(),
                boundary_number: publication.manifest.contents.run.0 as u16,
                customers,
                is_rollback,
                is_blind,
            };
            builder.finish(heads.clone(), watched, table, checkpoint)
        };
        Ok(Some(blocking(finish).await))
    }
}

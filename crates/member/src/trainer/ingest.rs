//! From the member's file to a table in its store. The run then reads only the table, so the file
//! is free to change. The table stays for as long as its version, whose reasons come from it. A history
//! is read in the same way, into a second table that goes when the run ends. A dated one is [joined](super::joining).

use std::sync::Arc;

use charter::{Digest, Lives, RunId};
use cluster::{blocking, folders, store::unless_lost, wire};
use commit::Ingested;
use data::{HISTORY, Labelled, Months, Preprocessing};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use updates::{
    rule::Contains,
    tables::{MembersLog, TableError},
};

use super::{
    binning::Sorted,
    check::Checked,
    reading::{Files, History, Wanted},
    session::{Material, Rows, Session},
};
use crate::{
    archive::TableId,
    error::TrainerError,
    listing::{Listing, Part},
    nulls, signed,
    strangers::Strangers,
    tables::TableRef,
    waiting::{Hints, Waiting},
};

#[derive(Clone, Copy, PartialEq)]
pub struct Order {
    pub roster: Digest,
    /// The roster's [`Lives`], unless nobody has returned from an erasure.
    pub lives: Option<Digest>,
    /// See [`Roster::tags`].
    pub tags: Option<Digest>,
    /// The roster of the history, if the run is to learn from one.
    pub history: Option<Digest>,
    /// If that roster is of loans, their [`Months`].
    pub months: Option<Digest>,
    pub labelled: Digest,
    pub epochs: Option<u32>,
    /// An earlier version's preprocessing, to use instead of fitting anew.
    pub preprocessing: Option<(RunId, Digest)>,
    pub pinned: Option<Ingested>,
    pub accept_change: bool,
    /// The run that sealed the served version, by the bank's word.
    pub served_run: Option<RunId>,
    /// At the bank, a digest of the tables that the coordinator has read.
    pub sources: Option<Digest>,
}

/// The work of turning the files into stored tables. It belongs to the run and not to a term, because any member
/// can end a term, and could then choose when this one reads its files.
#[derive(Default)]
pub struct Storing(Mutex<Option<(RunId, Order, Stored)>>);

type Stored = Shared<BoxFuture<'static, Result<(Ingested, Vec<String>), Status>>>;

impl Storing {
    /// Begins the work, unless an earlier call has.
    fn join(&self, session: &Arc<Session>, order: Order) -> Stored {
        let mut latest = self.0.lock();
        latest.take_if(|(run, begun, _)| (*run, *begun) != (session.run, order));
        let begin = || {
            let (run, session) = (session.run, session.clone());
            let work = AbortOnDropHandle::new(tokio::spawn(async move { session.read_files(&order).await }));
            (run, order, async { Ok(work.await.map_err(TrainerError::from)??) }.boxed().shared())
        };
        latest.get_or_insert_with(begin).2.clone()
    }

    pub fn abandon(&self, through: RunId) {
        self.0.lock().take_if(|(run, ..)| *run <= through);
    }
}

struct Loaded {
    preprocessing: Preprocessing,
    current: Rows,
    history: Option<Rows>,
}

impl Session {
    /// Reads the member's tables for this term, and returns their digests with any warnings about the data.
    pub async fn ingest(self: &Arc<Self>, order: Order) -> Result<(Ingested, Checked), TrainerError> {
        let kept = match order.pinned {
            Some(pinned) => {
                self.load_tables(pinned, &order).await?.map(|tables| (pinned, tables, Vec::new()))
            }
            None => None,
        };
        let (ingested, Loaded { preprocessing, current, history }, doubts) = match kept {
            Some(kept) => kept,
            None => self.make_tables(&order).await.inspect_err(|_| self.home.storing.abandon(self.run))?,
        };
        self.refuse_if_graded(&preprocessing).await?;
        let training = history.as_ref().unwrap_or(&current);
        let (file, roster) = (self.input(order.labelled).await?.file, training.roster.clone());
        let labelled = blocking(move || Labelled::from_bytes(file, &roster)).await?;
        let months = match order.months {
            Some(digest) => Some(Months::from_bytes(self.months(digest).await?.file, &training.roster)?),
            None => None,
        };
        let (roster_digest, lives, epochs) = (order.roster, order.lives, order.epochs);
        let material = Material {
            roster_digest,
            lives,
            labelled,
            epochs,
            ingested,
            preprocessing,
            current,
            history,
            months,
        };
        let mut checked = self.check(&material, &order).await?;
        for doubt in doubts {
            tracing::warn!(run = self.run.0, %doubt, "the table is doubtful");
            checked.warnings.push(doubt);
        }
        let open = || {
            self.end_if_graded(&material.preprocessing);
            material.into()
        };
        Ok((self.material.get_or_init(open).ingested, checked))
    }

    async fn make_tables(
        self: &Arc<Self>,
        order: &Order,
    ) -> Result<(Ingested, Loaded, Vec<String>), TrainerError> {
        let (ingested, doubts) = self.home.storing.join(self, *order).await?;
        if order.pinned.is_some_and(|pinned| pinned != ingested) {
            return Err(TrainerError::TableLost);
        }
        let tables = self.load_tables(ingested, order).await?;
        Ok((ingested, tables.ok_or(TrainerError::TableNotKept)?, doubts))
    }

    fn current_folder(&self) -> String {
        folders::sealed(self.run, "table")
    }

    fn history_folder(&self, order: &Order) -> String {
        if order.months.is_some() { folders::joined(self.run) } else { folders::scratch(self.run, HISTORY) }
    }

    /// This copy of the listing goes when the run ends, and so the table can no longer be opened. It stays for its
    /// version's reasons, but may hold columns that the member has since stopped sharing.
    fn listing_folder(&self) -> String {
        folders::scratch(self.run, "listing")
    }

    /// `None` if any part of a table is lost. The digests are the bank's word, so they are looked for only
    /// among the listings, and everything else is found through the listing.
    async fn load_tables(&self, ingested: Ingested, order: &Order) -> Result<Option<Loaded>, TrainerError> {
        let load = async |folder: String, digest| unless_lost(self.store().load(&folder, digest).await);
        let Some(listing) = load(self.listing_folder(), ingested.table).await? else { return Ok(None) };
        let Listing { preprocessing, current, history, months, position, .. } = wire::document(&listing)?;
        let rosters = (current.roster, history.as_ref().map(|history| history.roster), months);
        if (rosters, preprocessing, position)
            != ((order.roster, order.history, order.months), ingested.preprocessing, ingested.position)
        {
            return Err(TrainerError::OtherRoster);
        }
        if !self.store_holds(ingested, order.lives).await?
            || order.pinned.is_some() && !self.is_roster_intact(order.roster).await?
        {
            return Ok(None);
        }
        let Some(preprocessing) = load(folders::sealed(self.run, "preprocessing"), preprocessing).await?
        else {
            return Ok(None);
        };
        let preprocessing: Preprocessing = wire::document(&preprocessing)?;
        let rows = async |Part { roster, shards, records, profile }, folder: String| {
            let stored = TableRef { folder, preprocessing: (self.run, ingested.preprocessing), shards };
            let table = if self.home.crew.workers().is_empty() {
                match stored.load(self.home.crew.shop(), || self.home.note_headway()).await {
                    Err(TrainerError::Store(error)) if error.is_lost() => return Ok(None),
                    table => Some(Arc::new(table?)),
                }
            } else if order.pinned.is_some() && !self.discard_damaged_shards(&stored).await? {
                // A worker that meets a damaged shard only ends the term. This is where the next one mends it.
                return Ok(None);
            } else {
                None
            };
            let roster = self.roster(roster).await?;
            Ok::<_, TrainerError>(Some(Rows { roster, table, stored, records, profile }))
        };
        let Some(current) = rows(current, self.current_folder()).await? else { return Ok(None) };
        let history = match history {
            Some(history) => rows(history, self.history_folder(order)).await?.map(Some),
            None => Some(None),
        };
        Ok(history.map(|history| Loaded { preprocessing, current, history }))
    }

    /// Whether the store itself, and not only the cache, has all of the table that a version will need. The shards
    /// are only looked for.
    pub async fn store_holds(&self, ingested: Ingested, lives: Option<Digest>) -> Result<bool, TrainerError> {
        let load = async |kind, digest| {
            unless_lost(self.store().load(&folders::sealed(self.run, kind), digest).await)
        };
        let Some(listing) = load("listing", ingested.table).await? else { return Ok(false) };
        let Listing { preprocessing, current, .. } = wire::document(&listing)?;
        if let Some(lives) = lives
            && load("lives", lives).await?.is_none()
        {
            return Ok(false);
        }
        let lists = async |folder: String, shards: Vec<Digest>| {
            let stored = self.store().list(&folder).await?;
            Ok::<_, TrainerError>(
                shards.iter().all(|it| stored.binary_search(&format!("{folder}/{it}")).is_ok()),
            )
        };
        let (rosters, id) =
            (folders::sealed(self.run, "roster"), TableId { run: self.run, listing: ingested.table });
        let Some(roster) = unless_lost(self.store().pieces(&rosters, current.roster).await)? else {
            return Ok(false);
        };
        Ok(lists(self.current_folder(), current.shards).await?
            && lists(rosters, roster).await?
            && load("preprocessing", preprocessing).await?.is_some()
            && Waiting::is_stored(self.store(), id).await?
            && (!self.keeps_strangers() || Strangers::are_stored(self.store(), id).await?))
    }

    /// Reads the version's roster back from the store.
    pub async fn is_roster_intact(&self, roster: Digest) -> Result<bool, TrainerError> {
        let folder = folders::sealed(self.run, "roster");
        Ok(unless_lost(self.store().verify_noting(&folder, roster, || self.home.note_headway()).await)?
            .is_some())
    }

    /// The roster goes to the store while the tables are being made.
    async fn read_files(&self, order: &Order) -> Result<(Ingested, Vec<String>), TrainerError> {
        Box::pin(self.count_new_ids(order)).await?;
        let keep_roster = async {
            // Once its shards are joined, the term has its only copy.
            self.roster(order.roster).await?;
            let (folder, early) =
                (folders::sealed(self.run, "roster"), self.home.take_early_shards(self.run).await?);
            for digest in [order.roster].into_iter().chain(order.tags) {
                self.input(digest).await?.save_all_but(&early, self.store(), &folder).await?;
            }
            Ok(())
        };
        Ok(tokio::try_join!(Box::pin(self.store_tables(order)), keep_roster)?.0)
    }

    async fn store_tables(&self, order: &Order) -> Result<(Ingested, Vec<String>), TrainerError> {
        // Reading takes as much room as the table, so the disk may not also hold an interrupted attempt's shards.
        let folders = [self.current_folder(), self.history_folder(order)];
        self.home.cache.retain(|cached| folders.iter().all(|folder| folder != cached)).await;

        self.refuse_undated_history(order).await?;
        let wanted =
            Wanted { run: self.run, history: order.history.is_some(), preprocessing: order.preprocessing };
        let save = async |kind, bytes| self.store().save(&folders::sealed(self.run, kind), bytes).await;
        let files = self.seek_former_rows(self.home.read(wanted).await?, order).await?;
        let Files { preprocessing, current, history, sources, contains, warning, mut withheld, left_out } =
            files;
        let source = current.digest;
        // A table that is pinned already is compared with its pin instead.
        if order.pinned.is_none() && order.sources.is_some_and(|read| Some(read) != sources) {
            return Err(TrainerError::TwoReadings);
        }
        let log = self.home.read_log().await?;
        self.require_readable_updates(order, &preprocessing, &log, &contains).await?;
        let preprocessing = save("preprocessing", wire::json(&preprocessing)).await?;
        let lives = self.keep_lives(order).await?;
        let roster = self.roster(order.roster).await?;
        withheld.retain(|it, _| !lives.of(it).is_empty() && roster.row_of_key(it).is_some());
        let returns = self.warn_of_returns(withheld.values().flatten().count());
        let missing = returns.into_iter().chain(self.warn_of_left_out(left_out.len()));
        let erased = self.keeps_strangers().then(|| (log.clone(), lives.clone()));
        let erased = blocking(move || erased.map(|(log, lives)| log.standing_erased(&lives))).await;
        let (hints, volumes) =
            self.strangers(&current, (order.roster, preprocessing), erased.as_ref()).await?;
        let (current, waiting) = self.waiting(current, order, log, (contains.clone(), hints, lives)).await?;
        let (current, mut doubts) =
            self.shard(current, (order.roster, preprocessing), self.current_folder()).await?;
        let (history, more): (Option<_>, Option<_>) = match (history.zip(order.history), order.months) {
            (Some((History::Undated(file), roster)), None) => {
                Some(self.shard(*file, (roster, preprocessing), self.history_folder(order)).await?)
            }
            (Some((History::Dated(table, dates), roster)), Some(months)) => Some(
                Box::pin(self.join(
                    (*table, dates, &current.profile),
                    (roster, months),
                    preprocessing,
                    order.served_run,
                ))
                .await?,
            ),
            (Some((History::Dated(..), _)), None) => return Err(TrainerError::NoLoans),
            (_, Some(_)) => return Err(TrainerError::HistoryUndated),
            (None, None) => None,
        }
        .unzip();
        doubts.retain(|doubt| more.iter().all(|more| !more.contains(doubt)));
        doubts.extend(more.into_iter().flatten());
        let salt = Digest(*self.home.secret.derive("listings' salt").expose());
        let (position, tags, months) = (contains.highest_position(), order.tags, order.months);
        let listing =
            wire::json(&Listing { preprocessing, current, history, months, position, contains, tags, salt });
        let table = save("listing", listing.clone()).await?;
        let id = TableId { run: self.run, listing: table };
        self.store().save(&id.sources(), wire::json(&source)).await?;
        if self.keeps_strangers() {
            volumes.file_under(self.store(), id).await?;
        }
        waiting.with(withheld, left_out).save(self.store(), id).await?;
        self.store().save(&self.listing_folder(), listing).await?;
        let doubts = warning.into_iter().chain(missing).chain(doubts).collect();
        Ok((Ingested { preprocessing, table, position }, doubts))
    }

    fn warn_of_returns(&self, withheld: usize) -> Option<String> {
        let member = self.charter().name(self.member());
        (withheld > 0).then(|| {
            format!(
                "it is missing for {withheld} of the customers who were erased and added again, since nothing shows \
                 that its table is as new as its last updates for them; state the table's `contains_updates`, or send \
                 rows for those whom `export new-customers --member {member}` lists"
            )
        })
    }

    fn warn_of_left_out(&self, customers: usize) -> Option<String> {
        let member = self.charter().name(self.member());
        (customers > 0).then(|| {
            format!(
                "its table has no row for {customers} of those whose updates it is said to contain, so it is missing for \
                 any of them who are customers; export them too, or send rows or withdrawals for those whom \
                 `export new-customers --member {member}` lists"
            )
        })
    }

    /// Updates were checked against the columns of the version that was served, and new preprocessing may have others.
    async fn require_readable_updates(
        &self,
        order: &Order,
        preprocessing: &Preprocessing,
        log: &MembersLog,
        table: &Contains,
    ) -> Result<(), TrainerError> {
        let accepted = match order.served_run {
            _ if order.pinned.is_some() => 0,
            // Only a `train` halts on such an update, so the operator of a refresh has accepted something else.
            _ if order.accept_change && order.preprocessing.is_none() => log.position(),
            Some(served) => nulls::accepted_through(self.store(), served).await?,
            None => 0,
        };
        // These differ only if the run adopts a candidate's weights.
        let with_the_bins = match order.preprocessing {
            Some((run, _)) => nulls::accepted_through(self.store(), run).await?,
            None => 0,
        };
        nulls::accept_through(self.store(), self.run, accepted.max(with_the_bins)).await?;
        if order.preprocessing.is_some() || order.pinned.is_some() || order.accept_change {
            return Ok(());
        }
        let served = self.served_preprocessing(order).await?;
        let column = log.unreadable_column(table, preprocessing, served, accepted).await;
        let member = self.charter().name(self.member()).into();
        column
            .map_err(TrainerError::Log)?
            .map_or(Ok(()), |column| Err(TrainerError::UnreadableUpdate { column, member }))
    }

    /// There is none if this member has not signed the served version, or its store has lost it.
    async fn served_preprocessing(&self, order: &Order) -> Result<Option<Preprocessing>, TrainerError> {
        let manifests = signed::manifests(self.store()).await.map_err(TrainerError::Log)?;
        let served = manifests.iter().map(|it| &it.contents).find(|it| Some(it.run) == order.served_run);
        let Some((served, member)) =
            served.and_then(|it| Some((it, it.place(self.home.node.identity.name())?)))
        else {
            return Ok(None);
        };
        let (folder, digest) =
            (folders::sealed(served.run, "preprocessing"), served.preprocessing[member.index()]);
        let json = unless_lost(self.store().load(&folder, digest).await)?;
        Ok(json.map(|json| wire::document(&json)).transpose()?)
    }

    /// The roster comes from the coordinator's reading of the bank's table and log, and `table` from this one. If they
    /// differ, a customer whom the bank has added could be neither on the roster nor among the later updates.
    async fn waiting(
        &self,
        Sorted { file, runs, digest }: Sorted,
        order: &Order,
        log: MembersLog,
        (table, hints, lives): (Contains, Hints, Lives),
    ) -> Result<(Sorted, Waiting), TrainerError> {
        let roster = self.roster(order.roster).await?;
        let must_agree =
            self.member() == self.charter().bank() && (table != Contains::NOTHING || !lives.is_empty());
        let keeps_strangers = self.keeps_strangers();
        let read = runs.read(file, move |file| {
            let agrees = || log.agrees_with(&roster, &lives, file, &table).map_err(TableError::Lost);
            if must_agree && !agrees()?? {
                return Err(TrainerError::TwoReadings);
            }
            Ok(Waiting::of(&log, file, table.clone(), &roster, &lives, (hints.clone(), keeps_strangers))?)
        });
        let (file, waiting) = read.await?;
        Ok((Sorted { file, runs, digest }, waiting))
    }

    /// The bank's table is the roster, less those who are erased.
    fn keeps_strangers(&self) -> bool {
        self.member() != self.charter().bank()
    }

    async fn keep_lives(&self, order: &Order) -> Result<Lives, TrainerError> {
        let Some(digest) = order.lives else { return Ok(Lives::default()) };
        let file = self.input(digest).await?.file;
        let lives = Lives::from_bytes(&file).map_err(|error| Status::invalid_argument(error.to_string()))?;
        self.store().save(&folders::sealed(self.run, "lives"), file).await?;
        Ok(lives)
    }
}

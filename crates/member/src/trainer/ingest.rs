//! From the member's file to a table in its store. The run then reads only the table, so the file
//! is free to change. The table stays for as long as its version, whose reasons come from it.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use charter::{Digest, RunId};
use cluster::{blocking, folders, store::unless_lost, wire};
use commit::Ingested;
use data::{Doubt, Labelled, Preprocessing, Profile, Roster, Source, Table};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;

use super::session::{Material, Session};
use crate::{error::TrainerError, listing::Listing};

/// How many shards are on their way to or from the store at once.
const PARALLEL_SHARDS: usize = 8;

pub struct Order {
    pub roster: Digest,
    pub labelled: Digest,
    pub epochs: Option<u32>,
    /// An earlier version's, to use instead of fitting anew.
    pub preprocessing: Option<(RunId, Digest)>,
    pub pinned: Option<Ingested>,
    pub accept_change: bool,
}

/// A table, as it comes from the store.
struct Loaded {
    preprocessing: Preprocessing,
    profile: Profile,
    table: Table,
}

/// Stops the reading of a file once nobody waits for it.
#[derive(Default)]
struct CancelOnDrop(Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Session {
    /// Also returns the warnings that the data draws.
    pub async fn ingest(&self, order: Order) -> Result<(Ingested, Vec<String>), TrainerError> {
        let roster = Roster::from_bytes(self.input(order.roster).await?)?;
        self.store().save(&folders::sealed(self.run, "roster"), roster.to_bytes()).await?;
        let labelled = Labelled::from_bytes(self.input(order.labelled).await?, &roster)?;
        let kept = match order.pinned {
            Some(pinned) => {
                self.load_table(pinned, order.roster).await?.map(|table| (pinned, table, Vec::new()))
            }
            None => None,
        };
        let (ingested, Loaded { preprocessing, profile, table }, doubts) = match kept {
            Some(kept) => kept,
            None => self.make_table(&roster, &order).await?,
        };
        let mut warnings = self.check(&profile, &order).await?;
        for doubt in doubts {
            tracing::warn!(run = self.run.0, %doubt, "a column is doubtful");
            warnings.push(doubt.to_string());
        }
        let (roster_digest, epochs) = (order.roster, order.epochs);
        let material =
            Material { roster_digest, roster, labelled, epochs, ingested, preprocessing, profile, table };
        Ok((self.material.get_or_init(|| material.into()).ingested, warnings))
    }

    async fn make_table(
        &self,
        roster: &Roster,
        order: &Order,
    ) -> Result<(Ingested, Loaded, Vec<Doubt>), TrainerError> {
        let (ingested, doubts) = self.read_file(roster.clone(), order).await?;
        if order.pinned.is_some_and(|pinned| pinned != ingested) {
            return Err(TrainerError::TableLost);
        }
        let table = self.load_table(ingested, order.roster).await?;
        Ok((ingested, table.ok_or(TrainerError::TableNotKept)?, doubts))
    }

    /// `None` if any part of the table is lost. The digests are the bank's word, so they are looked for only
    /// among the listings, and everything else is found through the listing.
    async fn load_table(&self, ingested: Ingested, roster: Digest) -> Result<Option<Loaded>, TrainerError> {
        let load = async |kind, digest| {
            unless_lost(self.store().load(&folders::sealed(self.run, kind), digest).await)
        };
        let Some(listing) = load("listing", ingested.table).await? else { return Ok(None) };
        let listing: Listing = wire::document(&listing)?;
        if (listing.roster, listing.preprocessing) != (roster, ingested.preprocessing) {
            return Err(TrainerError::OtherRoster);
        }
        let (cache, folder) = (&self.home.cache, folders::sealed(self.run, "table"));
        let shards = stream::iter(listing.shards).map(|shard| cache.load(&folder, shard));
        let shards = unless_lost(shards.buffered(PARALLEL_SHARDS).try_collect().await)?;
        let preprocessing = load("preprocessing", listing.preprocessing).await?;
        let Some((shards, preprocessing)) = shards.zip(preprocessing) else { return Ok(None) };
        let preprocessing: Preprocessing = wire::document(&preprocessing)?;
        let table = Table::new(preprocessing.clone(), shards)?;
        Ok(Some(Loaded { preprocessing, profile: listing.profile, table }))
    }

    async fn read_file(&self, roster: Roster, order: &Order) -> Result<(Ingested, Vec<Doubt>), TrainerError> {
        let earlier: Option<Preprocessing> = match order.preprocessing {
            Some((run, digest)) => {
                let json = self.store().load(&folders::sealed(run, "preprocessing"), digest).await;
                Some(wire::document(&json.map_err(TrainerError::irreplaceable)?)?)
            }
            None => None,
        };
        // Reading takes as much room as the table, so the disk may not also hold an interrupted attempt's shards.
        let (cache, folder) = (&self.home.cache, folders::sealed(self.run, "table"));
        cache.retain(|cached| cached != folder).await;

        let (home, name) = (self.home.clone(), self.charter().name(self.member()).to_owned());
        let (cancel, (sender, mut shards)) = (CancelOnDrop::default(), mpsc::channel(1));
        let cancelled = cancel.0.clone();
        let read = blocking(move || {
            let is_label_holder = name == home.node.charter.label_holder;
            // The heads read the application fields from each request. A tower would add the last loan's.
            let fields = if is_label_holder { &home.node.charter.application[..] } else { &[] };
            let is_left_out =
                |column: &str| fields.iter().any(|field| field == column) || home.node.charter.bans(column);
            let source = Source::find(&home.data, &name)?.without(is_left_out);
            let preprocessing = match earlier {
                Some(earlier) => earlier,
                None => Preprocessing::fit(&source, is_label_holder)?.salted(&home.secret),
            };
            let emit = |shard| sender.blocking_send(shard).map_err(|_| io::ErrorKind::Interrupted.into());
            let findings =
                data::ingest(&source, &roster, &preprocessing, &home.node.data_dir, &cancelled, emit)?;
            Ok::<_, TrainerError>((preprocessing, findings))
        });

        let saved = stream::poll_fn(move |context| shards.poll_recv(context))
            .map(|shard| cache.save(&folder, shard))
            .buffered(PARALLEL_SHARDS)
            .err_into();
        let ((preprocessing, (profile, doubts)), shards) = tokio::try_join!(read, saved.try_collect())?;
        let save = async |kind, json| self.store().save(&folders::sealed(self.run, kind), json).await;
        let preprocessing = save("preprocessing", wire::json(&preprocessing)).await?;
        let salt = Digest(*self.home.secret.derive("listings' salt").expose());
        let listing = Listing { roster: order.roster, preprocessing, shards, profile, salt };
        Ok((Ingested { preprocessing, table: save("listing", wire::json(&listing)).await? }, doubts))
    }
}

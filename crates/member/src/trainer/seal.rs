//! Committing to a version: sealing every customer's embedding, and signing the manifest.

use std::{ops::Range, pin::pin, sync::Arc};

use bundle::{Sealer, Subject};
use bytes::Bytes;
use charter::{Contents, Digest, LogCursor, Manifest, Seal, Secret, Signature, Version};
use cluster::{blocking, folders, shards::Spool, store::unless_lost, wire, work::Blob};
use futures::{StreamExt, TryStreamExt, stream};
use model::{Towers, alerts::Records};
use updates::tables::{MembersLog, require_later_updates};

use super::{
    seal_tasks::{Checking, Sealed, Sealing},
    session::{Material, Rows, Session},
};
use crate::{disclosure::View, error::TrainerError, signed, tables::TableRef, waiting};

/// For each worker, how many shards may be in hand or wait for an earlier one.
const SHARDS_AHEAD: usize = 4;

impl Session {
    /// Returns every customer's embedding, a bit for each that says whether this member holds a record of them, and the
    /// key to the seal's salts.
    pub async fn seal(&self, contents: &Contents) -> Result<(Bytes, Bytes, Secret), TrainerError> {
        let (material, (towers_digest, towers)) = (self.material()?, self.frozen()?);
        let (at, members) = (self.member().index(), self.charter().members.len());
        // A signed manifest is kept outside the store's quota, so it may not be padded.
        let lists = |digests: &[Digest], own| digests.len() == members && digests[at] == own;
        let as_made = (contents.run, contents.charter, contents.roster)
            == (self.run, self.charter().digest(), material.roster_digest)
            && contents.members == self.charter().member_names()
            && contents.salt == material.current.roster.salt()
            && contents.lives.is_some()
            && contents.lives_file() == material.lives
            && lists(&contents.towers, towers_digest)
            && lists(&contents.preprocessing, material.ingested.preprocessing)
            && lists(&contents.tables, material.ingested.table)
            && contents.positions.len() == members
            && contents.positions[at] == material.ingested.position;
        if !as_made {
            return Err(TrainerError::OtherContents);
        }

        let salt_key = self.home.secret.derive(&format!("salts for {}", contents.digest()));
        let sealing = async {
            let width = self.layout.embedding_bytes(self.member());
            let sealer = Sealer::new(contents, Subject::Embeddings(self.member()), &salt_key, width);
            let (values, records, seal) =
                self.seal_shards(&material, (towers_digest, towers), sealer).await?;
            let (roster, sealed) = (material.current.roster.clone(), values.clone());
            let (view, records) = blocking(move || (View::of(&roster, &records, &sealed), records)).await;
            view.keep(self.store(), towers_digest).await?;
            Ok((values, records, seal))
        };
        // Reading the table back mostly waits for the store, and embedding it needs only the processor.
        let ((values, records, seal), _) =
            tokio::try_join!(sealing, self.discard_damaged_shards(&material.current.stored))?;
        // The embedders need this charter to round the version's updates, whatever is amended later.
        self.store().save(&folders::sealed(self.run, "charter"), self.charter().to_toml().into()).await?;
        self.store().save(&seals(contents), statement(contents, &seal)).await?;
        // The store may have been put back since the term began. If that happens after this, the seal's note goes too.
        self.store().load(&folders::sealed(self.run, "towers"), towers_digest).await?;
        if !self.store_holds(material.ingested, material.lives).await? {
            return Err(TrainerError::TableNotKept);
        }
        Ok((values, records.into_bytes().into(), salt_key))
    }

    async fn seal_shards(
        &self,
        material: &Arc<Material>,
        (digest, towers): (Digest, Arc<Towers>),
        sealer: Sealer,
    ) -> Result<(Bytes, Records, Seal), TrainerError> {
        let (Rows { roster, stored, .. }, crew) = (&material.current, &self.home.crew);
        let (shards, workers) = (roster.shards(), crew.workers().len());
        let seal = async |rows: Range<usize>| {
            let task = Sealing {
                charter: self.charter().digest(),
                towers: (self.run, digest),
                sealer: sealer.clone(),
                customers: Blob(roster.fingerprint_bytes(rows.clone())),
                table: stored.part(Sealing::pieces(&rows)),
                rows,
            };
            match material.current.table.clone().filter(|_| workers == 0) {
                // The table that is already loaded need not be checked against its digests again.
                Some(table) => {
                    let towers = towers.clone();
                    blocking(move || task.with(&towers, &table, 0)).await
                }
                None => crew.run(task).await,
            }
        };
        let sealing = Vec::from_iter(shards.iter().cloned().map(seal));
        let mut outputs = stream::iter(sealing).buffered(2 + SHARDS_AHEAD * workers);
        let (mut values, mut records) = (Spool::new(&self.home.cache), Records::none(roster.len()));
        let mut sealed = Vec::new();
        while let Some(Sealed { embeddings, records: held, shard }) = outputs.try_next().await? {
            let rows = &shards[sealed.len()];
            values.push(&embeddings.0).await;
            records.place(rows.clone(), &held.0);
            sealed.push(shard);
            self.home.note_headway();
        }
        Ok((values.finish().await?, records, sealer.finish(sealed).1))
    }

    /// Reads the table's shards back from the store. One that is damaged is deleted, so that the next term misses it.
    /// Returns whether all were whole.
    pub async fn discard_damaged_shards(&self, table: &TableRef) -> Result<bool, TrainerError> {
        let mut is_whole = true;
        let checks = Vec::from_iter((0..table.shards.len()).map(|at| Checking(table.part(at..at + 1))));
        let mut checked = pin!(self.home.crew.run_all(checks));
        while let Some(lost) = checked.try_next().await? {
            self.home.note_headway();
            for shard in lost {
                is_whole = false;
                self.store().delete(&format!("{}/{shard}", table.folder)).await?;
            }
        }
        Ok(is_whole)
    }

    /// Signs only a manifest that holds this member's own seal, and only one for each number.
    pub async fn sign(&self, version: Version, manifest: &Manifest) -> Result<Signature, TrainerError> {
        let refuse = |reason| Err(TrainerError::WillNotSign { version, reason });
        if manifest.contents.members != self.charter().member_names() {
            return refuse("that version was made by other members");
        }
        let Some(seal) = manifest.seals.get(self.member().index()) else {
            return refuse("its seal is left out");
        };
        if manifest.seals.len() != self.charter().members.len() {
            return refuse("it does not hold one seal for each member");
        }
        // A rollback may return to a version that was made before an amendment.
        if !self.charter().descends_from(manifest.contents.charter) {
            return refuse("that version was made under a charter that this one does not amend");
        }
        let made = Digest::of(&statement(&manifest.contents, seal));
        if unless_lost(self.store().load(&seals(&manifest.contents), made).await)?.is_none() {
            return refuse(
                "the manifest holds embeddings that it has not sealed, or its store has lost the seal",
            );
        }

        let name = self.home.node.identity.name();
        let table =
            waiting::contains(self.store(), &manifest.contents, name).await.map_err(TrainerError::Log)?;
        let Some(table) = table else {
            return refuse("its store has lost which updates that version's table contains");
        };
        require_later_updates(self.store(), &table).await?;
        if !signed::claim(self.store(), version, manifest).await? {
            return refuse("it has signed a later version, or another manifest under that number");
        }
        // A sweep that had yet to see this version may have just begun.
        require_later_updates(self.store(), &table).await?;
        // So may a repair.
        let log = MembersLog::read(self.store(), name, Some(self.home.node.own_key()), LogCursor::EMPTY)
            .await
            .map_err(TrainerError::Log)?;
        log.require_order_with_repairs(&table)?;
        self.keep_profile(manifest).await?;
        Ok(manifest.sign(version, &self.home.secret))
    }
}

/// Where a member notes each seal that it has made, so that any of its trainers can sign for it later.
fn seals(contents: &Contents) -> String {
    folders::sealed(contents.run, "seals")
}

fn statement(contents: &Contents, seal: &Seal) -> Bytes {
    wire::json(&(contents.digest(), seal))
}

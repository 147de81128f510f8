//! Committing to a version: sealing every customer's embedding, and signing the manifest.

use std::{pin::pin, sync::Arc};

use bundle::{Sealer, Subject};
use bytes::Bytes;
use charter::{Contents, Digest, LogCursor, Manifest, Seal, Secret, Signature, Version};
use cluster::{blocking, folders, shards::Spool, store::unless_lost, wire, work::Blob};
use data::SHARD_ROWS;
use futures::{StreamExt, TryFutureExt};
use model::{Towers, alerts::Records};
use updates::{
    rule::Contains,
    tables::{MembersLog, may_have_lost_after, require_later_updates},
};

use super::{
    seal_tasks::{Checking, Sealing},
    session::{Rows, Session},
};
use crate::{
    audit,
    disclosure::View,
    error::TrainerError,
    notes::Notes,
    signed::{self, Signed},
    tables::TableRef,
    waiting,
};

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
        let width = self.layout.embedding_bytes(self.member());
        let sealer = Sealer::new(contents, Subject::Embeddings(self.member()), &salt_key, width);
        let (values, records, pages) =
            self.seal_pieces(&material.current, (towers_digest, towers), &sealer).await?;
        let (roster, sealed) = (material.current.roster.clone(), values.clone());
        let finish = move || {
            (sealer.whole(&roster.shards(), &sealed, &pages), View::of(&roster, &records, &sealed), records)
        };
        let (seal, view, records) = blocking(finish).await;
        self.note_new_matches(&material.current.roster, &records).await?;
        view.keep(self.store(), towers_digest).await?;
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

    /// Every row's embedding and record, and the digests of the seal's pages. A damaged piece is deleted, so that the
    /// next term misses it.
    async fn seal_pieces(
        &self,
        Rows { roster, stored, .. }: &Rows,
        (digest, towers): (Digest, Arc<Towers>),
        sealer: &Sealer,
    ) -> Result<(Bytes, Records, Vec<Digest>), TrainerError> {
        let rows = |at: usize| at * SHARD_ROWS..roster.len().min((at + 1) * SHARD_ROWS);
        let (charter, columns) = (self.charter().digest(), self.material()?.preprocessing.columns().len());
        let task = |at: usize| Sealing {
            charter,
            towers: (self.run, digest),
            own_towers: Some(towers.clone()),
            sealer: sealer.clone(),
            first: rows(at).start,
            customers: Blob(roster.fingerprint_bytes(rows(at))),
            piece: stored.part(at..at + 1),
            piece_bytes: SHARD_ROWS * columns,
        };
        let tasks = Vec::from_iter((0..stored.shards.len()).map(task));
        let mut outputs = pin!(self.home.crew.run_all(tasks).enumerate());
        let (mut values, mut records) = (Spool::new(&self.home.cache), Records::none(roster.len()));
        let (mut pages, mut is_whole) = (Vec::new(), true);
        while let Some((at, sealed)) = outputs.next().await {
            self.home.note_headway();
            let Some(sealed) = sealed? else {
                is_whole = false;
                self.discard(stored, at).await?;
                continue;
            };
            values.push(&sealed.embeddings.0).await;
            records.place(rows(at), &sealed.records.0);
            pages.extend(sealed.pages);
        }
        if is_whole { Ok((values.finish().await?, records, pages)) } else { Err(TrainerError::TableNotKept) }
    }

    /// Reads the table's shards back from the store, and deletes any that is damaged. Returns whether all were whole.
    pub async fn discard_damaged_shards(&self, table: &TableRef) -> Result<bool, TrainerError> {
        let mut are_whole = true;
        let checks = Vec::from_iter((0..table.shards.len()).map(|at| Checking(table.part(at..at + 1))));
        let mut checked = pin!(self.home.crew.run_all(checks).enumerate());
        while let Some((at, is_whole)) = checked.next().await {
            self.home.note_headway();
            if !is_whole? {
                are_whole = false;
                self.discard(table, at).await?;
            }
        }
        Ok(are_whole)
    }

    async fn discard(&self, table: &TableRef, shard: usize) -> Result<(), TrainerError> {
        Ok(self.store().delete(&format!("{}/{}", table.folder, table.shards[shard])).await?)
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
        let (made, name) = (Digest::of(&statement(&manifest.contents, seal)), self.home.node.identity.name());
        let folder = seals(&manifest.contents);
        let (noted, table) = tokio::join!(
            self.store().load(&folder, made),
            waiting::contains(self.store(), &manifest.contents, name)
        );
        if unless_lost(noted)?.is_none() {
            return refuse(
                "the manifest holds embeddings that it has not sealed, or its store has lost the seal",
            );
        }

        let Some(table) = table.map_err(TrainerError::Log)? else {
            return refuse("its store has lost which updates that version's table contains");
        };
        require_later_updates(self.store(), &table).await?;
        if !signed::claim(self.store(), version, manifest).await? {
            return refuse("it has signed a later version, or another manifest under that number");
        }
        // A sweep that had yet to see this version may have just begun, and so may a repair.
        let is_whole = require_later_updates(self.store(), &table).err_into();
        tokio::try_join!(is_whole, self.require_order_with_repairs(&table))?;
        self.keep_profile(manifest).await?;
        let signatures = Notes::open(self.store(), &self.home.disk, folders::SIGNATURES);
        audit::note_signature(&signatures, self.run, Signed::of(version, manifest, name)).await?;
        Ok(manifest.sign(version, &self.home.secret))
    }

    /// Fails if a repair's rows may be older or newer than this table. A long log takes longer to read than a rollback
    /// waits, so it is read only if a loss may lie around the table.
    async fn require_order_with_repairs(&self, table: &Contains) -> Result<(), TrainerError> {
        let (name, key, position) =
            (self.home.node.identity.name(), self.home.node.own_key(), table.highest_position());
        if position > 0
            && may_have_lost_after(self.store(), key, position).await.map_err(TrainerError::Log)?
        {
            let log = MembersLog::read(self.store(), name, Some(key), LogCursor::EMPTY).await;
            log.map_err(TrainerError::Log)?.require_order_with_repairs(table)?;
        }
        Ok(())
    }
}

/// Where a member notes each seal that it has made, so that any of its trainers can sign for it later.
fn seals(contents: &Contents) -> String {
    folders::sealed(contents.run, "seals")
}

fn statement(contents: &Contents, seal: &Seal) -> Bytes {
    wire::json(&(contents.digest(), seal))
}

//! Committing to a version: sealing every customer's embedding, and signing the manifest.

use std::sync::Arc;

use bundle::{Sealer, Subject};
use bytes::Bytes;
use charter::{Contents, Digest, LogCursor, Manifest, Row, Seal, Secret, Signature, Version};
use cluster::{blocking, folders, store::unless_lost, wire};
use data::SHARD_ROWS;
use model::Towers;
use updates::tables::{MembersLog, require_later_updates};

use super::session::{Material, Session};
use crate::{disclosure::View, error::TrainerError, signed, waiting};

impl Session {
    /// Returns every customer's embedding, and the key to the seal's salts.
    pub async fn seal(&self, contents: &Contents) -> Result<(Bytes, Secret), TrainerError> {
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
            let values = self.embed_everyone(&material, &towers).await?;
            let seal = {
                let (contents, salt_key, values) = (contents.clone(), salt_key.clone(), values.clone());
                let (subject, material) = (Subject::Embeddings(self.member()), material.clone());
                blocking(move || {
                    let roster = &material.current.roster;
                    Sealer::new(&contents, subject, &salt_key, values.len() / roster.len())
                        .all(roster, &values)
                        .1
                })
            };
            let view = {
                let (material, values) = (material.clone(), values.clone());
                blocking(move || {
                    material.vouch(View::of(&material.current.roster, &material.current.table, &values))
                })
            };
            let (seal, view) = tokio::join!(seal, view);
            view?.keep(self.store(), towers_digest).await?;
            Ok((values, seal))
        };
        // Reading the table back mostly waits for the store, and embedding it needs only the processor.
        let ((values, seal), ()) = tokio::try_join!(sealing, self.discard_damaged_shards(&material))?;
        // The embedders need this charter to round the version's updates, whatever is amended later.
        self.store().save(&folders::sealed(self.run, "charter"), self.charter().to_toml().into()).await?;
        self.store().save(&seals(contents), statement(contents, &seal)).await?;
        // The store may have been put back since the term began. If that happens after this, the seal's note goes too.
        self.store().load(&folders::sealed(self.run, "towers"), towers_digest).await?;
        if !self.store_holds(material.ingested, material.lives).await? {
            return Err(TrainerError::TableNotKept);
        }
        Ok((values, salt_key))
    }

    async fn embed_everyone(
        &self,
        material: &Arc<Material>,
        towers: &Arc<Towers>,
    ) -> Result<Bytes, TrainerError> {
        let customers = material.current.roster.len();
        let mut values = Vec::with_capacity(customers * self.layout.embedding_bytes(self.member()));
        // A shard at a time, so that the work stops soon after the term does.
        for start in (0..customers).step_by(SHARD_ROWS) {
            let (material, towers) = (material.clone(), towers.clone());
            let rows: Vec<_> = (start as u32..customers as u32).take(SHARD_ROWS).map(Row).collect();
            values.extend(blocking(move || material.vouch(material.current.embed(&towers, &rows))).await?);
            self.home.note_headway();
        }
        Ok(values.into())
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

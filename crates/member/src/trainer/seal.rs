//! Committing to a version: sealing every customer's embedding, and signing the manifest.

use bytes::Bytes;
use charter::{Contents, Digest, Manifest, Row, Signature, Version};
use cluster::{Setback, blocking, wire};
use data::SHARD_ROWS;
use futures::{Stream, StreamExt, stream};
use model::seal::{Pages, Sealing};

use super::session::Session;
use crate::{
    index::{PARALLEL_SHARDS, SealIndex},
    signed,
};

impl Session {
    /// Returns the digest of the seal's index, and its crown.
    pub async fn seal(&self, contents: &Contents) -> Result<(Digest, Bytes), Setback> {
        let (material, (towers_digest, towers)) = (self.material()?, self.frozen()?);
        let at = self.member().index();
        let as_made = (contents.run, contents.charter, contents.roster)
            == (self.run, self.charter().digest(), material.roster_digest)
            && contents.salt == material.roster.salt()
            && contents.towers.get(at) == Some(&towers_digest)
            && contents.preprocessing.get(at) == Some(&material.ingested.preprocessing)
            && contents.tables.get(at) == Some(&material.ingested.table);
        if !as_made {
            return Err(Setback::Final("it was asked to seal contents other than those it made".into()));
        }

        let (folder, embedding_bytes) =
            (SealIndex::folder(self.run), self.layout.embedding_bytes(self.member()));
        let sealing = Sealing::new(contents.digest(), self.member(), embedding_bytes);
        let seal_shard = async |start: usize| {
            let (home, material, towers, sealing) =
                (self.home.clone(), material.clone(), towers.clone(), sealing.clone());
            let (pages, crown) = blocking(move || {
                let end = material.roster.len().min(start + SHARD_ROWS);
                let rows: Vec<_> = (start as u32..end as u32).map(Row).collect();
                sealing.seal(
                    &home.secret,
                    &material.roster.fingerprints()[start..end],
                    &material.embed(&towers, &rows),
                )
            })
            .await;
            self.store().save(&folder, pages.into()).await.map(|shard| (shard, crown))
        };
        let starts = (0..material.roster.len()).step_by(SHARD_ROWS);
        let mut sealed = stream::iter(starts.map(&seal_shard).collect::<Vec<_>>()).buffered(PARALLEL_SHARDS);
        let (mut shards, mut crown) = (Vec::new(), Vec::new());
        while let Some((shard, part)) = sealed.next().await.transpose()? {
            shards.push(shard);
            crown.extend(part);
        }

        let index =
            SealIndex { contents: contents.digest(), root: Digest::of(&crown), embedding_bytes, shards };
        Ok((self.store().save(&folder, wire::json(&index)).await?, crown.into()))
    }

    /// The entries of one of this run's seals, shard by shard.
    pub async fn show(
        &self,
        index: Digest,
    ) -> Result<impl Stream<Item = Result<Bytes, Setback>> + use<>, Setback> {
        let SealIndex { embedding_bytes, shards, .. } =
            SealIndex::load(&self.home.cache, self.run, index).await?;
        let (store, folder) = (self.store().clone(), SealIndex::folder(self.run));
        let entries = move |shard| {
            let (store, folder) = (store.clone(), folder.clone());
            async move {
                let pages = store.load(&folder, shard).await?;
                Ok(blocking(move || Pages { embedding_bytes }.entries(&pages)).await.into())
            }
        };
        Ok(stream::iter(shards).map(entries).buffered(PARALLEL_SHARDS))
    }

    /// Signs only a manifest that holds this member's own seal, and only one for each number.
    pub async fn sign(&self, version: Version, manifest: &Manifest) -> Result<Signature, Setback> {
        let refuse =
            |reason: &str| Err(Setback::Final(format!("it will not sign version {version}: {reason}")));
        let Some(seal) = manifest.seals.get(self.member().index()) else {
            return refuse("its seal is left out");
        };
        if manifest.seals.len() != self.charter().members.len() {
            return refuse("it does not hold one seal for each member");
        }
        if manifest.contents.charter != self.charter().digest() {
            return refuse("that version was made under another charter");
        }
        let index = SealIndex::load(&self.home.cache, manifest.contents.run, seal.index).await?;
        if (index.contents, index.root) != (manifest.contents.digest(), seal.root) {
            return refuse("the manifest does not hold the seal that it made");
        }

        if !signed::claim(self.store(), version, manifest).await? {
            return refuse("it has signed a later version, or another manifest under that number");
        }
        Ok(manifest.sign(version, &self.home.secret))
    }
}

//! Collecting what the members seal into the version's bundle, and examining it for alerts.

mod tasks;

use std::{ops::Range, pin::pin};

use bundle::{Sealer, Subject};
use bytes::Bytes;
use charter::{Contents, Digest, Manifest, MemberId, Publication, Row, Secret};
use cluster::{
    blocking,
    shards::{AT_ONCE, Index, Spool},
    store::StoreError,
    wire,
    work::{Blob, Task},
};
use commit::Reply;
use control::blanks::{Blanks, Lookalikes};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use model::{
    Heads,
    alerts::{Alerts, Boundary, Preview, Records, Rules, Survey, Tally, Terms},
};

pub use self::tasks::tasks;
use self::tasks::{Bundling, Evidence, Raising, Surveying};
use super::{
    attempt::{Attempt, collect},
    held_out::pick,
    labels::Pinned,
    later_rows::SampledRows,
    member_checks,
    trainers::Client,
};
use crate::{
    alerts::{checkpoint, towers_tags},
    attachments,
    error::RunError,
};

/// The kind of attachment that holds a candidate's [`Blanks`].
const BLANKS: &str = "blanks";

/// What one member has sealed.
struct Sent {
    /// Row by row, and mapped from the disk if they are many.
    embeddings: Bytes,
    width: usize,
    records: Records,
    sealer: Sealer,
    boundary: Boundary,
    /// Picks the sample that the `boundary` is measured on.
    seed: u64,
    blank: Bytes,
    lookalikes: Option<Digest>,
}

impl Sent {
    fn values_of(&self, rows: &Range<usize>) -> Bytes {
        self.embeddings.slice(rows.start * self.width..rows.end * self.width)
    }
}

impl Attempt<'_> {
    /// Stores every member's sealed embeddings, the alerts and their history. Returns the manifest of it all, and what it
    /// has for the `sampled` rows, which must rise. The bundle's folder must have the charter and the heads.
    pub async fn examine(
        &self,
        contents: &Contents,
        pinned: &Pinned,
        (heads, heads_digest): (&Heads, Digest),
        sampled: Vec<Row>,
    ) -> Result<(Manifest, SampledRows, Preview), RunError> {
        let (roster, store, folder) = (&pinned.roster, self.store(), bundle::folder(self.run));
        let (shards, customers) = (roster.shards(), |rows| Blob(roster.fingerprint_bytes(rows)));
        let bundle = async {
            let receive =
                async |member, trainer| self.receive(member, trainer, contents, pinned, heads).await;
            let sent = Result::<Vec<_>, _>::from_iter(self.trainers.each_at_length(receive).await?)?;
            self.sealed.notify_one();
            let bundling = |rows: &Range<usize>| {
                let members = sent.iter().map(|it| (it.sealer.clone(), Blob(it.values_of(rows)))).collect();
                Bundling { run: self.run, first: rows.start, customers: customers(rows.clone()), members }
            };
            let sealed: Vec<_> = self.spread(shards.iter().map(bundling).collect()).try_collect().await?;
            Ok((sent, sealed))
        };
        let ((sent, sealed), (histories, mut header)) =
            tokio::try_join!(bundle, self.alert_history(contents, pinned))?;
        header.seeds = sent.iter().map(|it| it.seed).collect();
        let mut seals = Vec::new();
        for (at, member) in sent.iter().enumerate() {
            let (index, seal) = member.sealer.finish(sealed.iter().map(|shard| shard[at].0.clone()));
            store.save_index(&folder, &index).await?;
            seals.push(seal);
        }

        let evidence =
            |((rows, sealed), history): ((&Range<usize>, Vec<(bundle::SealedShard, _)>), _)| Evidence {
                run: self.run,
                charter: contents.charter,
                heads: heads_digest,
                rows: rows.clone(),
                embeddings: sealed.iter().map(|it| it.0.shard.digest).collect(),
                at_hand: sent.iter().zip(&sealed).map(|(sent, it)| (sent.values_of(rows), it.1)).collect(),
                records: sent
                    .iter()
                    .map(|it| Blob(it.records.among(rows.clone()).into_bytes().into()))
                    .collect(),
                boundaries: sent.iter().map(|it| it.boundary.clone()).collect(),
                history,
            };
        let evidence = Vec::from_iter(shards.iter().zip(sealed).zip(histories).map(evidence));
        let terms =
            Terms::new(self.charter(), heads, self.leader.record().changes_towers_to(&contents.towers));
        let rules = self.learn_rules(&evidence, roster.len(), terms).await?;

        // The alerts pass through the heads. These salts hide them from members, and are new in every run.
        let salt_key =
            self.leader.hub.secret.derive(&format!("salts of the alerts on {}", contents.digest()));
        let sealer = Sealer::new(contents, Subject::Alerts, &salt_key, self.layout.alert_bytes());
        let broken = contents.members.iter().zip(towers_tags(contents));
        let broken = Vec::from_iter(broken.map(|(name, towers)| header.coverage.boundaries_of(name, towers)));
        let sampled_among = |rows: &Range<usize>| {
            let [start, end] =
                [rows.start, rows.end].map(|at| sampled.partition_point(|it| (it.0 as usize) < at));
            sampled[start..end].iter().map(|it| Row(it.0 - rows.start as u32)).collect()
        };
        let raising = |evidence: Evidence| Raising {
            sampled: sampled_among(&evidence.rows),
            broken: broken.clone(),
            customers: customers(evidence.rows.clone()),
            evidence,
            rules: rules.clone(),
            sealer: sealer.clone(),
        };
        let mut raised = pin!(self.spread(evidence.into_iter().map(raising).collect()));
        let (mut alerts, mut sealed) = (Spool::new(&self.leader.hub.cache), Vec::new());
        let (mut history, mut tally) =
            (Index { header: wire::json(&header), shards: Vec::new() }, Tally::default());
        let mut preview = Preview::new(
            sampled.len(),
            header.coverage.clone(),
            contents.members.clone(),
            towers_tags(contents),
            sent.iter().map(|it| it.boundary.clone()).collect(),
        );
        while let Some(shard) = raised.try_next().await? {
            preview = blocking(move || preview.add(shard.excerpt).map(|()| preview)).await?;
            alerts.push(&shard.alerts.0).await;
            sealed.push(shard.sealed);
            history.shards.push(shard.history);
            tally.add(shard.tally);
        }
        for (member, warning) in rules.warnings(&tally) {
            self.warn(member, warning).await;
        }
        let (index, seal) = sealer.finish(sealed);
        let (contents, customers) = (contents.clone(), roster.len() as u32);
        let manifest =
            Manifest { contents, customers, seals, alerts: seal.embeddings, alerts_root: seal.root };
        let blanks = Blanks {
            values: sent.iter().map(|it| it.blank.to_vec()).collect(),
            lookalikes: Some((self.run, sent.iter().map(|it| it.lookalikes).collect())),
        };
        tokio::try_join!(
            store.save_index(&folder, &index),
            attachments::save(store, checkpoint::KIND, &manifest, history.to_bytes()),
            attachments::save(store, BLANKS, &manifest, wire::json(&blanks)),
        )?;
        let (alerts, width) = (alerts.finish().await?, self.layout.alert_bytes());
        let sample = move || {
            let of = |Row(row): Row| Alerts::from_bytes(&alerts[row as usize * width..][..width]);
            let holders = |Row(row): Row| {
                let members = (0..).map(MemberId).zip(&sent);
                members.filter(|(_, it)| it.records.holds(row as usize)).map(|(member, _)| member).collect()
            };
            SampledRows {
                embeddings: sent.iter().map(|it| pick(&sampled, &it.embeddings, it.width)).collect(),
                alerts: sampled.iter().copied().map(of).collect(),
                holders: sampled.iter().copied().map(holders).collect(),
                blanks: sent.iter().map(|it| it.blank.to_vec()).collect(),
                rows: sampled,
            }
        };
        Ok((manifest, blocking(sample).await, preview))
    }

    /// The outer error is the member's. The inner one is the bank's own trouble, which must not be put down to it.
    async fn receive(
        &self,
        member: MemberId,
        mut trainer: Client,
        contents: &Contents,
        pinned: &Pinned,
        heads: &Heads,
    ) -> Result<Result<Sent, StoreError>, RunError> {
        let (rows, width) = (pinned.roster.len(), self.layout.embedding_bytes(member));
        let request = wire::SealRequest { term: self.term.0, contents_json: wire::json(contents) };
        let replies = trainer.seal(request).await?.into_inner();
        let (mut salt_key, mut records, mut blank) = (Bytes::new(), Vec::new(), Bytes::new());
        let piece = |reply: wire::SealReply| {
            (salt_key, blank) = (reply.salt_key, reply.blank);
            if records.len() <= Records::bytes(rows) {
                records.extend_from_slice(&reply.records);
            }
            self.refund(member, reply.embeddings)
        };
        let spool = collect(replies, piece, rows * width, Spool::new(&self.leader.hub.cache)).await?;
        let (salt_key, records_digest) = (wire::digest(&salt_key)?, Digest::of(&records));
        let records = Records::from_bytes(records, rows).filter(|_| blank.len() == width);
        let records = records.ok_or(RunError::MalformedRecords)?;
        let embeddings = match spool.finish().await {
            Ok(embeddings) => embeddings,
            Err(error) => return Ok(Err(error)),
        };
        let (heads, secret, customers) =
            (heads.clone(), self.leader.hub.secret.clone(), pinned.customers.clone());
        let sealer = Sealer::new(contents, Subject::Embeddings(member), &Secret::new(salt_key.0), width);
        let (mut sent, digest, warnings, lookalikes) = blocking(move || {
            let digest = Digest::of(&embeddings);
            // This seeds the sample that outliers are measured against. It is secret, and follows from the seal.
            let sample = secret.derive(&format!("alerts on {digest}"));
            let seed = u64::from_le_bytes(std::array::from_fn(|at| sample.expose()[at]));
            let boundary =
                heads.boundary(member, rows, |row| embeddings[row * width..][..width].into(), seed);
            let sameness = member_checks::sameness(&embeddings, width, &records).map(String::from);
            let warnings = [sameness, member_checks::unmatched_kind(&customers, &records)];
            let rows = embeddings.chunks_exact(width).enumerate();
            let rows = rows.filter(|&(row, values)| values == blank && records.holds(row));
            let rows = Vec::from_iter(rows.map(|(row, _)| Row(row as u32)).take(Lookalikes::MOST + 1));
            let lookalikes = (rows.len() <= Lookalikes::MOST)
                .then(|| Lookalikes::of(rows.into_iter().map(|row| customers.key(row))));
            (
                Sent { embeddings, width, records, sealer, boundary, seed, blank, lookalikes: None },
                digest,
                warnings,
                lookalikes,
            )
        })
        .await;
        for warning in warnings.into_iter().flatten() {
            self.warn(member, warning).await;
        }
        self.pin(member, Reply::Seal, digest.then(salt_key).then(records_digest)).await?;
        if let Some(lookalikes) = lookalikes {
            match lookalikes.save(self.store(), self.run).await {
                Ok(digest) => sent.lookalikes = Some(digest),
                Err(error) => return Ok(Err(error)),
            }
        }
        Ok(Ok(sent))
    }

    async fn learn_rules(&self, shards: &[Evidence], rows: usize, terms: Terms) -> Result<Rules, RunError> {
        let mut rules = Rules::new(terms, rows);
        while let Some(end) = rules.rows_to_survey() {
            let shards = shards.iter().filter(|shard| shard.rows.start < end);
            let mut surveys =
                pin!(self.spread(shards.map(|it| Surveying(it.clone(), rules.clone())).collect()));
            let mut sum = Survey::default();
            while let Some(survey) = surveys.try_next().await? {
                (rules, sum) = blocking(move || {
                    rules.add(&mut sum, survey);
                    (rules, sum)
                })
                .await;
            }
            rules = blocking(move || {
                rules.learn(sum);
                rules
            })
            .await;
        }
        Ok(rules)
    }

    /// The outputs in order. Each may take megabytes, so only a few wait for an earlier one.
    fn spread<T: Task>(&self, tasks: Vec<T>) -> impl Stream<Item = Result<T::Output, T::Error>> + use<T> {
        let crew = self.leader.hub.crew.clone();
        let ahead = AT_ONCE * (2 * crew.workers().len() + 3);
        stream::iter(tasks).map(move |task| crew.run(task)).buffered(ahead)
    }

    /// Files a candidate's blanks under the number that it is published as. Notices do without any that are lost.
    pub async fn keep_blanks(&self, publication: &Publication) -> Result<(), StoreError> {
        let json = attachments::load(self.store(), BLANKS, &publication.manifest).await?;
        let blanks: Blanks = json.and_then(|json| wire::document(&json).ok()).unwrap_or_default();
        blanks.keep(self.store(), publication.version).await
    }
}

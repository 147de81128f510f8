//! Collecting what the members seal into the version's bundle, and examining it for alerts.

use bundle::{Sealer, Subject};
use bytes::Bytes;
use charter::{Contents, Digest, Manifest, MemberId, Publication, Row, Seal, Secret};
use cluster::{blocking, store::StoreError, wire};
use commit::Reply;
use control::blanks::Blanks;
use data::Roster;
use model::{
    Heads,
    alerts::{self, Alerts, Examined, History, Raised, Records, Terms},
};
use report::Holding;
use tokio::sync::Semaphore;

use super::{
    assess::{Assessment, SampledEmbeddings},
    attachments,
    attempt::{Attempt, collect},
    error::RunError,
    member_checks,
};

/// Members are examined side by side while their embeddings come to no more than this. For 40 million customers that
/// is all of them, except with `rich`.
const EXAMINED_BYTES: usize = 2 << 30;
/// The kind of attachment that holds a candidate's [`Blanks`].
const BLANKS: &str = "blanks";

impl Attempt<'_> {
    /// Stores every member's sealed embeddings, and the alerts. Returns the manifest of it all, the
    /// history brought up to date, and what was picked out on the way.
    pub async fn examine(
        &self,
        contents: &Contents,
        (roster, customers, heads): (&Roster, &data::CustomerList, &Heads),
        assessment: &Assessment,
        history: impl Future<Output = Result<History, RunError>>,
    ) -> Result<(Manifest, History, SampledEmbeddings), RunError> {
        let members_bytes = roster.len() * self.layout.embedding_bytes(self.charter().bank());
        // With two at a time, one can be on its way while the other is examined.
        let turns = Semaphore::new((EXAMINED_BYTES / members_bytes).max(2));
        let examine = self.trainers.each_at_length(async |member: MemberId, mut trainer| {
            let request = wire::SealRequest { term: self.term.0, contents_json: wire::json(contents) };
            let replies = trainer.seal(request).await?.into_inner();
            let _turn = turns.acquire().await;
            let (rows, mut salt_key, mut records) = (roster.len(), Bytes::new(), Vec::new());
            let mut blank = Bytes::new();
            let piece = |reply: wire::SealReply| {
                (salt_key, blank) = (reply.salt_key, reply.blank);
                if records.len() <= Records::bytes(rows) {
                    records.extend_from_slice(&reply.records);
                }
                self.refund(member, reply.embeddings)
            };
            let embeddings = collect(replies, piece, rows * self.layout.embedding_bytes(member)).await?;
            let records_digest = Digest::of(&records);
            let records = Records::from_bytes(records, rows).ok_or(RunError::MalformedRecords)?;
            if blank.len() != self.layout.embedding_bytes(member) {
                return Err(RunError::MalformedRecords);
            }
            if let Some(warning) = member_checks::sameness(&embeddings, embeddings.len() / rows, &records) {
                self.warn(member, warning).await;
            }
            if let Some(warning) = member_checks::unmatched_kind(customers, &records) {
                self.warn(member, warning).await;
            }
            let (salt_key, contents) = (Secret::new(wire::digest(&salt_key)?.0), contents.clone());

            let (roster, heads, secret) = (roster.clone(), heads.clone(), self.leader.hub.secret.clone());
            let held_out = assessment.held_out.clone();
            let examined = blocking(move || {
                let (file, seal) =
                    Sealer::new(&contents, Subject::Embeddings(member), &salt_key, embeddings.len() / rows)
                        .all(&roster, &embeddings);
                // This seeds the sample that outliers are measured against. It is secret, and follows from the seal.
                let sample = secret.derive(&format!("alerts on {}", Digest::of(&embeddings)));
                let seed = u64::from_le_bytes(std::array::from_fn(|at| sample.expose()[at]));
                let held_out = held_out.pick(&embeddings, embeddings.len() / roster.len());
                let examined = heads.examine(member, &embeddings, records, seed);
                (file, seal, examined, held_out)
            });
            let (file, seal, examined, held_out) = examined.await;
            self.pin(member, Reply::Seal, seal.embeddings.then(records_digest)).await?;
            // The bank's own trouble must not be put down to the member.
            Ok(self.save_seal(file).await.map(|_| (seal, examined, held_out, blank.to_vec())))
        });
        let (examined, mut history) = tokio::try_join!(examine, history)?;
        let (seals, examined, held_out, blanks): (_, Vec<Examined>, _, _) =
            examined.into_iter().collect::<Result<_, _>>()?;
        let holders = |row: Row| (row, examined.iter().filter(|member| member.holds(row)).count() as u8);
        let holders = Vec::from_iter(assessment.measured.iter().map(|row| row.map(holders)));
        let new_towers = self.leader.record().brings_new_towers();
        let terms = Terms::new(self.charter(), new_towers);
        let layout = self.layout.clone();
        let raise = move || {
            let Raised { alerts, warnings } = alerts::raise(&examined, terms, &mut history);
            (alerts.into_iter().flat_map(|it| it.to_bytes(&layout)).collect::<Bytes>(), warnings, history)
        };
        let (alerts, warnings, history) = blocking(raise).await;
        for (member, warning) in warnings {
            self.warn(member, warning).await;
        }
        let picked = assessment.held_out.pick(&alerts, self.layout.alert_bytes());
        let picked = picked.chunks(self.layout.alert_bytes()).map(Alerts::from_bytes).collect();
        let holding = |(Row(row), holders)| {
            let width = self.layout.alert_bytes();
            Holding {
                holders,
                is_alerted: !Alerts::from_bytes(&alerts[row as usize * width..][..width]).is_empty(),
            }
        };
        let holders = holders.into_iter().map(|it| it.map(holding)).collect();
        let sampled = SampledEmbeddings { held_out, alerts: picked, holders };

        // The alerts pass through the heads. These salts hide them from members, and are new in every run.
        let salt_key =
            self.leader.hub.secret.derive(&format!("salts of the alerts on {}", contents.digest()));
        let (contents, roster) = (contents.clone(), roster.clone());
        let seal_alerts = move || {
            let sealer = Sealer::new(&contents, Subject::Alerts, &salt_key, alerts.len() / roster.len());
            let (file, Seal { embeddings: alerts, root: alerts_root }) = sealer.all(&roster, &alerts);
            (file, Manifest { contents, customers: roster.len() as u32, seals, alerts, alerts_root })
        };
        let (file, manifest) = blocking(seal_alerts).await;
        self.save_seal(file).await?;
        attachments::save(self.store(), BLANKS, &manifest, wire::json(&Blanks(blanks))).await?;
        Ok((manifest, history, sampled))
    }

    async fn save_seal(&self, files: Vec<Bytes>) -> Result<(), StoreError> {
        for file in files {
            self.store().save(&bundle::folder(self.run), file).await?;
        }
        Ok(())
    }

    /// Files a candidate's blanks under the number that it is published as. Notices do without any that are lost.
    pub async fn keep_blanks(&self, publication: &Publication) -> Result<(), StoreError> {
        let json = attachments::load(self.store(), BLANKS, &publication.manifest).await?;
        let blanks: Blanks = json.and_then(|json| wire::document(&json).ok()).unwrap_or_default();
        blanks.keep(self.store(), publication.version).await
    }
}

//! Examining what the members have sealed, and storing the version's alerts.

use bytes::Bytes;
use charter::{Contents, Digest, MemberId};
use cluster::{Setback, blocking, wire};
use data::Roster;
use model::{
    Heads,
    alerts::{self, Alerts, Examined},
    seal::Sealing,
};
use tokio::sync::Semaphore;

use super::{
    seats::Stumble,
    term::{Attempt, collect},
};
use crate::version;

/// What a member hands over when it has sealed.
#[derive(Clone)]
pub struct Sealed {
    pub index: Digest,
    pub crown: Bytes,
    pub blank: Bytes,
}

impl Attempt<'_> {
    /// Every row of every seal is examined, and checked against the crown that gateways will hold.
    /// Returns the digest of the alerts.
    pub async fn examine(
        &self,
        contents: &Contents,
        (roster, heads): (&Roster, &Heads),
        seals: &[Sealed],
    ) -> Result<Digest, Stumble> {
        // One member's entries for 40 million customers are nearly 2 GB. With two at a time, one can be
        // on its way while the other is examined.
        let turns = Semaphore::new(2);
        let examine = self.seats.each(async |member: MemberId, mut trainer| {
            let _turn = turns.acquire().await;
            let Sealed { index, crown, blank } = seals[member.index()].clone();
            let sealing = Sealing::new(contents.digest(), member, self.layout.embedding_bytes(member));
            let request = wire::ShowRequest { term: self.term.0, index: wire::bytes(index) };
            let chunks = trainer.show(request).await?.into_inner();
            let entries = collect(chunks, |chunk| chunk.data, sealing.entries_bytes(roster.len())).await?;

            let (roster, heads, secret) = (roster.clone(), heads.clone(), self.leader.hub.secret.clone());
            let examined = blocking(move || {
                let embeddings =
                    sealing.check_all(&crown, roster.len(), |row| roster.customer(row), entries)?;
                // The member has committed itself, and cannot work this out in any case.
                let sample = secret.derive(&format!("alerts on {}", Digest::of(&embeddings)));
                let seed = u64::from_le_bytes(std::array::from_fn(|at| sample.expose()[at]));
                Some(Examined::new(&heads, member, &embeddings, &blank, seed))
            });
            examined.await.ok_or_else(|| Setback::Final("it showed embeddings that it has not sealed".into()))
        });
        let examined = examine.await?;
        let alerts =
            blocking(move || alerts::raise(&examined).into_iter().flat_map(Alerts::to_bytes).collect()).await;
        Ok(self.leader.hub.store().save(&version::folder(self.run), alerts).await?)
    }
}

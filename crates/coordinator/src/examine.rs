//! Examining what the members have sealed, and storing the version's alerts.

use bytes::Bytes;
use charter::{Contents, Digest, MemberId};
use cluster::{Setback, blocking, wire};
use data::Roster;
use model::{
    Heads,
    alerts::{self, Alerts, Examined, Records},
    seal::Sealing,
};
use tokio::sync::Semaphore;

use super::{
    assess::Assessment,
    seats::Stumble,
    term::{Attempt, collect},
};

/// What a member hands over when it has sealed.
#[derive(Clone)]
pub struct Sealed {
    pub index: Digest,
    pub crown: Bytes,
    pub records: Records,
}

/// What the assessment needs of all that was examined.
pub struct Exhibits {
    /// Each member's embeddings of the held-out customers.
    pub held_out: Vec<Vec<u8>>,
    pub alerts: Vec<Alerts>,
    /// The bank's embeddings of the sample of training customers.
    pub trained: Vec<u8>,
}

impl Attempt<'_> {
    /// Every row of every seal is examined, and checked against the crown that gateways will hold.
    /// Returns the digest of the alerts, and what was picked out on the way.
    pub async fn examine(
        &self,
        contents: &Contents,
        (roster, heads): (&Roster, &Heads),
        seals: &[Sealed],
        assessment: &Assessment,
    ) -> Result<(Digest, Exhibits), Stumble> {
        // One member's entries for 40 million customers are nearly 2 GB. With two at a time, one can be
        // on its way while the other is examined.
        let turns = Semaphore::new(2);
        let examine = self.seats.each(async |member: MemberId, mut trainer| {
            let _turn = turns.acquire().await;
            let Sealed { index, crown, records } = seals[member.index()].clone();
            let sealing = Sealing::new(contents.digest(), member, self.layout.embedding_bytes(member));
            let request = wire::ShowRequest { term: self.term.0, index: wire::bytes(index) };
            let chunks = trainer.show(request).await?.into_inner();
            let entries = collect(chunks, |chunk| chunk.data, sealing.entries_bytes(roster.len())).await?;

            let (roster, heads, secret) = (roster.clone(), heads.clone(), self.leader.hub.secret.clone());
            let is_bank = member == self.leader.hub.charter().bank();
            let samples = [assessment.held_out.clone(), assessment.trained.filter(|_| is_bank)];
            let examined = blocking(move || {
                let embeddings =
                    sealing.check_all(&crown, roster.len(), |row| roster.fingerprint(row), entries)?;
                // The member has committed itself, and cannot work this out in any case.
                let sample = secret.derive(&format!("alerts on {}", Digest::of(&embeddings)));
                let seed = u64::from_le_bytes(std::array::from_fn(|at| sample.expose()[at]));
                let [held_out, trained] =
                    samples.map(|it| it.pick(&embeddings, embeddings.len() / roster.len()));
                Some((Examined::new(&heads, member, &embeddings, records, seed), held_out, trained))
            });
            examined.await.ok_or_else(|| Setback::Final("it showed embeddings that it has not sealed".into()))
        });
        let (examined, held_out, trained): (Vec<_>, _, Vec<_>) = examine.await?.into_iter().collect();
        let alerts: Bytes =
            blocking(move || alerts::raise(&examined).into_iter().flat_map(Alerts::to_bytes).collect()).await;
        let picked = assessment.held_out.pick(&alerts, Alerts::BYTES);
        let picked = picked.as_chunks().0.iter().copied().map(Alerts::from_bytes).collect();
        let exhibits = Exhibits { held_out, alerts: picked, trained: trained.concat() };
        Ok((self.leader.hub.store().save(&bundle::folder(self.run), alerts).await?, exhibits))
    }
}

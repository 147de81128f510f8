//! Receipts: all that an answer was computed from, with proofs up to what the members signed.
//! Gateways issue them, and an [`Auditor`] checks them with no cluster at hand.

mod auditor;

use std::io;

pub use auditor::{Auditor, Forgery};
use bundle::Loaded;
use charter::{Publication, Row};
use model::{
    alerts::Alerts,
    seal::{Contributions, place_in_crown},
};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Receipt {
    publication: Publication,
    /// The customer's place on the roster. Every member's seal binds the one to the other.
    row: u32,
    /// By member, and null for one that is missing.
    contributions: Vec<Option<Contribution>>,
    /// From the customer's alerts to their digest in the manifest.
    #[serde(with = "hex")]
    alerts_proof: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contribution {
    /// The salt, the embedding, and the path to the top of their page.
    #[serde(with = "hex")]
    opening: Vec<u8>,
    /// From the top of the page to the seal's root.
    #[serde(with = "hex")]
    proof: Vec<u8>,
}

impl Receipt {
    /// For the customer at `place` in a batch. A version's first receipt hashes all its crowns.
    pub fn issue(version: &Loaded, row: Row, batch: &[Contributions], place: usize) -> io::Result<Self> {
        let mut contributions = Vec::new();
        for (seal, said) in version.seals.iter().zip(batch) {
            let proof = seal.tree.prove(&seal.crown, place_in_crown(row))?;
            contributions
                .push(said.opening(place).map(|opening| Contribution { opening: opening.into(), proof }));
        }
        Ok(Self {
            publication: version.publication.clone(),
            row: row.0,
            contributions,
            alerts_proof: version.alerts_tree.prove(&version.alerts, Alerts::place(row))?,
        })
    }
}

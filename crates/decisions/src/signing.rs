//! Each stream has a signing key of its own, which signs every file and the closing record.
//!
//! The stream's name ends in a digest of the public key, so the name is all that a reader needs, however long ago the
//! stream was written and whatever keys have been rotated since. Only the gateway and its mirrors hold the secret, in
//! their segments, and it goes with the last of those. Ed25519 uses no chance, so they all still make the same files.

use charter::{Digest, PublicKey, Secret, Signature};
use serde::{Deserialize, Serialize};

use crate::stream::Stream;

const KEY_BYTES: usize = 32;
pub const PROOF_BYTES: usize = KEY_BYTES + 64;
/// A Parquet file ends in its footer, the footer's length, and the magic word.
const TRAILER_BYTES: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct Proof {
    key: PublicKey,
    signature: Signature,
}

impl Proof {
    pub fn of(statement: Digest, secret: &Secret) -> Self {
        Self { key: PublicKey::of(secret), signature: Signature::on_decisions(statement, secret) }
    }

    pub fn from_bytes(bytes: &[u8; PROOF_BYTES]) -> Option<Self> {
        Some(Self {
            key: PublicKey(*bytes.first_chunk::<KEY_BYTES>()?),
            signature: Signature(*bytes.last_chunk()?),
        })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.key.0[..], &self.signature.0].concat()
    }

    pub fn holds(&self, statement: Digest, stream: &Stream) -> bool {
        stream.names(&self.key) && self.key.has_signed_decisions(statement, &self.signature)
    }
}

/// Puts the proof just before the footer, where no reader of Parquet looks. `first` is the first sequence number.
pub fn sign_parquet(bytes: &mut Vec<u8>, first: u64, secret: &Secret) {
    let at = footer_start(bytes).expect("we have just written this file");
    let proof = Proof::of(parquet_statement(first, bytes.split_at(at)), secret);
    bytes.splice(at..at, proof.to_bytes());
}

pub fn is_signed_parquet(bytes: &[u8], first: u64, stream: &Stream) -> bool {
    let holds = || {
        let (start, footer) = bytes.split_at(footer_start(bytes)?);
        let (body, proof) = start.split_last_chunk::<PROOF_BYTES>()?;
        Some(Proof::from_bytes(proof)?.holds(parquet_statement(first, (body, footer)), stream))
    };
    holds() == Some(true)
}

fn parquet_statement(first: u64, (body, footer): (&[u8], &[u8])) -> Digest {
    Digest::of_json(&("file", first, Digest::of(body), Digest::of(footer)))
}

fn footer_start(bytes: &[u8]) -> Option<usize> {
    let (rest, trailer) = bytes.split_last_chunk::<TRAILER_BYTES>()?;
    rest.len().checked_sub(u32::from_le_bytes(*trailer.first_chunk()?) as usize)
}

#[test]
fn a_file_counts_as_signed_only_by_its_own_streams_key() {
    let [(stream, own), (_, another)] = [(); 2].map(|()| Stream::new("a", Default::default()).unwrap());
    let is_signed = |secret| {
        // Its footer is empty.
        let mut bytes = b"PAR1\0\0\0\0PAR1".to_vec();
        sign_parquet(&mut bytes, 0, secret);
        is_signed_parquet(&bytes, 0, &stream)
    };
    assert_eq!([is_signed(&own), is_signed(&another)], [true, false]);
}

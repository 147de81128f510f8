//! The generated gRPC types, and their conversions to and from everyone else's.

use bytes::Bytes;
use charter::{CustomerKey, Digest, RunId, Signature, Step, Term, Version};
use commit::training::{self, Message};
use prost::Message as _;
use serde::{Serialize, de::DeserializeOwned};
use tonic::{Code, Status};

include!(concat!(env!("OUT_DIR"), "/tribunal.rs"));

/// What a gateway's clients send. None of it crosses between organisations.
pub mod inference {
    include!(concat!(env!("OUT_DIR"), "/inference.rs"));
}

/// What the bank's gateways send to its own embedders.
pub mod mirror {
    include!(concat!(env!("OUT_DIR"), "/mirror.rs"));
}

/// Fits the largest batch that a charter allows.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// How many added customers one question about a backlog may name.
pub const MAX_ASKED_CUSTOMERS: usize = 4096;
/// Fits the most members, with the longest names.
const MAX_DECLARATION_BYTES: usize = 640;
const CHUNK_BYTES: usize = 1 << 20;

pub fn bytes(digest: Digest) -> Bytes {
    Bytes::copy_from_slice(&digest.0)
}

pub fn digest(bytes: &[u8]) -> Result<Digest, Status> {
    bytes.try_into().map(Digest).map_err(|_| Status::invalid_argument("a digest must be 32 bytes"))
}

pub fn signature(bytes: &[u8]) -> Result<Signature, Status> {
    bytes.try_into().map(Signature).map_err(|_| Status::invalid_argument("a signature must be 64 bytes"))
}

pub fn json(document: &impl Serialize) -> Bytes {
    serde_json::to_vec(document).expect("our documents have only string keys").into()
}

pub fn document<T: DeserializeOwned>(json: &[u8]) -> Result<T, Status> {
    serde_json::from_slice(json)
        .map_err(|error| Status::invalid_argument(format!("a malformed document: {error}")))
}

/// Whether the call might succeed if it were made again. The other codes halt a run.
pub fn is_retryable(status: &Status) -> bool {
    !matches!(status.code(), Code::FailedPrecondition | Code::InvalidArgument | Code::OutOfRange)
}

/// Cuts an object into pieces that fit a message.
pub fn chunks(object: Bytes) -> impl Iterator<Item = Bytes> {
    (0..object.len()).step_by(CHUNK_BYTES).map(move |at| object.slice(at..object.len().min(at + CHUNK_BYTES)))
}

impl Earlier {
    pub fn new(run: RunId, digest: Digest) -> Self {
        Self { run: run.0, digest: bytes(digest) }
    }

    pub fn parse(&self) -> Result<(RunId, Digest), Status> {
        Ok((RunId(self.run), digest(&self.digest)?))
    }
}

impl Checkpoint {
    pub fn new(step: Step, digest: Digest) -> Self {
        Self { step: step.0, digest: bytes(digest) }
    }

    pub fn parse(&self) -> Result<(Step, Digest), Status> {
        Ok((Step(self.step), digest(&self.digest)?))
    }
}

impl From<&charter::SignedVersion> for SignedVersion {
    fn from(signed: &charter::SignedVersion) -> Self {
        let signature = Bytes::copy_from_slice(&signed.signature.0);
        Self { version: signed.version.0, manifest: bytes(signed.manifest), signature }
    }
}

impl TryFrom<&SignedVersion> for charter::SignedVersion {
    type Error = Status;

    fn try_from(signed: &SignedVersion) -> Result<Self, Status> {
        let signature = signature(&signed.signature)?;
        Ok(Self { version: Version(signed.version), manifest: digest(&signed.manifest)?, signature })
    }
}

impl From<&commit::Floor> for Floor {
    fn from(floor: &commit::Floor) -> Self {
        let positions = floor.positions.clone().into_iter().collect();
        let proof = floor.signed_version().as_ref().map(Into::into);
        let declaration = floor.declaration.as_ref().map(|it| Declaration {
            version: it.version.0,
            revision: it.revision.0,
            positions: it.positions.clone().into_iter().collect(),
            signature: Bytes::copy_from_slice(&it.signature.0),
        });
        Self { version: floor.version.0, revision: floor.revision.0, positions, proof, declaration }
    }
}

impl Declaration {
    /// It may name a member that has since been expelled, so only its size is checked.
    fn parse(self) -> Option<commit::Declaration> {
        (prost::Message::encoded_len(&self) <= MAX_DECLARATION_BYTES).then_some(())?;
        Some(commit::Declaration {
            version: Version(self.version),
            revision: charter::Revision(self.revision),
            signature: signature(&self.signature).ok()?,
            positions: self.positions.into_iter().collect(),
        })
    }
}

impl Floor {
    /// Keeps only the positions of this charter's members, which bounds what a peer can make a node remember.
    pub fn parse(self, charter: &charter::Charter) -> commit::Floor {
        let signed = self.proof.and_then(|it| charter::SignedVersion::try_from(&it).ok());
        commit::Floor {
            version: Version(self.version),
            contents: None,
            entry: None,
            declaration: self.declaration.and_then(Declaration::parse),
            proof: signed.map(|it| (it.manifest, it.signature)),
            revision: charter::Revision(self.revision),
            positions: self
                .positions
                .into_iter()
                .filter(|(name, _)| charter.member(name).is_some())
                .collect(),
        }
    }
}

impl From<charter::Cursor> for Cursor {
    fn from(charter::Cursor { position, roster_changes }: charter::Cursor) -> Self {
        Self { position, roster_changes }
    }
}

impl From<Cursor> for charter::Cursor {
    fn from(Cursor { position, roster_changes }: Cursor) -> Self {
        Self { position, roster_changes }
    }
}

impl RosterChange {
    pub fn list(changes: &[charter::RosterChange]) -> Bytes {
        let encode = |change: &charter::RosterChange| {
            let change = Some(match change {
                charter::RosterChange::Added(customer) => roster_change::Change::Added(customer.to_string()),
                charter::RosterChange::Erased(key) => roster_change::Change::Erased(bytes(Digest(key.0))),
            });
            Self { change }.encode_length_delimited_to_vec()
        };
        changes.iter().flat_map(encode).collect()
    }

    pub fn parse_list(mut list: Bytes, most: usize) -> Result<Vec<charter::RosterChange>, Status> {
        let mut changes = Vec::new();
        while !list.is_empty() {
            if changes.len() == most {
                return Err(Status::invalid_argument(format!(
                    "at most {most} roster changes fit one message"
                )));
            }
            changes.push(match Self::decode_length_delimited(&mut list).ok().and_then(|it| it.change) {
                Some(roster_change::Change::Added(customer)) => {
                    let customer = customer.parse::<charter::CustomerId>();
                    charter::RosterChange::Added(
                        customer.map_err(|it| Status::invalid_argument(it.to_string()))?,
                    )
                }
                Some(roster_change::Change::Erased(key)) => {
                    charter::RosterChange::Erased(CustomerKey(digest(&key)?.0))
                }
                None => return Err(Status::invalid_argument("a roster change must add or erase a customer")),
            });
        }
        Ok(changes)
    }
}

impl From<commit::Ingested> for Ingested {
    fn from(ingested: commit::Ingested) -> Self {
        let commit::Ingested { preprocessing, table, position } = ingested;
        Self { preprocessing: bytes(preprocessing), table: bytes(table), position }
    }
}

impl TryFrom<Ingested> for commit::Ingested {
    type Error = Status;

    fn try_from(ingested: Ingested) -> Result<Self, Status> {
        let Ingested { preprocessing, table, position } = ingested;
        Ok(Self { preprocessing: digest(&preprocessing)?, table: digest(&table)?, position })
    }
}

impl From<training::Batch> for Batch {
    fn from(batch: training::Batch) -> Self {
        Self { index: batch.index, rows: bytes(batch.rows), values: batch.values }
    }
}

impl TryFrom<Batch> for training::Batch {
    type Error = Status;

    fn try_from(batch: Batch) -> Result<Self, Status> {
        Ok(Self { index: batch.index, rows: digest(&batch.rows)?, values: batch.values })
    }
}

impl From<Message<training::ToTrainer>> for ToTrainer {
    fn from(message: Message<training::ToTrainer>) -> Self {
        let body = match message.body {
            training::ToTrainer::Gradients(batch) => to_trainer::Body::Gradients(batch.into()),
            training::ToTrainer::Committed { floor } => to_trainer::Body::CommittedFloor(floor.0),
        };
        Self { run: message.run.0, term: message.term.0, step: message.step.0, body: Some(body) }
    }
}

impl TryFrom<ToTrainer> for Message<training::ToTrainer> {
    type Error = Status;

    fn try_from(message: ToTrainer) -> Result<Self, Status> {
        let body = match message.body {
            Some(to_trainer::Body::Gradients(batch)) => training::ToTrainer::Gradients(batch.try_into()?),
            Some(to_trainer::Body::CommittedFloor(floor)) => {
                training::ToTrainer::Committed { floor: Step(floor) }
            }
            _ => return Err(Status::invalid_argument("expected gradients or news of a commit")),
        };
        Ok(Self { run: RunId(message.run), term: Term(message.term), step: Step(message.step), body })
    }
}

impl From<Message<training::FromTrainer>> for FromTrainer {
    fn from(message: Message<training::FromTrainer>) -> Self {
        let body = match message.body {
            training::FromTrainer::Embeddings(batch) => from_trainer::Body::Embeddings(batch.into()),
            training::FromTrainer::Stored(checkpoint) => from_trainer::Body::Stored(bytes(checkpoint)),
        };
        Self { run: message.run.0, term: message.term.0, step: message.step.0, body: Some(body) }
    }
}

impl TryFrom<FromTrainer> for Message<training::FromTrainer> {
    type Error = Status;

    fn try_from(message: FromTrainer) -> Result<Self, Status> {
        let body = match message.body {
            Some(from_trainer::Body::Embeddings(batch)) => {
                training::FromTrainer::Embeddings(batch.try_into()?)
            }
            Some(from_trainer::Body::Stored(checkpoint)) => {
                training::FromTrainer::Stored(digest(&checkpoint)?)
            }
            None => return Err(Status::invalid_argument("expected embeddings or news of a checkpoint")),
        };
        Ok(Self { run: RunId(message.run), term: Term(message.term), step: Step(message.step), body })
    }
}

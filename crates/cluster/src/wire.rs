//! The generated gRPC types, and their conversions to and from everyone else's.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use charter::{
    CursorSet, CustomerKey, Digest, InvalidCursor, Life, LogCursor, RunId, Signature, SignedCursor, Step,
    Term, Version,
};
use commit::training::{self, Message};
use prost::Message as _;
use serde::{Serialize, de::DeserializeOwned};
use tonic::{Code, Status};

include!(concat!(env!("OUT_DIR"), "/tribunal.rs"));

/// What a gateway's clients send. None of it crosses between organisations.
pub mod inference {
    include!(concat!(env!("OUT_DIR"), "/inference.rs"));
}

/// What the bank's gateways and coordinators send to its own embedders.
pub mod mirror {
    include!(concat!(env!("OUT_DIR"), "/mirror.rs"));
}

/// What one member's embedders send each other.
pub mod writer {
    include!(concat!(env!("OUT_DIR"), "/writer.rs"));
}

/// What a member's workers and their employers send.
pub mod worker {
    include!(concat!(env!("OUT_DIR"), "/worker.rs"));
}

/// Fits the largest batch that a charter allows.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// Entries that are larger, alone or together, reach a gateway only through the store.
pub const MAX_RECENT_ENTRIES_BYTES: usize = 4 << 20;
/// How many added customers one question about a backlog may name.
pub const MAX_ASKED_CUSTOMERS: usize = 4096;
/// Fits the most members, with the longest names and the most cursors.
const MAX_DECLARATION_BYTES: usize = 640 + charter::MAX_MEMBERS * CursorSet::MAX_BYTES;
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

pub fn log_cursor(bytes: &[u8]) -> Result<LogCursor, Status> {
    LogCursor::from_bytes(bytes).map_err(invalid_cursor)
}

/// It does not check the signature.
pub fn signed_cursor(bytes: &[u8]) -> Result<SignedCursor, Status> {
    SignedCursor::from_bytes(bytes).map_err(invalid_cursor)
}

/// It checks no signature.
pub fn cursor_set(bytes: &[u8]) -> Result<CursorSet, Status> {
    CursorSet::from_bytes(bytes).map_err(invalid_cursor)
}

fn invalid_cursor(error: InvalidCursor) -> Status {
    Status::invalid_argument(error.to_string())
}

pub fn json(document: &impl Serialize) -> Bytes {
    serde_json::to_vec(document).expect("our documents have only string keys").into()
}

pub fn document<T: DeserializeOwned>(json: &[u8]) -> Result<T, Status> {
    serde_json::from_slice(json)
        .map_err(|error| Status::invalid_argument(format!("a malformed document: {error}")))
}

/// No bytes stand for a copy that has nothing.
pub fn stays(json: &[u8]) -> Result<commit::presence::Stays, Status> {
    match json.len() {
        0 => Ok(Default::default()),
        1..=commit::presence::Stays::MAX_BYTES => document(json),
        _ => Err(Status::invalid_argument("the list of embedders is too long")),
    }
}

/// Whether the call might succeed if it were made again. The other codes halt a run.
pub fn is_retryable(status: &Status) -> bool {
    !matches!(
        status.code(),
        Code::FailedPrecondition | Code::InvalidArgument | Code::OutOfRange | Code::NotFound
    )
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

fn by_member(cursors: &BTreeMap<String, CursorSet>) -> HashMap<String, Bytes> {
    cursors.iter().map(|(member, set)| (member.clone(), set.to_bytes().into())).collect()
}

fn parse_by_member(cursors: HashMap<String, Bytes>) -> BTreeMap<String, CursorSet> {
    cursors.into_iter().filter_map(|(member, set)| Some((member, cursor_set(&set).ok()?))).collect()
}

impl From<&commit::Floor> for Floor {
    fn from(floor: &commit::Floor) -> Self {
        let is_as_declared = floor.declaration.as_ref().is_some_and(|it| it.cursors == floor.cursors);
        let cursors = if is_as_declared { HashMap::new() } else { by_member(&floor.cursors) };
        let proof = floor.signed_version().as_ref().map(Into::into);
        let declaration = floor.declaration.as_ref().map(|it| Declaration {
            version: it.version.0,
            revision: it.revision.0,
            cursors: by_member(&it.cursors),
            register: it.register.map(bytes).unwrap_or_default(),
            signature: Bytes::copy_from_slice(&it.signature.0),
        });
        Self { version: floor.version.0, revision: floor.revision.0, cursors, proof, declaration }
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
            register: digest(&self.register).ok(),
            cursors: parse_by_member(self.cursors),
        })
    }
}

impl Floor {
    /// Keeps only the cursors of this charter's members, which bounds what a peer can make a node remember.
    pub fn parse(self, charter: &charter::Charter) -> commit::Floor {
        let signed = self.proof.and_then(|it| charter::SignedVersion::try_from(&it).ok());
        let declaration = self.declaration.and_then(Declaration::parse);
        let mut cursors = match &declaration {
            Some(declaration) if self.cursors.is_empty() => declaration.cursors.clone(),
            _ => parse_by_member(self.cursors),
        };
        cursors.retain(|name, _| charter.member(name).is_some());
        commit::Floor {
            decided: None,
            version: Version(self.version),
            contents: None,
            entry: None,
            declaration,
            proof: signed.map(|it| (it.manifest, it.signature)),
            revision: charter::Revision(self.revision),
            cursors,
        }
    }
}

impl From<&charter::Cursor> for Cursor {
    fn from(cursor: &charter::Cursor) -> Self {
        Self { converted: 0, log: cursor.log.to_bytes().into(), roster_changes: cursor.roster_changes }
    }
}

impl TryFrom<Cursor> for charter::Cursor {
    type Error = Status;

    fn try_from(Cursor { converted, log, roster_changes }: Cursor) -> Result<Self, Status> {
        let log = if log.is_empty() { SignedCursor::converted(converted) } else { signed_cursor(&log)? };
        Ok(Self { log, roster_changes })
    }
}

impl RosterChange {
    pub fn list(changes: &[charter::RosterChange]) -> Bytes {
        let encode = |change: &charter::RosterChange| {
            let (change, life) = match *change {
                charter::RosterChange::Added(id, life) => {
                    (roster_change::Change::Added(id.to_string()), life)
                }
                charter::RosterChange::Erased(key) => {
                    (roster_change::Change::Erased(bytes(Digest(key.0))), Life::EMPTY)
                }
            };
            let life = if life.is_empty() { Bytes::new() } else { Bytes::copy_from_slice(&life.0) };
            Self { change: Some(change), life }.encode_length_delimited_to_vec()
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
            let Self { change, life } = Self::decode_length_delimited(&mut list).unwrap_or_default();
            changes.push(match change {
                Some(roster_change::Change::Added(customer)) => {
                    let customer = customer.parse::<charter::CustomerId>();
                    let life = if life.is_empty() { Ok(Life::EMPTY) } else { life[..].try_into().map(Life) };
                    charter::RosterChange::Added(
                        customer.map_err(|it| Status::invalid_argument(it.to_string()))?,
                        life.map_err(|_| Status::invalid_argument("a life must be 16 bytes"))?,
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
        Self {
            run: message.run.0,
            term: message.term.0,
            step: message.step.0,
            body: Some(body),
            ..Self::default()
        }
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

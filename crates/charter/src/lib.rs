//! The words everyone shares: members, panels, IDs, the charter and the manifest.

mod amendment;
mod application;
mod changes;
mod charter;
mod customer;
mod digest;
mod erasure;
mod error;
mod field_values;
mod hashing;
mod hosts;
mod ids;
mod input;
mod label_privacy;
mod lives;
mod log_cursor;
mod manifest;
mod members;
mod names;
mod nightly;
mod policy;
mod products;
mod serving;
mod sharding;
mod signatures;
mod signed_consent;
mod signed_cursor;
mod signing;
mod slopes;
mod top_layer;
mod trainings;

pub use amendment::Amendment;
pub use application::{MAX_FIELD_NAME_BYTES, MAX_FIELDS};
pub use changes::{ChangesStatement, Cursor, RosterChange, RosterChecksums};
pub use charter::{Charter, Disclosure, Epsilon, Learning, MAX_EMBEDDING_WIDTH, Member, Privacy};
pub use customer::{CustomerId, CustomerKey, Fingerprint, InvalidId, RosterSalt};
pub use digest::{Digest, Secret};
pub use erasure::{Erasure, ErasureBounds, ErasureOrigin, Life, Register};
pub use error::CharterError;
pub use field_values::{FieldMap, FieldValues};
pub use hashing::hash_each;
pub use hosts::is_loopback;
pub use ids::{Revision, Role, Row, RunId, Step, Term, Version};
pub use input::Input;
pub use label_privacy::LabelPrivacy;
pub use lives::{InvalidLives, Lives};
pub use log_cursor::{BatchId, InvalidCursor, LogCursor, StreamId, StreamMark};
pub use manifest::{
    Blinded, Candidate, CarriedOver, Contents, Manifest, Publication, Seal, SignedVersion, UnblindedTowers,
    Unsigned,
};
pub use members::{MAX_MEMBERS, MIN_MEMBERS, MemberId, MemberSet, Panel};
pub use names::{column_key, plain_letters};
pub use nightly::{Gates, Night, Schedule, TimeOfDay};
pub use policy::{FlaggedPolicy, Policy};
pub use products::{MAX_PRODUCTS, OTHER_PRODUCT, PRODUCT, Product};
pub use serving::{LONGEST_LEASE, LONGEST_PRESENCE, ServingTerms};
pub use sharding::Sharding;
pub use signatures::{Signatures, SignedCharter};
pub use signed_consent::SignedConsent;
pub use signed_cursor::{CursorSet, SignedCursor};
pub use signing::{PublicKey, Signature};
pub use slopes::{Addition, ExplainedRows, FormerPositions, Slopes};
pub use top_layer::{Anchor, TopLayer};
pub use trainings::{KEPT_TRAININGS, latest_trainings};

//! The words everyone shares: members, panels, IDs, the charter and the manifest.

mod charter;
mod digest;
mod ids;
mod manifest;
mod members;
mod nightly;

pub use charter::{Charter, CharterError, Epsilon, Learning, Member, Privacy};
pub use digest::{Digest, Secret};
pub use ids::{CustomerId, Role, Row, RunId, Step, Term, Version};
pub use manifest::{Contents, Manifest, PublicKey, Publication, Seal, Signature, Unsigned};
pub use members::{MAX_MEMBERS, MIN_MEMBERS, MemberId, MemberSet, Panel};
pub use nightly::{Gates, Night, Schedule, TimeOfDay};

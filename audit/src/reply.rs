use bytemuck::{Pod, Zeroable};

use crate::answer::Answer;

/// One try at one gateway, for one customer. Times are since 1970.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Reply {
    pub due_us: u64,
    pub sent_us: u64,
    pub received_us: u64,
    /// The request's own, or 0.
    pub cutoff: f64,
    /// A digest of the answer's `decision_id`.
    pub decision_id: u64,
    pub application: u32,
    pub customer: u32,
    pub gateway: u32,
    pub http: u16,
    pub batched: u8,
    pub explained: u8,
    pub answer: Answer,
}

/// A mistake planted in the simulated nodes, to show that the checks can fail. Each is also a rule
/// that the real nodes must follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Flaw {
    /// A trainer reports a checkpoint as stored when its put begins.
    EarlyAcknowledgement,
    /// Writes of the record do not depend on the leader's key.
    NoLeaderFence,
    /// Writes of the record do not depend on the record's revision.
    NoRevisionFence,
    /// A deposed coordinator finds the record that it tried to write, and takes the write for its own.
    MistakenWrite,
    /// A checkpoint is trusted by its name, without checking its digest.
    UncheckedCheckpoint,
    /// A gateway counts its lease from the reply to its write, and not from the request.
    LeaseFromReply,
    /// A gateway extends its lease although the write of its presence failed.
    LeaseWithoutRegistration,
    /// The coordinator deletes an expired presence even if it has been renewed since.
    UnconditionalExpiry,
    /// The coordinator decides to activate on the listing from before the switch.
    StaleListing,
    /// A gateway's yield in a switch that was postponed counts for the next try too.
    StaleYield,
}

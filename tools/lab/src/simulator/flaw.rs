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
    /// Writes of the record depend on its revision, which a restored ledger gives out again, and not on its bytes.
    NoValueFence,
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
    /// A gateway renews its lease with the very bytes that it wrote the last time.
    RenewalsAlike,
    /// The coordinator decides to activate on the listing from before the switch.
    StaleListing,
    /// A gateway's yield in a switch that was postponed counts for the next try too.
    StaleYield,
    /// A member is present for the limit after its reply comes, however long that took.
    PresenceFromReply,
    /// A reply that comes too late to make its member present still starts the grace afresh.
    LateReplyRenewsGrace,
    /// A gateway never doubts itself.
    NoSelfDoubt,
    /// A gateway stops doubting itself as soon as most replies are prompt again.
    DoubtEndsWithTheQueue,
    /// A gateway in doubt takes every member for present.
    DoubtForgives,
    /// A gateway doubts itself whenever anybody is absent.
    DoubtOnOneAbsence,
    /// A gateway that hears nothing goes on thinking that it is congested.
    SilenceIsCongestion,
    /// The coordinator takes a restored ledger's list of leases to be complete.
    ForgottenLease,
    /// A gateway compares the ledger with the bank's store only after it has been away for a whole lease.
    ForgottenSwitch,
    /// The coordinator activates a version without first having the decision copied to the bank's store.
    UncopiedDecision,
    /// An entry of updates is written whether or not its name is free.
    OverwrittenEntry,
    /// An entry counts as written although its name was free only because it had been packed.
    UnmarkedDeletion,
    /// A new leader goes on from the ledger's head, and does not look for later entries in the store.
    NoAdoption,
    /// A gateway that starts takes the ledger's head for the newest.
    HeadFromLedgerAlone,
    /// A gateway takes a member for present although the version lacks some of its updates.
    IgnoredFloor,
    /// A version is announced before the store has the floors that the active one came with.
    UnwrittenFloors,
    /// The coordinator takes a member's changes to begin where it asked them to.
    UncheckedCursor,
    /// The coordinator takes a bank that cannot answer for a version to have no erasures for it.
    SilenceVets,
    /// A switch does not wait for the next version to catch up.
    SwitchBeforeCatchUp,
    /// The active version may run ahead of the next one during a switch.
    NoLockstep,
    /// An embedder reports an update as served once the gateways that it hears have it.
    OnlyHeardGateways,
    /// The leader lists the gateways before it reads the head that it declares served.
    ListingBeforeHead,
    /// A gateway whose lease has run out takes a new one without reading the head.
    NoHeadAfterLapse,
    /// A gateway registers what has been announced, and goes on answering without it.
    UnkeptFloor,
    /// A member that stands by all but its backlog counts as present for everyone.
    IgnoredBacklog,
    /// One overdue update makes its member missing for every customer.
    OverdueDisownsAll,
    /// An embedder that has left the directory is forgotten, although no other has read what it accepted last.
    RetiredHasNoSay,
    /// An embedder counts an update's wait from when it first sees it.
    WaitFromSighting,
}

use charter::{MemberId, MemberSet, Revision, Step, Term, Version};

/// A promise that did not hold.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Broken {
    #[error("step {step} was committed with other weights than a run without faults has")]
    WrongWeights { step: Step },
    #[error("the run halted naming {named:?}, but the liar was {liar:?}")]
    WrongBlame { named: MemberSet, liar: Option<MemberId> },
    #[error("the committed step fell from {from} to {to}")]
    StepFell { from: Step, to: Step },
    #[error("step {step} was committed before all of its checkpoints were durable")]
    NotDurable { step: Step },
    #[error("a checkpoint of step {step} was collected while the ledger named it or an earlier one")]
    Collected { step: Step },
    #[error("a deposed coordinator changed the record")]
    DeposedWrote,
    #[error("two coordinators both took term {term}")]
    SharedTerm { term: Term },
    #[error("a state machine grew to {bytes} bytes, over its bound of {bound_bytes}")]
    Unbounded { bytes: usize, bound_bytes: usize },
    #[error("a gateway would answer from {answered:?} a request that began when {active:?} was active")]
    WentBackwards { answered: Option<Version>, active: Option<Version> },
    #[error("a request had to wait for the ledger during an outage outside a switch")]
    ScoringStopped,
    #[error("an answer took {member:?} for present, though it had answered no recent ping")]
    WronglyPresent { member: MemberId },
    #[error("an answer blamed {member:?}, which was well")]
    WronglyMissing { member: MemberId },
    #[error("the grace of {member:?} began later than it was last present")]
    GraceRenewed { member: MemberId },
    #[error("a gateway doubted itself when it was well, or was plainly cut off")]
    NeedlessDoubt,
    #[error("revision {revision} was announced or served with another meaning than it first had")]
    TwoMeanings { revision: Revision },
    #[error("an answer took {member:?} for present, and lacked one of its acknowledged updates")]
    UpdateLost { member: MemberId },
    #[error("an update of {member:?} was skipped, applied twice or applied out of order")]
    OutOfOrder { member: MemberId },
    #[error("an answer was given for a customer whose erasure had been acknowledged")]
    ErasureUndone,
    #[error(
        "gateways were left to refuse everything, because the active version lacked updates of the bank's"
    )]
    BankBehind,
    #[error("the work did not finish after the faults had stopped")]
    Stuck,
    #[error("an assertion failed")]
    Assertion,
}

pub(super) fn require(kept: bool, broken: Broken) -> Result<(), Broken> {
    if kept { Ok(()) } else { Err(broken) }
}

use charter::Digest;
use serde::{Deserialize, Serialize};

/// Nothing joins the chain without every member, so a member's head is never far behind it.
const KEPT_EVENTS: usize = 32;

/// The hash chain of all commits, version numbers and activations. Members keep its head in their own stores, and
/// so can tell when the ledger has forgotten or rewritten something.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Chain {
    base: Link,
    events: Vec<Digest>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Link {
    pub height: u64,
    pub digest: Digest,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    #[error("the ledger is at height {found}, behind the {known} already seen")]
    Behind { found: u64, known: u64 },
    #[error("the ledger differs at height {height} from the history already seen")]
    Forked { height: u64 },
}

impl Link {
    fn then(self, event: Digest) -> Self {
        Self { height: self.height.saturating_add(1), digest: self.digest.then(event) }
    }
}

impl Chain {
    /// The folder of a member's store that has the head. Each is an object of its own, so a late write can hide no
    /// newer one.
    pub const HEADS: &str = "chain";

    pub fn head(&self) -> Link {
        self.events.iter().copied().fold(self.base, Link::then)
    }

    pub(crate) fn push(&mut self, event: Digest) {
        self.events.push(event);
        if self.events.len() > KEPT_EVENTS {
            self.base = self.base.then(self.events.remove(0));
        }
    }

    /// Checks that this chain contains `known`. A link older than every kept event cannot be checked, and passes.
    pub fn extends(&self, known: Link) -> Result<(), ChainError> {
        let Some(distance) = known.height.checked_sub(self.base.height) else { return Ok(()) };
        let Some(events) = self.events.get(..distance as usize) else {
            return Err(ChainError::Behind { found: self.head().height, known: known.height });
        };
        if events.iter().copied().fold(self.base, Link::then) == known {
            Ok(())
        } else {
            Err(ChainError::Forked { height: known.height })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chain(events: impl IntoIterator<Item = u8>) -> Chain {
        let mut chain = Chain::default();
        events.into_iter().for_each(|event| chain.push(Digest::of(&[event])));
        chain
    }

    #[test]
    fn only_a_continuation_extends_a_known_head() {
        let known = chain(0..100).head();
        assert_eq!(chain(0..100).extends(known), Ok(()));
        assert_eq!(chain(0..120).extends(known), Ok(()));
        assert_eq!(chain(0..99).extends(known), Err(ChainError::Behind { found: 99, known: 100 }));
        assert_eq!(chain(1..120).extends(known), Err(ChainError::Forked { height: 100 }));
    }
}

use std::{fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        number!($(#[$doc])* $name(u64));

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }
    };
}

number! {
    /// A customer's position in one roster. It means nothing in any other.
    Row(u32)
}
counter! {
    /// A published model and data snapshot. Numbers only rise, also on a rollback.
    Version
}
counter! {
    /// How many entries of updates the consortium has had. It only rises, also from one version to the next.
    Revision
}
counter! {
    /// One `train`, `refresh` or `rollback`, through however many faults.
    RunId
}
counter! {
    /// One coordinator's unbroken attempt at the work. Every recovery takes a new one.
    Term
}
counter! {
    /// How many updates the weights have had. Step 0 is the first weights.
    Step
}

/// What a certificate entitles its holder to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Trainer,
    Embedder,
    Coordinator,
    Gateway,
    Ledger,
    Worker,
    /// A person at the command line, rather than a node.
    Operator,
}

impl Role {
    pub const ALL: [Self; 7] = [
        Self::Trainer,
        Self::Embedder,
        Self::Coordinator,
        Self::Gateway,
        Self::Ledger,
        Self::Worker,
        Self::Operator,
    ];
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

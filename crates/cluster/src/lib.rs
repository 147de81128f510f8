//! What every node stands on: who it is, how it reaches others, and where its state is kept.

pub mod cache;
pub mod clock;
mod codec;
pub mod config;
pub mod delays;
pub mod dismissals;
pub mod durable;
mod failover;
pub mod files;
mod floor_file;
pub mod folders;
mod freeing;
pub mod identity;
mod later_charters;
pub mod ledger;
pub mod metrics;
pub mod net;
mod node;
pub mod pacing;
pub mod quota;
pub mod release;
mod remembered;
mod renewal;
pub mod retry;
pub mod shards;
#[cfg(target_os = "linux")]
pub mod spare_cores;
pub mod store;
mod stored_stays;
pub mod tables;
mod threads;
pub mod wire;
pub mod work;

use std::error::Error;

pub use floor_file::FloorFile;
pub use node::{Node, authority_expiry};
pub use remembered::{LastCharter, LastRun, LastVersion, Remembered, RememberedStays};
pub use stored_stays::{StaysReader, StoredStays};
pub use threads::{Ahead, blocking, core_time, give_way, in_background, on_own_thread, vital};

const MAX_QUOTED_CHARS: usize = 1000;

/// Bounds and cleans words that pass between organisations, on their way to the ledger and a terminal.
pub fn quote(text: String) -> String {
    text.chars().take(MAX_QUOTED_CHARS).map(|c| if is_control(c) { ' ' } else { c }).collect()
}

/// Also those that break a line or turn text round, with which a member could disguise its words as another's.
pub fn is_control(c: char) -> bool {
    c.is_control()
        || matches!(c, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// An error and all its causes on one line. Transport errors say little until their last cause.
pub fn explain(error: &(dyn Error + 'static)) -> String {
    let (mut text, cause) = match error.downcast_ref::<tonic::Status>() {
        Some(status) if !status.message().is_empty() => (status.message().to_owned(), status.source()),
        _ => (error.to_string(), error.source()),
    };
    for cause in std::iter::successors(cause, |&cause| cause.source()).map(ToString::to_string) {
        if !text.contains(&cause) {
            text = format!("{text}: {cause}");
        }
    }
    text
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_quotation_cannot_turn_the_text_round() {
        assert_eq!(super::quote("a\u{202e}b\u{2067}c\u{2028}d\nשלום".into()), "a b c d שלום");
    }
}

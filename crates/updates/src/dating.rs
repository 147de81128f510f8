//! What a repair may assume of a file's place in time.
//!
//! The operator hands in all that was sent since the backup, which is more than the gap: journals may have put some of
//! it back, and the backup may have some too. So only the position at which a file was first acknowledged says which
//! erasures it followed. Without that it may be from as early as [`Index::earliest_sending`], and its row for anyone
//! who has been erased since then is withheld, unless it [repeats their present one](crate::Submission::in_lives).

use charter::Digest;

use crate::{Index, Likeness};

/// What a repaired file's position is worth.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Dating {
    /// The file was first acknowledged there.
    Exact,
    /// It only puts the file before or after what has survived. It says nothing about erasures.
    Estimated,
    /// It is the latest that the file can have had.
    Undated,
    /// Undated too, but the operator has said that the file is newer than what had survived.
    Newer,
}

impl Index {
    /// The lowest position at which a file of a repair can first have been sent.
    pub(crate) fn earliest_sending(&self, body: Digest, likeness: Likeness) -> u64 {
        // It may be one that the log has had, and can no longer recognise.
        if self.forgotten() > 0 {
            return 0;
        }
        // The log does not record which backup was restored, or which of its losses came from one restore.
        let since_a_backup = self.first_ever_lost().unwrap_or(0);
        self.first_position_of(body, likeness).map_or(since_a_backup, |copy| copy.min(since_a_backup))
    }
}

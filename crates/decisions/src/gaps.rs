//! Checking that a stream's files follow one another, from its first decision to its closing record.

use std::{fmt, ops::Range};

use charter::Digest;
use serde::Serialize;

use crate::{closing::Closing, stream::Stream};

/// How much of the log a search could vouch for.
#[derive(Debug, Default, Serialize)]
pub struct Coverage {
    /// All that were read, whether or not they were wanted.
    pub decisions: u64,
    pub gaps: Vec<Gap>,
    /// Streams that are still being written. Their last few seconds have yet to reach the store.
    pub open: Vec<Stream>,
    /// Streams that were closed from what their disk held after a crash or a failed write.
    pub recovered: Vec<Stream>,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Gap {
    pub stream: Stream,
    /// The first sequence number in the gap.
    pub from: u64,
    /// The first after it, if that is known.
    pub until: Option<u64>,
    pub loss: Loss,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    Missing,
    /// The file does not match the digest in its own name, so its decisions are left out.
    Damaged,
    /// The file is not signed by its stream's key, has another stream's rows, or is not the one that the next file or
    /// the closing record names. Its decisions are kept.
    Unchained,
    Unclosed,
    /// The day's streams are not those that the ledger vouches for, and its list of them is lost.
    Unlisted,
    /// Neither the ledger nor a gateway vouches for the stream, so its decisions are left out.
    Unvouched,
}

/// Follows one stream, file by file.
pub struct Chain<'a> {
    stream: &'a Stream,
    coverage: &'a mut Coverage,
    /// The sequence numbers of the last file, and its digest if it was intact.
    last: Range<u64>,
    last_digest: Option<Digest>,
}

impl<'a> Chain<'a> {
    pub fn new(stream: &'a Stream, coverage: &'a mut Coverage) -> Self {
        Self { stream, coverage, last: 0..0, last_digest: None }
    }

    pub fn add_intact(&mut self, rows: Range<u64>, digest: Digest, previous: Option<Digest>) {
        self.link(rows.start, previous);
        self.coverage.decisions += rows.end - rows.start;
        (self.last, self.last_digest) = (rows, Some(digest));
    }

    /// A file that was not read may overlap others, since nobody has chosen among them.
    pub fn add_unread(&mut self, rows: Range<u64>) {
        self.last_digest = None;
        self.link(rows.start, None);
        self.last = rows.start..rows.end.max(self.last.end);
    }

    /// A spare names no file, and none names it. It has only its signature.
    pub fn add_spare(&mut self, rows: Range<u64>) {
        self.coverage.decisions += rows.end - rows.start;
        self.add_unread(rows);
    }

    pub fn add_forged(&mut self, rows: Range<u64>) {
        self.coverage.decisions += rows.end - rows.start;
        self.add_untrusted(rows, Loss::Unchained);
    }

    pub fn add_damaged(&mut self, rows: Range<u64>) {
        self.add_untrusted(rows, Loss::Damaged);
    }

    fn add_untrusted(&mut self, rows: Range<u64>, loss: Loss) {
        self.link(rows.start, self.last_digest);
        self.report(rows.clone(), loss);
        (self.last, self.last_digest) = (rows, None);
    }

    /// A closing record that counts fewer decisions than the store holds, or than were `logged`, was made from
    /// a copy that stopped early, and says nothing about where the stream ended. Nor does one that was recovered
    /// while the stream is still open. An open stream has the number that is `due` in its place.
    pub fn end(mut self, closing: Option<Closing>, logged: u64, due: Option<u64>) {
        let (stream, at_least) = (self.stream.clone(), self.last.end.max(logged));
        match closing.filter(|it| it.decisions >= at_least && !(it.recovered && due.is_some())) {
            Some(closing) => {
                self.link(closing.decisions, closing.last);
                self.coverage.recovered.extend(closing.recovered.then_some(stream));
            }
            None if let Some(due) = due => {
                if due > self.last.end {
                    self.report(self.last.end..due, Loss::Missing);
                }
                self.coverage.open.push(stream);
            }
            None => {
                self.coverage.gaps.push(Gap {
                    stream,
                    from: self.last.end,
                    until: None,
                    loss: Loss::Unclosed,
                });
            }
        }
    }

    /// A node that has lost part of its copy names no file before its next one, which says nothing against
    /// another node's. That helps no forger, since each file is signed too.
    fn link(&mut self, first: u64, previous: Option<Digest>) {
        let names_another = previous.is_some() && previous != self.last_digest;
        if first > self.last.end {
            self.report(self.last.end..first, Loss::Missing);
        } else if self.last_digest.is_some() && (first < self.last.end || names_another) {
            self.report(self.last.clone(), Loss::Unchained);
        }
    }

    fn report(&mut self, rows: Range<u64>, loss: Loss) {
        let stream = self.stream.clone();
        self.coverage.gaps.push(Gap { stream, from: rows.start, until: Some(rows.end), loss });
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { stream, from, until, loss } = self;
        let last = until.unwrap_or_default().saturating_sub(1);
        match loss {
            Loss::Unlisted => write!(f, "gap in the day {}: ", stream.day)?,
            _ => write!(f, "gap in the stream {stream}: ")?,
        }
        match loss {
            Loss::Unlisted => write!(
                f,
                "the index does not have the streams that it had, and the list of those is lost, so whole streams \
                 may be missing; restore `decision-days` from a backup to see which"
            ),
            Loss::Unvouched => write!(
                f,
                "its decisions are left out, since the ledger does not know it and no gateway of the bank has signed \
                 for it; it may be forged, so find out who can write to the store"
            ),
            Loss::Missing => write!(f, "decisions {from} to {last} are missing"),
            Loss::Damaged => {
                write!(
                    f,
                    "decisions {from} to {last} are left out, since their file is damaged; a running node that still has a copy mends it, and otherwise `restore` does from a backup"
                )
            }
            Loss::Unchained => write!(
                f,
                "decisions {from} to {last} may have been altered, since their file lacks its stream's \
                 signature, has another stream's rows, or is not the one that the next names"
            ),
            Loss::Unclosed => write!(
                f,
                "too few of its gateway and mirrors have said where it ended, so any decisions from \
                 number {from} on are missing; starting those nodes on the disks that have survived recovers \
                 them, and if the day was deleted on purpose, `--since` leaves it out"
            ),
        }
    }
}

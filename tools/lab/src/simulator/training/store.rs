use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use charter::{Digest, MemberSet, Step};
use commit::training::Transcript;

use crate::simulator::Flaw;

/// A checkpoint's name.
pub type Name = (Step, Digest);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store {
    objects: Objects,
    backup: Objects,
    /// For the checks alone: every put that has ever completed.
    pub was_durable: BTreeSet<Name>,
    /// For the checks alone.
    pub was_damaged: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Objects {
    checkpoints: BTreeMap<Name, Bytes>,
    /// The bank's, by the name of the checkpoint that each came with.
    transcripts: BTreeMap<Name, Transcript>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Damage {
    Emptied,
    /// From the last backup.
    Restored,
    NewestCorrupted,
}

impl Store {
    pub fn put(&mut self, name: Name, checkpoint: Bytes, transcript: Option<Transcript>) {
        self.objects.checkpoints.insert(name, checkpoint);
        self.objects.transcripts.extend(transcript.map(|transcript| (name, transcript)));
        self.was_durable.insert(name);
    }

    pub fn get(&self, name: Name, flaw: Option<Flaw>) -> Option<&Bytes> {
        let intact = |bytes: &&Bytes| Digest::of(bytes) == name.1 || flaw == Some(Flaw::UncheckedCheckpoint);
        self.objects.checkpoints.get(&name).filter(intact)
    }

    pub fn below(&self, step: Step) -> impl Iterator<Item = Name> {
        self.objects.checkpoints.keys().copied().take_while(move |name| name.0 < step)
    }

    pub fn delete(&mut self, name: Name) {
        self.objects.checkpoints.remove(&name);
    }

    /// By the earliest commit group that has two transcripts.
    pub fn first_to_differ(&self) -> Option<MemberSet> {
        let transcripts = self.objects.transcripts.iter();
        let ((_, one), (_, other)) =
            transcripts.clone().zip(transcripts.skip(1)).find(|(a, b)| a.0.0 == b.0.0)?;
        one.first_to_differ(other)
    }

    pub fn back_up(&mut self) {
        self.backup = self.objects.clone();
    }

    pub fn damage(&mut self, damage: Damage) {
        self.was_damaged = true;
        match damage {
            Damage::Emptied => self.objects = Objects::default(),
            Damage::Restored => self.objects = self.backup.clone(),
            Damage::NewestCorrupted => {
                if let Some(bytes) = self.objects.checkpoints.values_mut().next_back() {
                    *bytes = Bytes::copy_from_slice(&Digest::of(bytes).0);
                }
            }
        }
    }
}

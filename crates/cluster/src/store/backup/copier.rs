//! Which copy of each object a snapshot gets: the store's, or else one that the folder has from an earlier backup.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use charter::RunId;

use super::{Backup, Judge, Objects, Saved, Soundness, losses, records, regress, soundness::is_written_once};
use crate::store::{Listed, check, digest, top_folder};

pub struct Copier<'a> {
    pub backup: &'a Backup,
    pub judge: Judge,
    pub last: Objects<'a>,
    /// By the last snapshot.
    pub signed_runs: BTreeSet<RunId>,
    /// Otherwise an upgrade has come since, after which nodes file the served version's baselines again.
    pub is_last_of_this_format: bool,
}

/// What a backup did with one object.
#[derive(Clone)]
pub struct Taken {
    pub saved: Saved,
    /// The folder lacked it.
    pub is_new: bool,
    /// The store has lost or damaged its copy. The snapshot's may be an earlier one.
    pub is_faulty: bool,
}

impl Taken {
    pub fn is_beyond_mending(&self) -> bool {
        self.is_faulty && self.saved.soundness == Some(Soundness::Damaged)
    }
}

pub fn saved(taken: &BTreeMap<String, Taken>) -> BTreeMap<String, Saved> {
    taken.iter().map(|(name, it)| (name.clone(), it.saved.clone())).collect()
}

impl Copier<'_> {
    /// An object that has vanished was on its way out before the hold, so whatever replaced it is listed too.
    pub async fn save(&self, name: &str, listed: Listed) -> Result<Option<(String, Taken)>> {
        check(name)?;
        let Backup { store, shelf, read_pack, .. } = self.backup;
        let take = |saved, is_new, is_faulty| Ok(Some((name.into(), Taken { saved, is_new, is_faulty })));
        let (held, last) = (shelf.get(name).await?, self.last.saved.get(name));
        if let Some((last, (digest, bytes))) = last.zip(held.as_ref())
            && (last.digest, &last.stamp) == (*digest, &listed.stamp)
            && last.soundness > Some(Soundness::Damaged)
        {
            return take(Saved { batches: read_pack(name, bytes), ..last.clone() }, false, false);
        }
        let Some(bytes) = store.get(name).await? else { return Ok(None) };
        let digest = digest(bytes.clone()).await;
        // A store that still lists an object whose bytes it has lost gives none.
        let has_lost_its_bytes = bytes.is_empty() && listed.bytes > 0;
        let soundness =
            if has_lost_its_bytes { Soundness::Damaged } else { self.judge.of(name, digest, &bytes).await? };
        let saved = Saved {
            bytes: bytes.len() as u64,
            stamp: listed.stamp,
            written: listed.written,
            digest,
            soundness: Some(soundness),
            batches: read_pack(name, &bytes),
            rival: None,
        };
        let is_damaged = soundness == Soundness::Damaged;
        match held {
            Some((same, _)) if same == digest => return take(saved, false, is_damaged),
            Some((earlier, held)) => {
                let before = self.judge.of(name, earlier, &held).await?;
                let is_disputed = before == soundness
                    && matches!(soundness, Soundness::Unknown | Soundness::Note)
                    && last.is_some_and(|last| last.digest == earlier)
                    && self.must_stay_the_same(name)
                    && !records::is_patched_anew(name, (&held, &bytes), &self.backup.listed);
                if is_disputed {
                    shelf.set_aside(digest, bytes.clone()).await?;
                }
                if is_disputed || before > soundness {
                    let kept = Saved {
                        soundness: Some(before),
                        batches: read_pack(name, &held),
                        rival: is_disputed.then_some(digest),
                        ..Saved::of_an_earlier_copy(earlier, &held, last)
                    };
                    return take(kept, false, true);
                }
                shelf.set_aside(earlier, held).await?;
            }
            None => {}
        }
        shelf.put(name, bytes).await?;
        take(saved, true, is_damaged)
    }

    fn must_stay_the_same(&self, name: &str) -> bool {
        !self.backup.accepts_losses
            && is_written_once(name, &self.signed_runs)
            && (self.is_last_of_this_format || top_folder(name) != "baselines")
    }

    /// Adds each object that the store should have had. Returns those of which there is no copy to add.
    /// `disowned` is the last snapshot's.
    pub async fn make_up_for_losses(
        &self,
        taken: &mut BTreeMap<String, Taken>,
        disowned: &[String],
    ) -> Result<BTreeSet<String>> {
        let Backup { shelf, owner, retention, read_pack, accepts_losses, .. } = self.backup;
        let none = BTreeMap::new();
        let is_former = regress::has_begun_anew(shelf, (self.last.saved, &saved(taken)), *read_pack).await?;
        let last = if *accepts_losses || is_former { Objects { shelf, saved: &none } } else { self.last };
        let mut sought = BTreeSet::new();
        // A record that is found may name more.
        loop {
            let now = Objects { shelf, saved: &saved(taken) };
            let mut lacking = records::named(now, &owner.member).await?;
            lacking.extend(losses::lost((last, now), disowned, retention).await?);
            lacking.extend(regress::with_lost_batches(shelf, (last.saved, now.saved), *read_pack).await?);
            lacking.retain(|name| !now.has(name));
            if lacking.is_subset(&sought) {
                return Ok(lacking);
            }
            for name in lacking.difference(&sought) {
                taken.extend(self.seek(name).await?.map(|it| (name.clone(), it)));
            }
            sought.extend(lacking);
        }
    }

    async fn seek(&self, name: &str) -> Result<Option<Taken>> {
        let Backup { shelf, accepts_losses, .. } = self.backup;
        // A listing can miss what was put while it lasted.
        let unlisted = Listed { bytes: 0, written: std::time::SystemTime::now(), stamp: "unlisted".into() };
        if let Some((_, taken)) = self.save(name, unlisted).await? {
            return Ok(Some(Taken { saved: Saved { stamp: String::new(), ..taken.saved }, ..taken }));
        }
        let last = self.last.saved.get(name);
        let copy = match last {
            _ if *accepts_losses => None,
            Some(last) => shelf.find(name, last.digest).await?.map(|bytes| (last.digest, bytes)),
            None => shelf.find_by_name(name).await?,
        };
        let saved = copy.map(|(digest, bytes)| Saved::of_an_earlier_copy(digest, &bytes, last));
        Ok(saved.map(|saved| Taken { saved, is_new: false, is_faulty: true }))
    }
}

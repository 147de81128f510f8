//! Copying a snapshot back into a store.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::OnceLock,
};

use anyhow::{Context, Result, bail, ensure};
use charter::{Digest, RunId};

use super::{
    Copied, Judge, Objects, OwnCheck, Owner, RESTORING, ReadPack, Saved, Shelf, Snapshot, Soundness, each,
    records,
    regress::{highest_signed, require_furthest},
    shows_use,
    soundness::is_written_once,
};
use crate::{
    folders,
    store::{Hold, Listed, LogIdentity, Store, digest, top_folder},
};

/// A restore that has chosen its objects. It deletes nothing, since the store may have what the backup lacks.
pub struct Restore {
    store: Store,
    shelf: Shelf,
    owner: Owner,
    number: u64,
    objects: BTreeMap<String, Saved>,
    disowned: Vec<String>,
    signed_runs: BTreeSet<RunId>,
    /// The snapshot is from before release 8.0.0, so it was not held to the one before it.
    is_unjudged: bool,
    /// What the snapshot's records name, and the folder has no copy of.
    uncopied: BTreeSet<String>,
    /// What the operator has given up, which may be in the snapshot although it is damaged.
    given_up: BTreeSet<String>,
    /// What the store had when the restore began.
    live: BTreeMap<String, Listed>,
    /// The store is a copy from before the snapshot's version, so its notes are too, whatever dates the copying gave them.
    is_older_copy: bool,
    /// The operator has not named the snapshot, and so expects the best one.
    is_default: bool,
    own_check: OwnCheck,
    read_pack: ReadPack,
    hold: Hold,
}

impl Restore {
    /// The default `snapshot` is the newest.
    pub async fn begin(store: &Store, owner: Owner, folder: &Path, snapshot: Option<u64>) -> Result<Self> {
        let unfinished = || format!("{} holds no finished backup by `tribunal backup`", folder.display());
        ensure!(folder.is_dir(), unfinished());
        let shelf = Shelf::open(folder)?;
        let newest = shelf.newest()?.with_context(unfinished)?;
        let number = snapshot.unwrap_or(newest);
        let Snapshot { mut objects, disowned, given_up, .. } = shelf.whole_snapshot(number, &owner)?;
        store.require_its_log().await?;
        let log = LogIdentity::among(objects.keys());
        let latest = shelf.snapshot(newest, &owner).map_or(log, |it| LogIdentity::among(it.keys()));
        let own = store.log_identity().await?;
        ensure!(
            !log.is_before(latest.filed.max(own.filed)),
            "snapshot {number} is from before {} was admitted again with an empty store, so its updates would replace \
             newer rows. Restore a later one, or have the bank run `train`",
            owner.member
        );
        ensure!(
            !own.is_before(log.filed),
            "the store is from before {} was admitted again with an empty one. Stop its nodes, empty the store and \
             their disks, and run this again",
            owner.member
        );
        // Release 5.0.0 made snapshots of bare mount points.
        if snapshot.is_none() && !shows_use(objects.keys()) {
            for earlier in (1..number).rev() {
                ensure!(
                    !shows_use(shelf.snapshot(earlier, &owner)?.keys()),
                    "snapshot {number} has no version, so its store was lost or not mounted. Restore `--snapshot \
                     {earlier}`, and then any later one by its number"
                );
            }
        }
        let mut uncopied = complete(&shelf, &mut objects, &owner.member).await?;
        uncopied.retain(|name| snapshot.is_none() && given_up.iter().all(|it| !it.contains(name)));
        let signed_runs = Objects { shelf: &shelf, saved: &objects }.signed_runs().await?;
        // The store may have gone on from an older state, and its nodes would then dispute the backup's history.
        let (signed, saved) =
            (highest_signed(&store.list(folders::SIGNED).await?), highest_signed(objects.keys()));
        if signed > saved {
            objects.retain(|name, _| !is_of_the_ledger(name));
        }
        let live = store.survey("").await?;
        let (hold, store) = (store.hold().await?, store.clone());
        let is_older_copy = signed.is_some() && signed < saved;
        Ok(Self {
            store,
            shelf,
            owner,
            number,
            objects,
            disowned,
            signed_runs,
            is_unjudged: given_up.is_none(),
            uncopied,
            given_up: given_up.unwrap_or_default(),
            live,
            is_older_copy,
            is_default: snapshot.is_none(),
            own_check: |_, _| None,
            read_pack: |_, _| None,
            hold,
        })
    }

    /// Has the restore also check objects of a format that this crate does not know.
    #[must_use]
    pub fn checking(self, own_check: OwnCheck) -> Self {
        Self { own_check, ..self }
    }

    /// Lets the restore tell the batches in packs that a snapshot has not recorded.
    #[must_use]
    pub fn reading_packs(self, read_pack: ReadPack) -> Self {
        Self { read_pack, ..self }
    }

    pub fn names(&self) -> Vec<String> {
        self.objects.keys().cloned().collect()
    }

    /// What the owner did not count as its own when it made the snapshot.
    pub fn disowned(&self) -> &[String] {
        &self.disowned
    }

    /// What the calls of `progress` will add up to.
    pub fn bytes(&self) -> u64 {
        self.objects.values().map(|it| it.bytes).sum()
    }

    /// Fails if the newest snapshot was chosen by default, and lacks what an earlier one has.
    async fn require_best_unless_named(&self) -> Result<()> {
        match self.is_default {
            true => {
                require_furthest(&self.shelf, &self.owner, self.number, &self.objects, self.read_pack).await
            }
            false => Ok(()),
        }
    }

    /// If some of the backup's files are damaged, it restores the others, and then fails.
    pub async fn finish(self, progress: impl Fn(u64)) -> Result<Copied> {
        // The ledger's records go first. Nodes that see them tidy nothing away, even if this restore is cut short.
        let (first, rest) = self.objects.clone().into_iter().partition(|(name, _)| is_of_the_ledger(name));
        let (judge, former) =
            (Judge::new(self.own_check, self.objects.keys(), &self.store, &self.shelf), OnceLock::new());
        let put_back = async |objects: &BTreeMap<String, Saved>| {
            each(objects, |it| it.bytes, &progress, |name, it| self.put_back(&judge, &former, name, it)).await
        };
        let outcomes = async {
            self.require_best_unless_named().await?;
            self.store.put(RESTORING, bytes::Bytes::new()).await?;
            let outcomes = [put_back(&first).await?, put_back(&rest).await?, self.doubts().await?];
            ensure!(
                self.shelf.newest()? >= Some(self.number),
                "the backup has gone away, so the restore is cut short; mount it, and run this again"
            );
            self.store.restore_log_pointer(self.objects.keys()).await?;
            self.store.delete_even_if_held(RESTORING).await?;
            anyhow::Ok(outcomes)
        };
        let outcomes = outcomes.await;
        self.hold.release().await?;
        let mut sizes = Vec::new();
        let (mut damaged, mut disputed) = (Vec::new(), BTreeSet::new());
        for outcome in outcomes?.into_iter().flatten() {
            match outcome {
                Outcome::Present => {}
                Outcome::Copied(bytes) => sizes.push(bytes),
                Outcome::Damaged(name) if self.given_up.contains(&name) => {}
                Outcome::Damaged(name) => damaged.push(name),
                Outcome::Disputed(name) => _ = disputed.insert(name),
            }
        }
        if let Some(name) = damaged.first() {
            let count = damaged.len();
            bail!(
                "the backup has lost or damaged {count} of its files, such as {name}. The rest are restored"
            );
        }
        if let Some(name) = disputed.first() {
            bail!(
                "{} of the objects that are written only once have two copies that differ, such as {name} in the store \
                 or the backup's `{}`, and in snapshot {}. Either may be the damaged one. To take a snapshot's, name it with \
                 --snapshot. To keep the store's, back up once with --accept-losses. The rest are restored",
                disputed.len(),
                super::EARLIER,
                self.number,
            );
        }
        Ok(Copied::new(self.number, self.objects.len(), sizes))
    }

    /// What is wrong with the snapshot itself, unless the operator has chosen it.
    async fn doubts(&self) -> Result<Vec<Outcome>> {
        let mut doubts = Vec::new();
        for name in &self.uncopied {
            if self.store.get_part(name, 0..1).await?.is_none() {
                doubts.push(Outcome::Damaged(name.clone()));
            }
        }
        let former = if self.is_default && self.is_unjudged { self.former() } else { Former::new() };
        for (name, saved) in self.objects.iter().filter(|_| self.is_default) {
            let rivals_it =
                |its: &Option<Soundness>| *its == saved.soundness && *its != Some(Soundness::Proven);
            let has_changed = former.get(name).is_some_and(|it| it.values().any(rivals_it))
                && is_written_once(name, &self.signed_runs);
            doubts.extend((has_changed || saved.rival.is_some()).then(|| Outcome::Disputed(name.clone())));
        }
        Ok(doubts)
    }

    async fn put_back(
        &self,
        judge: &Judge,
        former: &OnceLock<Former>,
        name: &str,
        saved: &Saved,
    ) -> Result<Outcome> {
        let former =
            || former.get_or_init(|| self.former()).get(name).into_iter().flat_map(|it| it.keys().copied());
        // If it is not the very object that the backup found, a restore that was cut short may have left it.
        let is_rewritten = self.live.get(name).is_none_or(|live| live.stamp != saved.stamp);
        let mut held = None;
        if let Some(bytes) = self.store.get(name).await? {
            let digest = digest(bytes.clone()).await;
            if digest == saved.digest && is_rewritten && self.store.is_bucket() {
                self.store.put(name, bytes.clone()).await?;
            }
            let soundness = judge.of(name, digest, &bytes).await?;
            if soundness == Soundness::Proven || digest == saved.digest && soundness > Soundness::Damaged {
                return Ok(Outcome::Present);
            }
            held = Some((digest, soundness));
        }

        let copy = async |digest| match self.shelf.find(name, digest).await? {
            Some(bytes) => anyhow::Ok(Some((judge.of(name, digest, &bytes).await?, digest, bytes))),
            None => Ok(None),
        };
        let mut best = copy(saved.digest).await?;
        if best.as_ref().is_some_and(|it| it.0 == Soundness::Damaged) {
            for digest in former() {
                best = copy(digest).await?.filter(|it| it.0 > Soundness::Damaged).or(best);
            }
        }
        let is_a_fresh_note =
            matches!(held, Some((_, Soundness::Note))) && self.is_dated_later(name, saved).await?;
        let is_once = is_written_once(name, &self.signed_runs);
        let is_as_sound = held.zip(best.as_ref()).is_some_and(|(held, best)| held.1 == best.0);
        // Bytes that have changed under the same stamp were not written, so the snapshot's digest shows them damaged.
        if is_once
            && is_as_sound
            && is_rewritten
            && self.is_default
            && held.is_some_and(|it| it.1 > Soundness::Damaged)
        {
            return Ok(Outcome::Disputed(name.into()));
        }
        let stays = held.is_some_and(|(held, its)| {
            let is_former = || former().any(|digest| digest == held);
            // Nodes rewrite a few small notes, such as the members' conduct, and those must not go back. A date alone
            // does not show that one is later, since a restore of an earlier snapshot gave it today's.
            let is_a_later_note = is_a_fresh_note && !is_former();
            match best.as_ref().map(|it| its.cmp(&it.0)) {
                Some(Ordering::Less) => false,
                Some(Ordering::Greater) => true,
                // Nobody chose the later of an earlier release's two copies, so it is the one that damage explains.
                Some(Ordering::Equal) if is_once => self.is_unjudged && is_former(),
                Some(Ordering::Equal) | None => is_a_later_note || is_once && is_former(),
            }
        });
        let Some((soundness, digest, bytes)) = best.filter(|_| !stays) else {
            return Ok(if stays { Outcome::Present } else { Outcome::Damaged(name.into()) });
        };
        // Part of a damaged file may yet be read, so it is better than none.
        let is_damaged = soundness == Soundness::Damaged;
        let size = bytes.len() as u64;
        if held.is_none_or(|(held, _)| held != digest && !is_damaged) {
            self.store.put(name, bytes).await?;
        }
        Ok(if is_damaged { Outcome::Damaged(name.into()) } else { Outcome::Copied(size) })
    }

    async fn is_dated_later(&self, name: &str, saved: &Saved) -> Result<bool> {
        // A node may have written it since the restore began.
        let now = self.store.survey(name.rsplit_once('/').map_or("", |(folder, _)| folder)).await?;
        Ok(!self.is_older_copy && now.get(name).is_some_and(|live| live.written > saved.written))
    }

    /// This reads every earlier snapshot, so it waits until some object is in doubt. One that cannot be read is
    /// passed over, since it could not have been restored either.
    fn former(&self) -> Former {
        let mut former = Former::new();
        let snapshots = (1..self.number).filter_map(|number| self.shelf.snapshot(number, &self.owner).ok());
        let log = LogIdentity::among(self.objects.keys());
        for (name, then) in snapshots.filter(|it| !LogIdentity::among(it.keys()).differs_from(log)).flatten()
        {
            if self.objects.get(&name).is_some_and(|now| now.digest != then.digest) {
                former.entry(name).or_default().insert(then.digest, then.soundness);
            }
        }
        former
    }
}

/// The other digests that earlier snapshots have for the objects of this one.
type Former = BTreeMap<String, BTreeMap<Digest, Option<Soundness>>>;

enum Outcome {
    Present,
    Copied(u64),
    Damaged(String),
    Disputed(String),
}

/// Adds whatever a snapshot's records name and it lacks, from the copies that other backups have left in the folder.
/// Returns the names of which there is none.
async fn complete(
    shelf: &Shelf,
    objects: &mut BTreeMap<String, Saved>,
    member: &str,
) -> Result<BTreeSet<String>> {
    loop {
        let (mut named, before) =
            (records::named(Objects { shelf, saved: objects }, member).await?, objects.len());
        named.retain(|name| !objects.contains_key(name));
        for name in &named {
            if let Some((digest, bytes)) = shelf.find_by_name(name).await? {
                objects.insert(name.clone(), Saved::of_an_earlier_copy(digest, &bytes, None));
            }
        }
        if objects.len() == before {
            return Ok(named);
        }
    }
}

fn is_of_the_ledger(name: &str) -> bool {
    [folders::LEDGER_COPIES, commit::Chain::HEADS].contains(&top_folder(name))
}

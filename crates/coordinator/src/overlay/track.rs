//! One version's overlay as a coordinator holds it: the roster's changes, and the alerts' state.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    ops::RangeInclusive,
    sync::{Arc, LazyLock},
};

use bundle::{
    Bundle, BundleError,
    changes::{TABLE, VerifiedChanges, is_withheld},
    entries::{Base, Bases, Peak, ReadError, Reader},
};
use charter::{
    Charter, CursorSet, CustomerKey, Digest, Fingerprint, Life, MAX_MEMBERS, MemberId, MemberSet,
    Publication, Revision, RosterChange, Row, RunId, Secret, SignedVersion,
};
use cluster::{blocking, cache::Cache, wire};
use commit::overlay::Head;
use futures::TryFutureExt;
use model::alerts::{Bearing, Inherited, Scope, Steps, Switch, Trace, UNKNOWN_PEAK, Watch};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::{
    erasures::Erasures,
    examined::ExaminedLogs,
    leavers::Leavers,
    listed::Doubted,
    owed::Owed,
    peaks::{self, Kind, LifeTag, Move, Owner, Peaks, PeaksFor, Rise},
    raised::RaisedAlerts,
    sealed_lives::SealedLives,
};
use crate::{
    error::RunError,
    kept_history::{self, KeptHistory},
};

/// The alerts' own threads. In the common pool, an update would wait behind whole stages of a run.
static EXAMINERS: LazyLock<ThreadPool> =
    LazyLock::new(|| ThreadPoolBuilder::new().num_threads(2).build().expect("two threads can be started"));

/// [`Watch::inheritance`] or [`Watch::inheritance_of_seal`].
type Inherit = fn(&Watch, (MemberId, Row), (&Watch, MemberId, Row), Switch) -> Option<Inherited>;

/// One version's overlay, without the embeddings.
pub struct Track {
    pub base: Arc<Base>,
    pub customers: u64,
    /// Each member's signature on the version. It is `None` if the charter has since replaced that member's key.
    pub signed: Vec<Option<SignedVersion>>,
    /// The run that made its history. A rollback's version has that of its target.
    pub(super) run: RunId,
    pub(super) has_history: bool,
    raised_before: RaisedAlerts,
    /// The disputed views of the customers whom its roster lacks.
    absent_disputes: Arc<Peaks>,
    pub(super) doubted: Doubted,
    pub leavers: Leavers,
    towers: Vec<Digest>,
    sealed_lives: SealedLives,
    tally: RwLock<Tally>,
    watch: Mutex<Watch>,
}

#[derive(Default)]
pub struct Tally {
    pub roster_changes: Vec<RosterChange>,
    pub added: Vec<Fingerprint>,
    /// The life in which each of them was added.
    added_in: Vec<LifeTag>,
    /// Their rows, by their stable keys.
    places: BTreeSet<(u64, Row)>,
    /// The latest life of each added customer who was ever erased.
    returned: HashMap<Fingerprint, (CustomerKey, Life)>,
    /// The peaks that wait for a customer's next place: the version's [`AbsentAlerts`](super::absent::AbsentAlerts), and those
    /// of an added customer's earlier place.
    waiting: Peaks,
    /// The unknown peaks of earlier places that are in doubt. They wait only until that doubt ends.
    left_in_doubt: Peaks,
    /// Who was behind at the revision that [`Track::at`] has read up to.
    pub behind: Option<MemberSet>,
    pub examined: ExaminedLogs,
    /// How many rows each member has sent.
    pub rows: BTreeMap<MemberId, u64>,
    bases: Bases,
    /// See [`VerifiedChanges::lack_positions`].
    pub lacks_positions: bool,
}

/// What one entry brings a version.
pub(super) struct News {
    /// The bank's come first.
    pub changes: Vec<(MemberId, VerifiedChanges)>,
    /// The active version's [`Track::added_among`].
    pub answered: Vec<u64>,
    pub unexamined_floors: Vec<(MemberId, CursorSet)>,
    /// The members whose rows are sent again after a loss of their peaks.
    pub doubted: MemberSet,
    /// The members whose [`Track::settlements`] are due.
    pub settling: MemberSet,
}

impl Track {
    pub(super) async fn load(
        cache: &Cache,
        charter: &Charter,
        publication: &Publication,
    ) -> Result<Self, BundleError> {
        let (bundle, sealed_lives, kept) = tokio::try_join!(
            Bundle::load(cache, charter, publication.clone()),
            SealedLives::load(cache.store(), &publication.manifest.contents, charter).err_into(),
            KeptHistory::open(cache.store(), &publication.manifest).err_into(),
        )?;
        let waiting = kept.as_ref().map(|it| it.listed.absent.peaks()).unwrap_or_default();
        let leavers = kept.as_ref().map_or(&[][..], |it| &it.listed.leavers);
        let leavers = Leavers::load(cache, publication.manifest.contents.run, leavers).await?;
        let signed = publication.places_in(charter).into_iter().zip(publication.signed_versions());
        let base = Base::of(&bundle);
        let examined = ExaminedLogs::at(&base.origin);
        Ok(Self {
            base: base.into(),
            customers: publication.manifest.customers.into(),
            signed: signed.map(|(place, signed)| place.map(|_| signed)).collect(),
            run: publication.manifest.contents.run,
            has_history: kept.is_some(),
            raised_before: kept.as_ref().map(|it| it.listed.raised.clone()).unwrap_or_default(),
            absent_disputes: kept.as_ref().map(|it| it.listed.disputed.peaks()).unwrap_or_default().into(),
            doubted: kept.as_ref().map(|it| it.listed.doubted.clone()).unwrap_or_default(),
            leavers,
            towers: publication.manifest.contents.towers.clone(),
            sealed_lives,
            tally: Tally { waiting, examined, ..Tally::default() }.into(),
            watch: kept_history::watch(cache, bundle.into(), kept.as_ref()).await?.into(),
        })
    }

    /// The version with none of its updates, read afresh. `None` if the store has lost some of it.
    pub async fn sealed(
        cache: &Cache,
        charter: &Charter,
        publication: &Publication,
    ) -> Result<Option<Arc<Self>>, RunError> {
        match Self::load(cache, charter, publication).await {
            Ok(track) => Ok(Some(track.into())),
            Err(BundleError::Store(error)) if !error.is_lost() => Err(error.into()),
            Err(_) => Ok(None),
        }
    }

    /// The same, as it stood at `revision`.
    pub async fn at(
        cache: &Cache,
        charter: &Charter,
        publication: &Publication,
        (revision, head): (Revision, &Head),
    ) -> Result<Option<Arc<Self>>, RunError> {
        let Some(track) = Self::sealed(cache, charter, publication).await? else { return Ok(None) };
        let mut reader = Reader::new(cache.store(), track.base.clone());
        loop {
            let mut entries = match reader.next(head).await {
                Ok(Some(entries)) => entries,
                Ok(None) => return Ok(Some(track)),
                Err(ReadError::Store(error)) => return Err(error.into()),
                Err(_) => return Ok(None),
            };
            entries.retain(|entry| entry.revision <= revision);
            if let Some(last) = entries.last() {
                track.tally.write().behind = Some(last.behind);
            }
            let track = track.clone();
            blocking(move || {
                entries.iter().for_each(|entry| drop(track.apply(&entry.changes, &entry.peaks)))
            })
            .await;
        }
    }

    /// What this member's updates have said of each customer. Given a stable key and a life, `find` lists the customers
    /// who have both on some other roster, with their rows there.
    pub fn traces(
        &self,
        member: &str,
        find: impl Fn(u64, LifeTag) -> Vec<(CustomerKey, Row)>,
    ) -> Vec<(Row, Trace)> {
        let Some(member) = self.base.origin.place(member) else { return Vec::new() };
        let (watch, tally, salt) = (self.watch.lock(), self.tally(), self.base.roster.salt());
        let customers = self.base.customers([&tally.added, &[]]);
        let carry = |(row, trace)| {
            let customer = customers(row).filter(|it| self.places(&tally, it.stable())[it] == row)?;
            let found = find(customer.stable(), self.life_of(&tally, row))
                .into_iter()
                .find(|(key, _)| key.fingerprint(&salt) == customer);
            Some((found?.1, trace))
        };
        watch.traces(member).filter_map(carry).collect()
    }

    /// Every member's peak, for each customer with one of these stable `keys` who `is_chosen`.
    pub fn peaks_among(
        &self,
        keys: RangeInclusive<u64>,
        is_chosen: impl Fn(u64) -> bool,
    ) -> Vec<(u64, LifeTag, [Steps; MAX_MEMBERS])> {
        let (watch, tally, sealed) = (self.watch.lock(), self.tally(), self.base.roster.fingerprints());
        let sealed = sealed[sealed.partition_point(|it| it.stable() < *keys.start())..].iter();
        let sealed = sealed.map(Fingerprint::stable).take_while(|it| keys.contains(it));
        let added = tally.places.range((*keys.start(), Row(0))..=(*keys.end(), Row(u32::MAX))).map(|it| it.0);
        let mut found = Vec::new();
        for stable in sealed.chain(added).filter(|&it| is_chosen(it)) {
            for row in self.places(&tally, stable).into_values() {
                let mut peaks = [Steps::MIN; MAX_MEMBERS];
                for member in MemberSet::all(self.signed.len()).iter() {
                    peaks[member.index()] = watch.peak_of_record(member, row).unwrap_or(Steps::MIN);
                }
                found.push((stable, self.life_of(&tally, row), peaks));
            }
        }
        found
    }

    /// Every peak that a row would take over from this version.
    pub fn leapt_from(&self) -> Peaks {
        self.by_owner(|watch, member| watch.all_leapt_from(member).collect())
    }

    /// The peaks behind this version's `replay` alerts, also of customers whose place has ended.
    pub fn replays(&self, scope: Scope) -> Peaks {
        self.by_owner(|watch, member| watch.replays(member, scope).collect())
    }

    /// The views of the updates that have an `anomaly`.
    pub(super) fn disputed(&self) -> Peaks {
        self.by_owner(|watch, member| {
            let rows = (0..watch.rows() as u32).map(Row);
            rows.filter_map(|row| Some((row, watch.disputed_view(member, row)?))).collect()
        })
    }

    /// The same, and those that the seals keep up.
    pub fn all_disputed(&self) -> Peaks {
        let mut all = self.by_owner(|watch, member| watch.sealed_disputes(member).collect());
        all.extend(self.disputed());
        all
    }

    /// See [`Watch::raised_on_updates`].
    pub fn raised_on_updates(&self) -> Peaks {
        self.by_owner(|watch, member| watch.raised_on_updates(member).collect())
    }

    /// What [a rollback inherits](super::replaced) from this version, if the `target` run made its history. That leaves only
    /// the sealed alerts, which take a pass over the roster. `on_disk` is what the version's file says that it is owed.
    pub(super) fn owed_to_a_rollback(&self, target: RunId, on_disk: &Peaks) -> Peaks {
        let mut owed = self.raised_before.since(target);
        peaks::merge(&mut owed, self.raised_on_updates());
        peaks::merge(&mut owed, self.still_owed(on_disk));
        owed
    }

    /// The peaks and alerts that updates have raised under the version before, for customers whom this one's roster lacks. The
    /// bank cannot have cleared them.
    pub(super) fn peaks_off_the_roster(&self, earlier: &Self) -> Peaks {
        let reseat = |(owner, peak): Rise| {
            let member = self.base.origin.place(&earlier.base.origin.members[owner.member.index()])?;
            self.base
                .roster
                .rows_with(owner.stable)
                .next()
                .is_none()
                .then_some((Owner { member, ..owner }, peak))
        };
        let mut peaks = earlier.replays(Scope::SinceSeal);
        peaks::merge(&mut peaks, earlier.by_owner(|watch, member| watch.peaks_over_seals(member).collect()));
        let mut peaks = Peaks::from_iter(peaks.into_iter().filter_map(reseat));
        if self.run > earlier.run {
            // Those that the run has listed keep their allowance for other towers.
            let is_news = |(owner, peak): &Rise| {
                let mut listed = self.leavers.among(owner.stable..=owner.stable);
                listed.all(|it| it.life != owner.life || it.peaks[owner.member.index()] < *peak)
            };
            peaks::merge(
                &mut peaks,
                earlier.peaks_of_the_withdrawn().into_iter().filter_map(reseat).filter(is_news),
            );
        }
        peaks
    }

    /// The peaks of the added customers whose places have ended. No row brings those to the next version.
    fn peaks_of_the_withdrawn(&self) -> Peaks {
        let rows = {
            let (tally, salt, mut withdrawn) = (self.tally(), self.base.roster.salt(), HashSet::new());
            for change in &tally.roster_changes {
                match change {
                    RosterChange::Added(..) => withdrawn.remove(&change.key()),
                    RosterChange::Erased(key) => withdrawn.insert(*key),
                };
            }
            let rows = withdrawn
                .iter()
                .map(|key| key.fingerprint(&salt))
                .filter_map(|it| self.places(&tally, it.stable()).remove(&it));
            Vec::from_iter(rows.filter(|row| row.0 as usize >= self.base.roster.len()))
        };
        self.by_owner(|watch, member| {
            rows.iter().filter_map(|&row| Some((row, watch.peak_of_record(member, row)?))).collect()
        })
    }

    /// Those of these peaks, and of the ones that wait for a place here, that no row has taken over. A withheld row takes none.
    /// Nor does the seal of a member that is behind, which may be about to send the row that leapt.
    pub fn still_owed(&self, more: &Peaks) -> Peaks {
        let mut owed = self.by_owner(|watch, member| watch.unjudged(member).collect());
        let (watch, tally) = (self.watch.lock(), self.tally());
        let is_owed = |&(owner, &peak): &(&Owner, &Steps)| {
            let has_it = |row: Row| {
                let is_behind = tally.behind.is_some_and(|it| it.contains(owner.member));
                let has_a_view = (row.0 as usize) < self.base.roster.len() && !is_behind
                    || watch.is_changed(owner.member, row);
                has_a_view && self.life_of(&tally, row) == owner.life && watch.peak(owner.member, row) >= peak
            };
            !self.places(&tally, owner.stable).into_values().any(has_it)
        };
        peaks::merge(
            &mut owed,
            tally
                .waiting
                .iter()
                .chain(&tally.left_in_doubt)
                .chain(more)
                .filter(is_owed)
                .map(|(&of, &peak)| (of, peak)),
        );
        owed
    }

    /// Files the peaks that `find` gives for each member's rows under their customers, if those have no later row.
    fn by_owner(&self, find: impl Fn(&Watch, MemberId) -> Vec<(Row, Steps)>) -> Peaks {
        let (watch, tally) = (self.watch.lock(), self.tally());
        let (customers, mut peaks) = (self.base.customers([&tally.added, &[]]), Peaks::new());
        for member in MemberSet::all(self.signed.len()).iter() {
            let of = |(row, peak)| {
                let customer = customers(row).filter(|it| self.places(&tally, it.stable())[it] == row)?;
                Some((Owner { member, stable: customer.stable(), life: self.life_of(&tally, row) }, peak))
            };
            peaks::merge(&mut peaks, find(&watch, member).into_iter().filter_map(of));
        }
        peaks
    }

    /// Keeps the peaks in the place that a customer had until now. The bank ends an added customer's place when it withdraws its
    /// record, and that is no erasure.
    fn leave_behind(&self, watch: &Watch, tally: &mut Tally, customer: Fingerprint) {
        let Some(&row) = self.places(tally, customer.stable()).get(&customer) else { return };
        let (stable, life) = (customer.stable(), self.life_of(tally, row));
        for member in MemberSet::all(self.signed.len()).iter() {
            let (owner, undoubted) = (Owner { member, stable, life }, watch.undoubted_peak(member, row));
            let peak = undoubted.unwrap_or_else(|| watch.peak(member, row));
            peaks::merge(&mut tally.waiting, (peak > Steps::MIN).then_some((owner, peak)));
            tally.left_in_doubt.extend(undoubted.map(|_| (owner, UNKNOWN_PEAK)));
        }
    }

    /// Whether this version knows of an erasure that has ended this life of the customer's.
    fn has_ended(&self, tally: &Tally, customer: Fingerprint, life: LifeTag, erasures: &Erasures) -> bool {
        let present = tally.returned.get(&customer).copied().or_else(|| self.sealed_lives.returned(customer));
        let present = present.or_else(|| self.sealed_lives.unlisted(customer, erasures));
        present.is_some_and(|present| !life.stands_for(present, erasures))
    }

    fn life_of(&self, tally: &Tally, row: Row) -> LifeTag {
        match (row.0 as usize).checked_sub(self.base.roster.len()) {
            Some(addition) => tally.added_in[addition],
            None => self.sealed_lives.of(self.base.roster.fingerprint(row)),
        }
    }

    /// The latest row of each customer who has this stable key.
    fn places(&self, tally: &Tally, stable: u64) -> HashMap<Fingerprint, Row> {
        let added = tally.places.range((stable, Row(0))..=(stable, Row(u32::MAX))).map(|&(_, row)| row);
        let customers = self.base.customers([&tally.added, &[]]);
        let rows = self.base.roster.rows_with(stable).chain(added);
        rows.filter_map(|row| Some((customers(row)?, row))).collect()
    }

    /// The peaks that these rows have fallen from under the earlier version. Two rosters share only
    /// their stable keys. Two customers who have the same one can thus share a peak, which can only refer one more.
    fn inheritance(
        &self,
        (rows, inherit): (&[(MemberId, &[Row])], Inherit),
        earlier: &Self,
        is_rollback: bool,
        erasures: &Erasures,
    ) -> Vec<Peak> {
        let (their_watch, watch) = (earlier.watch.lock(), self.watch.lock());
        let (theirs, ours) = (earlier.tally(), self.tally());
        let (customers, mut peaks) = (self.base.customers([&ours.added, &[]]), Vec::new());
        let is_successor = !is_rollback && earlier.base.origin.version < self.base.origin.version;
        for (member, rows) in rows {
            let name = &self.base.origin.members[member.index()];
            let Some(place) = earlier.base.origin.place(name) else { continue };
            let other_towers = self.towers[member.index()] != earlier.towers[place.index()];
            let switch = Switch { is_successor, other_towers };
            peaks.extend(rows.iter().filter_map(|&row| {
                let customer = customers(row)?;
                let rows = earlier.places(&theirs, customer.stable()).into_values();
                let rows = rows
                    .filter(|&it| !self.has_ended(&ours, customer, earlier.life_of(&theirs, it), erasures));
                let from =
                    |their_row| inherit(&watch, (*member, row), (&their_watch, place, their_row), switch);
                Some((*member, row, rows.filter_map(from).max()?))
            }));
        }
        peaks
    }

    /// The stable keys of the added customers whom these changes are of. It leaves out those whom they add themselves.
    pub(super) fn added_among(&self, changes: &[(MemberId, VerifiedChanges)]) -> Vec<u64> {
        let (tally, rows) = (self.tally(), changes.iter().flat_map(|(_, changes)| &changes.rows));
        let added = |row: &Row| tally.added.get((row.0 as usize).checked_sub(self.base.roster.len())?);
        rows.filter_map(added).map(Fingerprint::stable).collect()
    }

    /// The rows whose seals may have a peak to take over. The update that added a customer to the earlier version comes to this
    /// one as a row of the bank's, and the other members may have `answered` for them there before that or after.
    fn seals_to_judge(&self, changes: &[(MemberId, VerifiedChanges)], answered: &[u64]) -> Vec<Row> {
        let tally = self.tally();
        let banks = changes
            .iter()
            .filter(|it| it.0 == self.base.origin.bank)
            .flat_map(|it| it.1.rows.iter().copied());
        let answered = answered.iter().flat_map(|&stable| self.places(&tally, stable).into_values());
        Vec::from_iter(BTreeSet::from_iter(banks.chain(answered)))
    }

    /// The peaks that these rows had reached in entries that are lost, under a version that is gone, or in an earlier
    /// place, if they [change anything](Watch::settlement).
    fn recalled(
        &self,
        rows: impl Iterator<Item = (MemberId, Row)>,
        owed: &[PeaksFor],
        erasures: &Erasures,
    ) -> Vec<Peak> {
        let (watch, tally) = (self.watch.lock(), self.tally());
        let customers = self.base.customers([&tally.added, &[]]);
        let recall = |(member, row)| {
            let (customer, owed) = (customers(row)?, owed.iter().filter(|it| it.1.contains(member)));
            let sources = owed.map(|(peaks, _)| &**peaks).chain([&tally.waiting]);
            let found = sources.flat_map(|peaks| peaks::of(peaks, member, customer.stable()));
            let standing = found.filter(|(owner, _)| !self.has_ended(&tally, customer, owner.life, erasures));
            let settlement =
                standing.map(|(_, &peak)| peak).max().and_then(|it| watch.settlement(member, row, it));
            let left = self.leavers.among(customer.stable()..=customer.stable());
            let left = left.filter(|it| !self.has_ended(&tally, customer, it.life, erasures));
            let on_return = left.filter_map(|it| {
                watch.on_return(member, row, it.peaks[member.index()], it.other_towers.contains(member))
            });
            let mut doubts = peaks::of(&tally.left_in_doubt, member, customer.stable());
            let is_doubted = doubts.any(|(owner, _)| !self.has_ended(&tally, customer, owner.life, erasures));
            let doubt = (is_doubted && watch.settlement(member, row, UNKNOWN_PEAK).is_some())
                .then_some(Inherited::DOUBT);
            Some([on_return.max(), settlement, doubt].into_iter().flatten().map(move |it| (member, row, it)))
        };
        rows.filter_map(recall).flatten().collect()
    }

    /// The same for an `anomaly`.
    fn recalled_disputes(
        &self,
        rows: impl Iterator<Item = (MemberId, Row)>,
        owed: &[PeaksFor],
        erasures: &Erasures,
    ) -> Vec<Peak> {
        let (watch, tally) = (self.watch.lock(), self.tally());
        let customers = self.base.customers([&tally.added, &[]]);
        let recall = |(member, row)| {
            let (customer, owed) = (customers(row)?, owed.iter().filter(|it| it.1.contains(member)));
            let mut found = owed.flat_map(|(views, _)| peaks::of(views, member, customer.stable()));
            found.find(|(owner, _)| !self.has_ended(&tally, customer, owner.life, erasures))?;
            Some((member, row, watch.dispute(member, row)?))
        };
        rows.filter_map(recall).collect()
    }

    /// All that these `members`' rows have yet to take over, now that they have caught up. Those that are `vouched` for are
    /// first taken out of doubt, and only then can their true peaks be seen to be missing, so ask until nothing is left.
    pub(super) fn settlements(
        &self,
        (members, vouched): (MemberSet, MemberSet),
        owed: &[PeaksFor],
        erasures: &Erasures,
    ) -> Vec<Peak> {
        let (mut peaks, mut rows) = (Vec::new(), BTreeSet::new());
        for member in members.iter() {
            let (watch, tally) = (self.watch.lock(), self.tally());
            let ends = watch.ends_of_doubt(member).filter(|_| vouched.contains(member));
            peaks.extend(ends.chain(watch.seals_without_a_peak(member)).map(|(row, it)| (member, row, it)));
            for owner in owed.iter().flat_map(|(peaks, _)| peaks.keys()).filter(|it| it.member == member) {
                rows.extend(self.places(&tally, owner.stable).into_values().map(|row| (member, row)));
            }
        }
        peaks.extend(self.recalled(rows.into_iter(), owed, erasures));
        peaks
    }

    pub fn tally(&self) -> RwLockReadGuard<'_, Tally> {
        self.tally.read()
    }

    /// Takes in one entry's changes, the bank's first. Returns the rows that they add or change, and the peaks that move or
    /// are newly fallen from.
    pub(super) fn apply(
        &self,
        changes: &[(MemberId, VerifiedChanges)],
        peaks: &[Peak],
    ) -> (Vec<Row>, Vec<Move>) {
        let (mut watch, mut touched) = (self.watch.lock(), Vec::new());
        let (mut rises, mut before) = (Vec::new(), Vec::new());
        let standing = |watch: &Watch, member, row| (watch.peak(member, row), watch.has_fallen(member, row));
        for (member, changes) in changes {
            let added: Vec<_> = self.base.additions(&changes.roster_changes).collect();
            let first = watch.rows() as u32;
            for _ in &added {
                touched.push(Row(watch.rows() as u32));
                watch.add_row();
            }
            let given = Vec::from_iter(changes.iter().filter(|it| !is_withheld(it.embedding)));
            if !given.is_empty() {
                let (rows, embeddings): (Vec<_>, Vec<_>) =
                    given.iter().map(|it| (it.row, it.embedding)).unzip();
                before.extend(rows.iter().map(|&row| (*member, row, standing(&watch, *member, row))));
                let (watch, has_record) = (&mut *watch, |at: usize| given[at].has_record);
                EXAMINERS.install(|| watch.update(*member, &rows, &embeddings.concat(), has_record));
            }
            for change in changes.iter().filter(|it| is_withheld(it.embedding)) {
                match change.restores_the_seal() {
                    true => watch.restore(*member, change.row),
                    false => watch.withhold(*member, change.row),
                }
            }
            touched.extend(&changes.rows);

            let mut tally = self.tally.write();
            added.iter().for_each(|&it| self.leave_behind(&watch, &mut tally, it));
            tally.lacks_positions |= changes.lack_positions();
            tally.roster_changes.extend(&changes.roster_changes);
            tally.places.extend(added.iter().map(Fingerprint::stable).zip((first..).map(Row)));
            tally.added.extend(added);
            for change in &changes.roster_changes {
                let RosterChange::Added(customer, life) = change else { continue };
                tally.added_in.push(match changes.lack_positions() {
                    true => LifeTag::placed_at(changes.until.log.position()),
                    false => LifeTag::of(*life),
                });
                if !life.is_empty() {
                    let key = customer.key();
                    tally.returned.insert(key.fingerprint(&self.base.roster.salt()), (key, *life));
                }
            }
            tally.examined.advance(&self.base.origin.members[member.index()], &changes.until.log);
            tally.bases.note(*member, changes);
            *tally.rows.entry(*member).or_default() += changes.rows.len() as u64;
        }
        let vouched: MemberSet =
            peaks.iter().filter(|it| it.2.bearing == Bearing::EndOfDoubt).map(|it| it.0).collect();
        if !vouched.is_empty() {
            self.tally.write().left_in_doubt.retain(|owner, _| !vouched.contains(owner.member));
        }
        for &(member, row, peak) in peaks {
            before.push((member, row, standing(&watch, member, row)));
            watch.inherit(member, row, peak);
        }
        let tally = self.tally();
        let customers = self.base.customers([&tally.added, &[]]);
        for (member, row, (was, had_fallen)) in before {
            let (peak, has_fallen) = standing(&watch, member, row);
            let is_news = peak != was || has_fallen && !had_fallen;
            let Some(customer) = customers(row).filter(|_| is_news) else { continue };
            // Only the end of a doubt lowers a peak, and only a customer's latest place speaks for them.
            let ends_doubt = peak < was && self.places(&tally, customer.stable())[&customer] == row;
            let owner = Owner { member, stable: customer.stable(), life: self.life_of(&tally, row) };
            rises.push(Move { owner, peak, kind: if ends_doubt { Kind::EndOfDoubt } else { Kind::Rise } });
        }
        let dispute = |&(member, row, _): &Peak| {
            let owner = Owner { member, stable: customers(row)?.stable(), life: self.life_of(&tally, row) };
            Some(Move { owner, peak: watch.view(member, row), kind: Kind::Dispute })
        };
        rises.extend(peaks.iter().filter(|it| it.2.is_disputed).filter_map(dispute));
        (touched, rises)
    }

    /// This version's parts of a new entry. `earlier` has the active version, if this one is rolling out, and any track
    /// whose entries are lost. The lost peaks of the members that are `vouched` for have turned up, among the `owed`.
    pub(super) fn examine(
        &self,
        revision: Revision,
        News { changes, answered, unexamined_floors, doubted, settling }: &News,
        (earlier, owed, vouched, is_rollback): (&[Arc<Self>], &Owed, MemberSet, bool),
        erasures: &Erasures,
        secret: &Secret,
    ) -> (Vec<wire::EntryPart>, Vec<Move>) {
        let (mut disputes, owed) = (owed.disputes(), &owed.peaks(self.run));
        disputes.push((self.absent_disputes.clone(), MemberSet::all(MAX_MEMBERS)));
        let (mut touched, mut rises) = self.apply(changes, &[]);
        // A track that has been set aside as lost stays loaded until the next `follow`.
        let earlier = earlier.iter().filter(|earlier| !std::ptr::eq(Arc::as_ptr(earlier), self));
        let (mut peaks, mut of_seals) = (Vec::new(), Vec::new());
        for earlier in earlier {
            let changed =
                Vec::from_iter(changes.iter().map(|(member, changes)| (*member, &changes.rows[..])));
            peaks.extend(self.inheritance((&changed, Watch::inheritance), earlier, is_rollback, erasures));
            let rows = self.seals_to_judge(changes, answered);
            let sealed = Vec::from_iter(MemberSet::all(self.signed.len()).iter().map(|it| (it, &rows[..])));
            of_seals.extend(self.inheritance(
                (&sealed, Watch::inheritance_of_seal),
                earlier,
                is_rollback,
                erasures,
            ));
        }
        rises.extend(self.apply(&[], &[&peaks[..], &of_seals].concat()).1);
        let rows =
            changes.iter().flat_map(|(member, changes)| changes.rows.iter().map(|&row| (*member, row)));
        let mut recalled = self.recalled(rows.clone(), owed, erasures);
        recalled.extend(self.recalled_disputes(rows, &disputes, erasures));
        for (member, changes) in changes.iter().filter(|it| doubted.contains(it.0) && !vouched.contains(it.0))
        {
            let updates = changes.iter().filter(|it| it.position != TABLE);
            recalled.extend(updates.map(|it| (*member, it.row, Inherited::DOUBT)));
        }
        rises.extend(self.apply(&[], &recalled).1);
        peaks.extend(recalled);
        let mut unsent = of_seals;
        loop {
            let settlements = self.settlements((*settling, vouched), owed, erasures);
            if settlements.is_empty() {
                break;
            }
            rises.extend(self.apply(&[], &settlements).1);
            unsent.extend(settlements);
        }
        touched.extend(unsent.iter().map(|&(_, row, _)| row));
        touched.sort_unstable();
        touched.dedup();
        let (watch, tally) = (self.watch.lock(), self.tally());
        let alerts: Vec<_> =
            touched.into_iter().map(|row| (row, watch.alerts(row), tally.bases.of(row))).collect();
        let alerts =
            self.base.sign_alerts(revision, &alerts, self.base.customers([&tally.added, &[]]), secret);
        let mut alerts = alerts.expect("only verified rows are touched");
        let sent = |&(member, row, inherited): &Peak| wire::InheritedPeak {
            member: member.0.into(),
            row: row.0,
            peak: inherited.peak.into(),
            outlasts_ending: inherited.outlasts_ending,
            is_raised: inherited.is_raised,
            bearing: inherited.bearing as u32,
            has_leapt_again: inherited.has_leapt_again,
            is_disputed: inherited.is_disputed,
        };
        if let Some(first) = alerts.first_mut() {
            first.peaks = unsent.iter().map(sent).collect();
        }
        let part = |(member, changes): &(MemberId, VerifiedChanges)| wire::EntryPart {
            member: Some(member.0.into()),
            changes: Some(changes.signed().into()),
            peaks: peaks.iter().filter(|(of, ..)| of == member).map(sent).collect(),
            unexamined_floor: unexamined_floors
                .iter()
                .find(|it| it.0 == *member)
                .map(|it| it.1.to_bytes().into())
                .unwrap_or_default(),
        };
        (changes.iter().map(part).chain(alerts).collect(), rises)
    }
}

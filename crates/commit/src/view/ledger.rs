//! What the viewer takes from the ledger, and from the bank's store when the ledger may have been restored.

use charter::Version;

use super::{Loaded, Tenure, Viewer};
use crate::{
    Declaration, Floor, LeaderWait, Moment, Record,
    overlay::Head,
    rollout::{
        Attendance, Disbelief, Lease, RENEWAL, Reading, StoredCopy,
        dismissal::{Dismissal, is_silent},
        suspicion::allows_near_mirrors,
        votes::{Vote, Voter},
    },
};

/// One read of the ledger's record, and what has been fetched to go with it. In a switch, reads overlap.
#[derive(Debug)]
pub struct Read {
    began: Moment,
    renewed_at: Option<Moment>,
    /// Set if the gateway has been away without a lease, and so treats its connection as made at this moment. A ledger
    /// can go back with no connection breaking, as when one of etcd's servers starts from an old copy.
    returned: Option<Moment>,
    floor: Floor,
    pub copy: Option<StoredCopy>,
    /// The ledger's head of updates, read with the record or after it.
    pub head: Option<Head>,
    /// The later of `head` and the newest entry in the bank's store, and when the store was asked.
    pub stored_head: Option<(Head, Moment)>,
}

/// What the driver must do or fetch before the viewer can take in a record.
#[derive(Debug, PartialEq, Eq)]
pub enum Need {
    /// [`Read::copy`], and then the record once more, after [`Viewer::read_again`].
    Copy,
    /// [`Read::head`].
    Head,
    /// [`Read::stored_head`].
    StoredHead,
    /// The gateway must take a new key: call [`Viewer::on_new_key`] and [`Viewer::read_again`]. Either it has been
    /// dismissed, or the ledger and the bank's store have both gone back to before the version that it served. It then
    /// goes on as if it had restarted, so that it can register its floor and load the version that is numbered above
    /// it.
    NewKey,
    /// Another record, since this one is not believed.
    Belief(Disbelief),
}

impl Tenure {
    /// Whether a read that overlapped this one has brought a later record. That is no sign of a restore.
    fn is_overtaken(&self, read: &Read, record: &Record) -> bool {
        let (sequence, since) = self.newest;
        record.sequence < sequence && read.began < since
    }
}

impl<S: Loaded> Viewer<S> {
    pub fn begin_read(&self, now: Moment) -> Read {
        Read {
            began: now,
            renewed_at: self.tenure.written,
            returned: self.tenure.has_been_away(now).then_some(now),
            floor: self.floors.own().clone(),
            copy: None,
            head: None,
            stored_head: None,
        }
    }

    pub fn read_again(&self, read: Read, now: Moment) -> Read {
        Read { began: now, renewed_at: self.tenure.written, head: None, stored_head: None, ..read }
    }

    /// Takes in the record. The ledger was not restored between `unbroken_since` and its last answer in this read.
    pub fn on_record(
        &mut self,
        read: &Read,
        record: &Record,
        unbroken_since: Moment,
        now: Moment,
    ) -> Result<(), Need> {
        if self.dismissal.has_come() {
            return Err(Need::NewKey);
        }
        let record = self.tenure.lease.in_light_of_the_votes(record, read.began);
        let Some(record) = record.as_deref().filter(|it| !self.tenure.is_overtaken(read, it)) else {
            return Ok(());
        };
        let unbroken_since = unbroken_since.max(read.returned.unwrap_or_default());
        let reading = Reading { began: read.began, unbroken_since, renewed_at: read.renewed_at };
        let mut lease = self.tenure.lease.clone();
        match lease.observe(record, reading, read.copy.as_ref()) {
            Ok(()) => {}
            Err(Disbelief::NeedsCopy) => return Err(Need::Copy),
            Err(Disbelief::BehindGateway) if lease.has_passed(record) => {
                self.tenure = Tenure::new(self.timers, now);
                self.versions.clear();
                self.dismissal.announce();
                return Err(Need::NewKey);
            }
            Err(disbelief) => return Err(Need::Belief(disbelief)),
        }
        let tenure = &mut self.tenure;
        // In a switch the record may come from the votes, which say nothing of a restore.
        let ends_a_doubt = !tenure.lease.is_yielded() && self.suspicion.is_settled_by(reading);
        let needs_head = tenure.lease.version() != lease.version()
            || tenure.attendance.needs_head(read.began)
            || ends_a_doubt;
        if needs_head {
            read.head.as_ref().ok_or(Need::Head)?;
            if tenure.attendance.needs_store(unbroken_since) && read.stored_head.is_none() {
                return Err(Need::StoredHead);
            }
        }

        let (stored_head, asked) = read.stored_head.as_ref().map(|(head, asked)| (head, *asked)).unzip();
        self.floors.on_record(&record.serving, &self.charter.label_holder);
        if let Some(head) = stored_head.or(read.head.as_ref()).filter(|_| needs_head) {
            self.floors.pledge(head);
        }
        if ends_a_doubt {
            self.suspicion.on_settled();
        }
        if !tenure.lease.is_yielded() {
            self.pace.last_read = now.since(read.began);
        }
        if let Some(returned) = read.returned {
            tenure.returned = returned;
            tenure.leader_wait = LeaderWait::default();
        }
        tenure.attendance.on_read(reading, asked, lease.term(record));
        tenure.lease = lease;
        tenure.read = tenure.read.max(Some(read.began));
        if tenure.newest.0 != record.sequence {
            tenure.newest = (record.sequence, now);
        }
        tenure.is_below_floor = read.floor.is_above(&record.serving);
        self.track_versions(record, read.began);
        self.advance(now);
        Ok(())
    }

    /// Takes in a mirror's answer to a question that was `sent` then.
    pub fn on_vote(&mut self, voter: &Voter, sent: Moment, vote: Vote, now: Moment) {
        let Some((begun, record, reading)) = self.tenure.lease.on_vote(voter, sent, vote, now) else {
            return;
        };
        let Reading { began, renewed_at, unbroken_since } = reading;
        self.on_head(&begun.head, sent, now);
        let read = Read { began, renewed_at, returned: None, head: Some(begun.head), ..self.begin_read(now) };
        // If it is not taken in, neither version is served until the ledger has been read.
        self.on_record(&read, &record, unbroken_since, now).ok();
    }

    /// A mirror or the bank's store says that the gateway's key is dismissed, so the leader no longer waits for it.
    /// Returns whether that is news.
    pub fn on_dismissed(&mut self, now: Moment) -> bool {
        let is_news = !self.dismissal.has_come();
        if is_news {
            self.pace.on_dismissed(now);
        }
        self.tenure.lease.forfeit();
        self.tenure.attendance = Attendance::default();
        self.dismissal.announce();
        is_news
    }

    /// Notes a mirror's reply to a ping. `life` names its process. If it would have been told of a dismissal and knew
    /// of none, `denied` is when the ping was sent.
    pub fn on_mirror(&mut self, address: &str, life: u64, denied: Option<Moment>, now: Moment) {
        self.suspicion.on_mirror(address, life, self.tenure.written, now);
        if let Some(sent) = denied {
            self.suspicion.on_denial(address, sent);
        }
    }

    /// Notes whether a mirror is at the gateway's own site, before any of its acknowledgements counts.
    pub fn on_site(&mut self, address: &str, is_own: bool, now: Moment) {
        let is_near = is_own && allows_near_mirrors(self.charter.members.len(), self.charter.top_layer);
        if self.suspicion.on_site(address, is_near) {
            self.on_dismissed(now);
        }
    }

    /// Whether the gateway should look for its dismissal in the bank's store, since nobody else would tell it.
    pub fn should_look(&self, now: Moment) -> bool {
        self.suspicion.has_near_mirrors()
            && self.last_confirmed().is_some_and(|at| now.since(at) > 2 * RENEWAL)
    }

    /// A look that `began` then has found no dismissal in the bank's store.
    pub fn on_looked(&mut self, began: Moment) {
        self.looked = self.looked.max(Some(began));
    }

    /// Whether a reply that is not logged may name the version, to a request that `arrived` then.
    pub fn is_confirmed_since(&self, arrived: Moment, now: Moment) -> bool {
        // The store may have been put back, and the members would then know better.
        let hears_the_members =
            || self.active().is_some_and(|(it, _)| it.absence(&self.presence, now).missing.len() <= 1);
        (self.last_confirmed() > Some(arrived) || self.looked > Some(arrived) && hears_the_members())
            && !self.doubts_its_mirrors(now)
    }

    /// Whether the gateway may have been dismissed without hearing of it, as when it wakes from a pause.
    pub fn is_out_of_touch(&self, now: Moment) -> bool {
        is_silent(self.last_confirmed().max(self.looked), now)
    }

    fn last_confirmed(&self) -> Option<Moment> {
        self.tenure.read.max(Some(self.suspicion.last_denied()))
    }

    /// Notes that the gateway has taken a new key. No write under an earlier key may still be under way.
    pub fn on_new_key(&mut self) {
        (self.tenure.written, self.dismissal) = (None, Dismissal::default());
    }

    /// Notes the only mirrors that the gateway will call. It calls no new one until it has registered it in the ledger.
    pub fn on_mirrors(&mut self, addresses: Vec<String>) {
        self.mirrors = addresses;
    }

    /// Whether the ledger has taken a write of the registration that began after this moment.
    pub fn has_registered_since(&self, moment: Moment) -> bool {
        self.tenure.written > Some(moment)
    }

    /// Whether the last record had an earlier version than the floor.
    pub fn is_below_floor(&self) -> bool {
        self.tenure.is_below_floor
    }

    /// Whether the ledger has answered lately.
    pub fn has_news(&self, now: Moment) -> bool {
        self.tenure.has_news(now)
    }

    /// The ledger has taken a write of the registration that began at this moment.
    pub fn on_registered(&mut self, began: Moment, now: Moment) {
        self.pace.last_write = now.since(began);
        self.suspicion.on_registered(self.tenure.written.replace(began), now);
    }

    /// Gives the lease up, so that the registration may be deleted.
    pub fn leave(&mut self) {
        self.tenure.lease = Lease::new(self.timers.lease);
    }

    /// The newest head of updates that has been seen.
    pub fn announced(&self) -> &Head {
        &self.tenure.announced
    }

    /// Takes in a head of updates from a read that `began` then. Reads overlap, so an older head may come second.
    pub fn on_head(&mut self, head: &Head, began: Moment, now: Moment) {
        let Tenure { announced, sightings, overdue, .. } = &mut self.tenure;
        if announced.revision < head.revision {
            announced.clone_from(head);
            self.announced_cursors.clone_from(&head.summary.floors);
        }
        if sightings.back().map_or(*overdue, |&(_, revision)| revision) != head.revision {
            sightings.push_back((began, head.revision));
        }
        self.advance(now);
    }

    /// The ledger says that the leader has declared this head served.
    pub fn on_served(&mut self, head: &Head, declaration: Option<Declaration>, now: Moment) {
        self.floors.on_served(head);
        if let Some(declaration) = declaration.filter(|it| it.is_by_the_bank(&self.charter)) {
            self.floors_at(now).on_declared(declaration);
        }
    }

    /// Takes in the revision of the leader's pulse, and the highest version that the coordinators remember.
    pub fn on_pulse(
        &mut self,
        pulse: Option<i64>,
        remembered: Version,
        began: Moment,
        unbroken_since: Moment,
        now: Moment,
    ) {
        self.floors_at(now).on_pulse(remembered);
        // The floors take in nothing until a record has been accepted.
        if self.tenure.read.is_some() && began >= self.tenure.returned {
            self.tenure.leader_wait.on_look(pulse, began, unbroken_since);
        }
    }
}

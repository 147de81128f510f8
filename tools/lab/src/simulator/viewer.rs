//! The gateway's own [`Viewer`], with a stand-in for a loaded version.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use charter::{
    Charter, Contents, LogCursor, MAX_MEMBERS, Manifest, Member, MemberId, PublicKey, Publication, Revision,
    Secret, Version,
};
use commit::{
    Floor, Moment, Record, Serving,
    overlay::Head,
    presence::{Applied, Stays, Timers},
    rollout::StoredCopy,
    view::{Loaded, Outlook, Progress, Viewer},
};

pub const VERSION: Version = Version(1);
pub const BANK: &str = "bank";
pub const ROWS: u32 = 12;

/// Every member's log has come equally far in it.
#[derive(Default)]
pub struct Snapshot {
    pub revision: u64,
    pub cursor: LogCursor,
}

impl Loaded for Snapshot {
    fn progress(&self) -> Progress {
        Progress { revision: Revision(self.revision), ..Progress::default() }
    }

    fn applied(&self, _: MemberId) -> Applied<'_> {
        Applied { cursor: &self.cursor, rows: ROWS, numbering: 0 }
    }

    fn grace(&self) -> Duration {
        Duration::ZERO
    }
}

pub struct Gateway {
    pub viewer: Viewer<Snapshot>,
    pub record: &'static Record,
    last_told: Moment,
    /// What was published then. It is worked out only if a request reads it.
    published: Option<Outlook<Snapshot>>,
}

/// A charter whose first member is the bank, and a record in which they all have signed the active version.
fn founded(members: usize) -> &'static (Arc<Charter>, Record) {
    static FOUNDED: [OnceLock<(Arc<Charter>, Record)>; MAX_MEMBERS] = [const { OnceLock::new() }; _];
    FOUNDED[members - 1].get_or_init(|| {
        let names =
            Vec::from_iter([BANK.into()].into_iter().chain((1..members).map(|at| format!("member{at}"))));
        let secret = |name: &String| Secret::of_trial(0, name);
        let card = |name: &String| Member {
            name: name.clone(),
            public_key: PublicKey::of(&secret(name)),
            authority: String::new(),
        };
        let contents = Contents { members: names.clone(), ..Contents::default() };
        let manifest = Manifest { contents, ..Manifest::default() };
        let signatures = names.iter().map(|name| manifest.sign(VERSION, &secret(name))).collect();
        let active = Some(Publication { version: VERSION, manifest, signatures, ..Publication::default() });
        let record = Record { serving: Serving { active, ..Serving::default() }, ..Record::default() };
        (Arc::new(Charter::new(names.iter().map(card).collect(), BANK, 0)), record)
    })
}

impl Gateway {
    /// It has read the ledger and the bank's store, seen the leader, and loaded the version. It holds no lease.
    pub fn started(members: usize, timers: Timers) -> Self {
        let ((charter, record), start) = (founded(members), Moment::default());
        let mut viewer = Viewer::new(charter.clone(), timers, Floor::default(), start);
        let mut read = viewer.begin_read(start);
        read.copy = Some(StoredCopy { record: record.clone(), asked: start });
        read.head = Some(Head::default());
        read.stored_head = Some((Head::default(), start));
        viewer.on_record(&read, record, start, start).expect("the read has all that it can need");
        viewer.on_floor_written(Some(VERSION));
        [1, 2].into_iter().for_each(|pulse| viewer.on_pulse(Some(pulse), VERSION, start, start, start));
        charter.everyone().iter().for_each(|member| viewer.on_stored_stays(member, &Stays::default(), start));
        let mut gateway = Self { viewer, record, last_told: start, published: None };
        gateway.apply(Snapshot::default(), &Head::default(), start);
        gateway
    }

    /// The same, with a lease that outlasts any schedule.
    pub fn leased(members: usize, timers: Timers) -> Self {
        let mut gateway = Self::started(members, Timers { lease: Duration::from_hours(1), ..timers });
        gateway.viewer.on_registered(Moment::default(), Moment::default());
        gateway.read(Moment::default());
        gateway
    }

    fn read(&mut self, now: Moment) {
        let (mut read, record) = (self.viewer.begin_read(now), self.record);
        read.head = Some(Head::default());
        self.tell(now).on_record(&read, record, Moment::default(), now).expect("the connection is the same");
    }

    pub fn tell(&mut self, now: Moment) -> &mut Viewer<Snapshot> {
        self.last_told = now;
        self.published = None;
        &mut self.viewer
    }

    pub fn apply(&mut self, snapshot: Snapshot, head: &Head, now: Moment) {
        let (load, _) = self.viewer.loads().next().expect("one version is active");
        self.tell(now).on_applied(load, Arc::new(snapshot), head, now);
    }

    /// What a request finds: the outlook from the last event, for as long as that says that it holds.
    pub fn outlook(&mut self, now: Moment) -> &Outlook<Snapshot> {
        let published = self.published.get_or_insert_with(|| self.viewer.outlook(self.last_told));
        if published.valid_until <= now {
            *published = self.viewer.outlook(now);
        }
        published
    }
}

#[cfg(test)]
mod tests {
    use charter::ServingTerms;
    use commit::{Link, presence::Reply, view::Told};

    use super::*;

    /// Whether no answer may name the version, after each of some spells of 3 s. In a spell, each of the first members
    /// replies, and remembers the ledger up to the given height.
    fn is_withheld<const N: usize>(spells: [&[u64]; N]) -> [bool; N] {
        let timers = Timers::new(&ServingTerms::default());
        let (mut gateway, mut now) = (Gateway::leased(5, timers), Moment::default());
        spells.map(|heights| {
            for _ in 0..100 {
                now = now + timers.ping;
                gateway.tell(now).tick(now);
                gateway.read(now);
                for (member, &height) in (0..).map(MemberId).zip(heights) {
                    let head = Link { height, ..Link::default() };
                    let reply = Reply { sent: now, stands_by: vec![VERSION], head, ..Reply::default() };
                    gateway.tell(now).on_reply(member, "", Told::default(), &reply, now);
                }
            }
            gateway.outlook(now).view(now).unwrap().is_withheld
        })
    }

    #[test]
    fn with_several_members_away_a_version_is_named_only_once_all_but_one_have_been_heard() {
        assert_eq!(is_withheld([&[0, 0, 0], &[0, 0, 0, 0], &[0]]), [true, false, false]);
    }

    #[test]
    fn two_members_that_disown_the_ledger_stop_the_answers_even_after_they_fall_silent() {
        let spells: [&[u64]; _] = [&[0, 0, 0, 0, 9], &[0], &[0, 0, 0, 9, 9], &[0], &[0, 0, 0, 0]];
        assert_eq!(is_withheld(spells), [false, false, true, true, false]);
    }
}

#[test]
fn a_retired_mirror_is_pinged_for_longer_than_it_stands_in_the_way_of_a_dismissal() {
    let (bank, start) = (MemberId(0), Moment::default());
    let viewer = &mut Gateway::leased(5, Timers::new(&charter::ServingTerms::default())).viewer;
    let addresses = ["kept", "retired"].map(String::from);
    viewer.on_directory(bank, &addresses, &Stays::default(), start);
    viewer.on_reply(bank, "retired", <_>::default(), &<_>::default(), start);
    for (minutes, mirrors) in [(1, 2), (10, 1)] {
        let now = start + Duration::from_mins(minutes);
        viewer.on_directory(bank, &addresses[..1], &Stays::default(), now);
        assert_eq!((viewer.pinged(bank), &viewer.mirrors(now)[..]), (&addresses[..], &addresses[..mirrors]));
    }
}

/// U141.
#[test]
fn what_a_gateway_has_heard_outlasts_an_amendment_but_not_a_new_key() {
    use charter::{CursorSet, LogCursor, SignedCursor, StreamId, StreamMark};
    let mut charter = Charter::clone(&founded(5).0);
    let log = LogCursor::new([(StreamId { first_position: 1, random: 7 }, StreamMark::whole(1, 9))], 0);
    let signed = |name: &str| CursorSet::from(SignedCursor::sign(log.clone(), &Secret::of_trial(0, name)));
    let cursors = charter.members.iter().map(|it| (it.name.clone(), signed(&it.name))).collect();
    charter.members[2].public_key = PublicKey::of(&Secret::of_trial(1, "member2"));
    charter.members.remove(1);
    let timers = Timers::new(&charter.serving);
    let mut viewer = Viewer::<Snapshot>::new(charter.into(), timers, Floor::default(), Moment::default());
    viewer.recall(&commit::view::Heard { version: VERSION, cursors });
    assert_eq!(Vec::from_iter(viewer.heard().cursors.values().map(CursorSet::position)), [9, 0, 9, 9]);
}

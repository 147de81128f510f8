//! A gateway that cannot read the newest entry at a switch. A rollback's standing alerts come in an entry that moves no
//! member's cursor, so only its revision keeps the version from being served without them.

use std::{sync::Arc, time::Duration};

use charter::{
    Charter, Contents, Digest, LogCursor, Manifest, Member, MemberId, PublicKey, Publication, Revision,
    RunId, Secret, Version,
};
use commit::{
    Floor, Job, Moment, Order, Record, Run,
    overlay::Head,
    presence::{Applied, Timers},
    rollout::StoredCopy,
    view::{Hold, Loaded, Need, Progress, View, Viewer},
};

const BEFORE: Revision = Revision(4);
const WITH_ALERTS: Revision = Revision(5);

struct Snapshot(Version, Revision, LogCursor);

impl Loaded for Snapshot {
    fn progress(&self) -> Progress {
        Progress { revision: self.1, ..Progress::default() }
    }

    fn applied(&self, _: MemberId) -> Applied<'_> {
        Applied { cursor: &self.2, rows: 0, numbering: 0 }
    }

    fn grace(&self) -> Duration {
        Duration::ZERO
    }
}

fn head(revision: Revision) -> Head {
    Head { revision, ..Head::default() }
}

fn announce(record: &mut Record, number: u64) {
    let contents = Contents { run: RunId(number), ..Contents::default() };
    let manifest = Manifest { contents, ..Manifest::default() };
    record.start(Run::new(&Order::new(RunId(number), Job::Refresh), Digest::default(), 0));
    record.announce(Publication { version: Version(number), manifest, ..Publication::default() });
}

fn activate(record: &mut Record) {
    record.activate(2, Duration::from_secs(15));
    record.sequence += 1;
}

struct Gateway {
    viewer: Viewer<Snapshot>,
    now: Moment,
}

impl Gateway {
    fn start(floor: Floor) -> Self {
        let card = |name: &str| Member {
            name: name.into(),
            public_key: PublicKey::of(&Secret::of_trial(1, name)),
            authority: name.into(),
        };
        let charter = Arc::new(Charter::new(["bank", "payroll", "telecom"].map(card).into(), "bank", 1));
        let (timers, now) = (Timers::new(&charter.serving), Moment::default());
        Self { viewer: Viewer::new(charter, timers, floor, now), now }
    }

    /// Reads the record, and fetches only what the viewer asks for. Then a second passes.
    fn read(&mut self, record: &Record, announced: Revision) {
        let (Self { viewer, now }, founded) = (self, Moment::default());
        viewer.on_registered(*now, *now);
        let mut read = viewer.begin_read(*now);
        while let Err(need) = viewer.on_record(&read, record, founded, *now) {
            match need {
                Need::Copy => read.copy = Some(StoredCopy { record: record.clone(), asked: *now }),
                Need::Head => {
                    viewer.on_head(&head(announced), *now, *now);
                    read.head = Some(head(announced));
                }
                Need::StoredHead => read.stored_head = Some((head(announced), *now)),
                other => panic!("{other:?}"),
            }
        }
        viewer.on_pulse(Some(now.0.as_secs() as i64), Version(0), *now, founded, *now);
        let covered = viewer.floor_to_write().covers();
        viewer.on_floor_written(Some(covered));
        *now = *now + Duration::from_secs(1);
        viewer.tick(*now);
    }

    fn apply(&mut self, revision: Revision) {
        for (load, version) in Vec::from_iter(self.viewer.loads().map(|(load, it)| (load, it.version))) {
            let snapshot = Arc::new(Snapshot(version, revision, LogCursor::default()));
            self.viewer.on_applied(load, snapshot, &head(revision), self.now);
        }
    }

    /// Loads the versions as far as [`BEFORE`], and waits out the first pings.
    fn load(&mut self, record: &Record, announced: Revision) {
        self.read(record, announced);
        self.apply(BEFORE);
        (0..4).for_each(|_| self.read(record, announced));
    }

    fn served(&self) -> Result<(Version, Revision), Hold> {
        self.viewer.outlook::<View<Snapshot>>(self.now).served(self.now).map(|it| (it.0, it.1))
    }
}

#[test]
fn no_version_is_served_without_an_entry_that_was_announced_before_its_switch() {
    let mut record = Record::default();
    announce(&mut record, 1);
    activate(&mut record);
    announce(&mut record, 2);
    let [mut told, mut untold] = [(); 2].map(|()| Gateway::start(Floor::default()));
    told.load(&record, BEFORE);
    untold.load(&record, BEFORE);
    let mut restarted = Gateway::start(told.viewer.floor_to_write());

    told.viewer.on_head(&head(WITH_ALERTS), told.now, told.now);
    assert_eq!(told.served(), Ok((Version(1), BEFORE)), "the old version may lag for a while");

    activate(&mut record);
    told.read(&record, WITH_ALERTS);
    untold.read(&record, WITH_ALERTS);
    restarted.load(&record, WITH_ALERTS);
    for mut gateway in [told, untold, restarted] {
        assert_eq!(gateway.served().ok(), None, "the new version was served without its alerts");
        gateway.apply(WITH_ALERTS);
        assert_eq!(gateway.served(), Ok((Version(2), WITH_ALERTS)));
    }
}

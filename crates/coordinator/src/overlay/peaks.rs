//! The peaks that one version's updates have raised or fallen from, on a coordinator's own disk.
//!
//! If the bank's store loses entries, the members send only their latest rows again. Without the peaks that those rows
//! have fallen from, a `replay` would end. It also says [how far it goes](super::examined).
//! The file has a thread of its own, so a disk that fails holds up no update.
//!
//! Beside it lie the peaks that the version is owed, and [other coordinators' files](super::handover). All count alike.
//!
//! Each run adds the views in the served version's updates to the alert history. A new version is sent only the
//! latest rows, so it also takes over each `replay` on them, and each peak that an update has set, from the version
//! that it replaces. Other towers see an unchanged row a little differently, so at such a switch the peak of a
//! customer whom the bank's table lacks follows their view down by at most one threshold, unless they already have a
//! `replay`.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufReader, Read, Seek, Write},
    iter,
    ops::RangeInclusive,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender, SyncSender},
    },
    thread,
};

use charter::{Contents, CustomerKey, Digest, Life, MemberId, MemberSet, Publication, Revision, Version};
use cluster::{Node, blocking, wire};
use model::alerts::{Steps, UNKNOWN_PEAK};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{erasures::Erasures, examined::ExaminedLogs};
use crate::timers;

/// How many entries' peaks may wait for the disk.
const QUEUE: usize = 4096;
const HEADER_BYTES: usize = 32 + 8 + 8;
const RISE_BYTES: usize = 1 + 8 + 8 + 2;
/// Set in a record's count if it holds so many bytes of [`ExaminedLogs`], and no rises.
const IS_EXAMINED: u64 = 1 << 63;
/// The bits of a rise's member that hold its [`Kind`].
const KIND: u8 = 0b11 << 6;
/// The extensions of a version's own file, and of what [`PeakFile::owe`] writes.
pub const OWN: &str = "";
pub const OWED: &str = "owed";

/// Whose a peak is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Owner {
    pub member: MemberId,
    /// The customer's stable key.
    pub stable: u64,
    /// The life in which the peak was reached. It counts in no other.
    pub life: LifeTag,
}

impl Owner {
    /// The same owner in another version, if that has the member.
    pub fn reseated(self, from: &Contents, to: &Contents) -> Option<Self> {
        Some(Self { member: to.place(from.members.get(self.member.index())?)?, ..self })
    }
}

/// Stands for one of a customer's lives. Release 4 knew no lives, so for its versions, entries and peaks this is
/// the position in the bank's log at which the customer got their place. The highest bit tells the two apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LifeTag(pub(super) u64);

impl LifeTag {
    const IS_LIFE: u64 = 1 << 63;

    pub fn of(life: Life) -> Self {
        Self(u64::from_le_bytes(life.0.as_chunks().0[0]) | Self::IS_LIFE)
    }

    pub fn placed_at(position: u64) -> Self {
        Self(position & !Self::IS_LIFE)
    }

    pub fn stands_for(self, (customer, life): (CustomerKey, Life), erasures: &Erasures) -> bool {
        match self.0 & Self::IS_LIFE {
            0 => erasures.life_at(&customer, self.0) == life,
            _ => self == Self::of(life),
        }
    }
}

/// A new peak.
pub type Rise = (Owner, Steps);
pub type Peaks = BTreeMap<Owner, Steps>;
/// Peaks, and the members whose rows take them over.
pub type PeaksFor = (Arc<Peaks>, MemberSet);

/// A rise, as a file has it.
#[derive(Clone, Copy)]
pub struct Move {
    pub owner: Owner,
    pub peak: Steps,
    pub kind: Kind,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Rise = 0,
    /// It is no peak, but the view of an update that has taken an `anomaly` over.
    Dispute = 1 << 6,
    /// It takes the place of the unknown peak of any earlier entry, whichever coordinator's file has that.
    EndOfDoubt = 1 << 7,
}

impl From<Rise> for Move {
    fn from((owner, peak): Rise) -> Self {
        Self { owner, peak, kind: Kind::Rise }
    }
}

/// What some files say.
#[derive(Clone, Default)]
pub struct Recalled {
    pub peaks: Arc<Peaks>,
    /// See [`Kind::Dispute`].
    pub disputed: Arc<Peaks>,
    pub examined: ExaminedLogs,
}

pub struct PeakFile {
    requests: SyncSender<Request>,
    /// Some rises were dropped, so the file accounts for no later update.
    has_a_gap: AtomicBool,
    /// The last answer of [`Self::lost_before`].
    lost: Mutex<Option<(Revision, usize, Recalled)>>,
}

enum Request {
    Note(Revision, Vec<Move>, ExaminedLogs),
    Owe(Peaks, ExaminedLogs),
    Recall(Revision, Sender<Recalled>),
}

impl PeakFile {
    /// Also deletes the files of versions before the `kept` ones, and [adopts](adopt) those of later ones. See [`name`].
    pub fn open(folder: &Path, name: &str, members: Vec<String>, kept: RangeInclusive<Version>) -> Self {
        let (path, (requests, inbox)) = (folder.join(name), mpsc::sync_channel(QUEUE));
        let folder = folder.to_owned();
        thread::spawn(move || {
            let tidied = make_room(&folder, *kept.start()).and_then(|()| adopt(&path, &members, *kept.end()));
            if let Err(error) = tidied.and_then(|()| serve(&path, &inbox)) {
                tracing::warn!(%error, "cannot keep the alerts' peaks on this disk");
            }
        });
        Self { requests, has_a_gap: false.into(), lost: Mutex::default() }
    }

    pub fn note(&self, revision: Revision, rises: Vec<Move>, examined: ExaminedLogs) {
        let examined = if self.has_a_gap.load(Relaxed) { ExaminedLogs::default() } else { examined };
        let has_rises = !rises.is_empty();
        if self.requests.try_send(Request::Note(revision, rises, examined)).is_err() && has_rises {
            self.has_a_gap.store(true, Relaxed);
        }
    }

    /// Keeps the peaks that the version has yet to take over, since it may be kept for longer than the versions that they
    /// come from. The first copy stays, unless it is empty.
    pub fn owe(&self, peaks: Peaks, examined: ExaminedLogs) {
        self.requests.try_send(Request::Owe(peaks, examined)).ok();
        self.lost.lock().take();
    }

    /// The peaks that the version is owed, and those from before the revision at which its entries now begin, if some have
    /// been lost. The disk is read again whenever either number has changed. This blocks.
    pub fn lost_before(&self, first: Revision, files_taken: usize) -> Recalled {
        let mut lost = self.lost.lock();
        lost.take_if(|it| (it.0, it.1) != (first, files_taken));
        let recall = || {
            let (reply, answer) = mpsc::channel();
            self.requests.try_send(Request::Recall(first, reply)).ok();
            (first, files_taken, answer.recv_timeout(timers::PEAK_FILE_AWAITED_FOR).unwrap_or_default())
        };
        lost.get_or_insert_with(recall).2.clone()
    }
}

pub fn folder(node: &Node) -> PathBuf {
    node.data_dir.join("peaks")
}

/// Of a version's own file. A restore may give its number to another manifest.
pub fn name(publication: &Publication) -> String {
    format!("{}-{}", publication.version, publication.manifest.digest())
}

pub fn version_in(name: &str) -> Option<Version> {
    name.split('-').next()?.parse().ok().map(Version)
}

/// The peaks that a version's files have from before this revision, for those who do not have them open.
pub async fn read(folder: &Path, publication: &Publication, before: Revision) -> Recalled {
    let path = folder.join(name(publication));
    on_disk(move || recall(&path, before)).await.unwrap_or_default()
}

/// The bytes of one of a version's files, which are none if it is absent.
pub async fn records_of(folder: &Path, publication: &Publication, extension: &str) -> io::Result<Vec<u8>> {
    let path = folder.join(name(publication)).with_extension(extension);
    on_disk(move || if path.exists() { fs::read(path) } else { Ok(Vec::new()) }).await
}

/// Whether this disk has never been told what the version is [owed](PeakFile::owe), even that it is nothing.
pub async fn lacks_owed(folder: &Path, publication: &Publication) -> bool {
    let path = folder.join(name(publication)).with_extension(OWED);
    !on_disk(move || path.try_exists()).await.unwrap_or(true)
}

pub async fn keep_copy(
    folder: &Path,
    publication: &Publication,
    extension: &str,
    records: Vec<u8>,
) -> io::Result<()> {
    let path = folder.join(name(publication)).with_extension(extension);
    on_disk(move || replace(&path, &records)).await
}

fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().unwrap_or(path);
    fs::create_dir_all(folder)?;
    let mut draft = tempfile::NamedTempFile::new_in(folder)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_data()?;
    Ok(draft.persist(path).map(drop)?)
}

async fn on_disk<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    timeout(timers::PEAK_FILE_AWAITED_FOR, blocking(work)).await?
}

/// A member's peaks in all the lives that a customer has had.
pub fn of(peaks: &Peaks, member: MemberId, stable: u64) -> impl Iterator<Item = (&Owner, &Steps)> {
    let at = |life| Owner { member, stable, life: LifeTag(life) };
    peaks.range(at(0)..=at(u64::MAX))
}

/// Keeps the higher of any two.
pub fn merge(peaks: &mut Peaks, more: impl IntoIterator<Item = Rise>) {
    for (key, peak) in more {
        peaks.entry(key).and_modify(|it| *it = peak.max(*it)).or_insert(peak);
    }
}

fn make_room(folder: &Path, oldest: Version) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    for file in fs::read_dir(folder)?.flatten() {
        let version = file.file_name().to_str().and_then(version_in);
        if version.is_some_and(|version| version < oldest) {
            fs::remove_file(file.path()).ok();
        }
    }
    Ok(())
}

/// A restore may go back to before some versions that were served. Their updates are sent again, so their files are put
/// beside this version's `own`. They only go on from that, and are of no use without it.
fn adopt(own: &Path, members: &[String], newest: Version) -> io::Result<()> {
    for file in fs::read_dir(own.parent().unwrap_or(own))?.flatten().filter(|_| own.exists()) {
        let later = file.file_name().to_str().and_then(version_in).filter(|&it| it > newest);
        if let Some(version) = later.filter(|_| file.path().extension().is_none())
            && recall(&file.path(), Revision(u64::MAX))?.examined.is_of(members)
        {
            replace(&own.with_extension(format!("from-{version}")), &fs::read(file.path())?)?;
        }
    }
    Ok(())
}

/// The file is a row of records: a digest of the rest, a revision, a count, and so many rises. See also [`IS_EXAMINED`].
fn serve(path: &Path, inbox: &Receiver<Request>) -> io::Result<()> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    let (mut end, mut last) = (0, Revision(0));
    for (revision, _, body) in records(&file)? {
        (end, last) = (end + (HEADER_BYTES + body.len()) as u64, revision);
    }
    // `None` once some rises could not be written.
    let mut written = Some(ExaminedLogs::default());
    file.set_len(end)?;
    while let Ok(request) = inbox.recv() {
        for request in iter::once(request).chain(inbox.try_iter()) {
            match request {
                // A coordinator that starts goes through all of the entries again.
                Request::Note(revision, ..) if revision < last => {}
                Request::Note(revision, rises, examined) => {
                    let news = written.as_ref().map(|it| examined.beyond(it)).unwrap_or_default();
                    let record = encode(revision, &rises, &news);
                    match file.write_all_at(&record, end) {
                        Ok(()) => {
                            (end, last) = (end + record.len() as u64, revision);
                            written.iter_mut().for_each(|it| it.merge(&news));
                        }
                        Err(error) => {
                            tracing::warn!(%error, "cannot keep the alerts' peaks on this disk");
                            written.take_if(|_| !rises.is_empty());
                        }
                    }
                }
                Request::Owe(peaks, examined) => {
                    let owed = path.with_extension(OWED);
                    if !owed.metadata().is_ok_and(|it| it.len() > 0)
                        && let Err(error) = replace(
                            &owed,
                            &encode(
                                Revision(0),
                                &Vec::from_iter(peaks.into_iter().map(Move::from)),
                                &examined,
                            ),
                        )
                    {
                        tracing::warn!(%error, "cannot keep the alerts' peaks on this disk");
                    }
                }
                Request::Recall(first, reply) => _ = reply.send(recall(path, first)?),
            }
        }
        file.sync_data().ok();
    }
    Ok(())
}

/// The rises come first, so that a torn file claims no more than it has.
fn encode(revision: Revision, rises: &[Move], examined: &ExaminedLogs) -> Vec<u8> {
    let record = |count, body: &[u8]| {
        let rest = [[revision.0, count].map(u64::to_le_bytes).as_flattened(), body].concat();
        [&Digest::of(&rest).0[..], &rest].concat()
    };
    let mut body = Vec::new();
    for &Move { owner: Owner { member, stable, life }, peak, kind } in rises {
        body.push(member.0 | kind as u8);
        body.extend([stable, life.0].into_iter().flat_map(u64::to_le_bytes).chain(peak.to_le_bytes()));
    }
    let mut records = if rises.is_empty() { Vec::new() } else { record(rises.len() as u64, &body) };
    if !examined.is_empty() {
        let json = wire::json(examined);
        records.extend(record(IS_EXAMINED | json.len() as u64, &json));
    }
    records
}

/// Each record's revision, count and body, up to the first that is torn or damaged.
fn records(mut file: &File) -> io::Result<impl Iterator<Item = (Revision, u64, Vec<u8>)>> {
    file.rewind()?;
    let mut reader = BufReader::new(file);
    Ok(iter::from_fn(move || {
        let (mut digest, mut numbers) = ([0; 32], [[0; 8]; 2]);
        reader.read_exact(&mut digest).and_then(|()| reader.read_exact(numbers.as_flattened_mut())).ok()?;
        let ([revision, count], mut rest) = (numbers.map(u64::from_le_bytes), numbers.concat());
        let length = count.checked_sub(IS_EXAMINED).or_else(|| count.checked_mul(RISE_BYTES as u64))?;
        reader.by_ref().take(length).read_to_end(&mut rest).ok()?;
        (Digest::of(&rest).0 == digest)
            .then(|| (Revision(revision), count, rest.split_off(size_of_val(&numbers))))
    }))
}

/// From a version's own file, and all that lie beside it.
fn recall(own: &Path, first: Revision) -> io::Result<Recalled> {
    let (mut peaks, mut disputed) = (Peaks::new(), Peaks::new());
    let mut examined = ExaminedLogs::default();
    // The latest word on whether each peak is unknown. In a tie it is.
    let mut doubts = BTreeMap::<Owner, (Revision, bool)>::new();
    let paths = fs::read_dir(own.parent().unwrap_or(own))?.flatten().map(|file| file.path());
    for path in paths.filter(|path| path.file_stem() == own.file_name()) {
        let file = File::open(path)?;
        for (revision, count, body) in records(&file)?.take_while(|&(revision, ..)| revision < first) {
            if count >= IS_EXAMINED {
                examined.merge(&wire::document(&body).unwrap_or_default());
                continue;
            }
            let mut are_unknown = BTreeMap::new();
            for &[member, numbers @ .., low, high] in body.as_chunks::<RISE_BYTES>().0 {
                let [stable, life] = [0, 1].map(|at| u64::from_le_bytes(numbers.as_chunks().0[at]));
                let owner = Owner { member: MemberId(member & !KIND), stable, life: LifeTag(life) };
                let known = Some(Steps::from_le_bytes([low, high])).filter(|&it| it != UNKNOWN_PEAK);
                let sum = if member & KIND == Kind::Dispute as u8 { &mut disputed } else { &mut peaks };
                merge(sum, known.map(|peak| (owner, peak)));
                if known.is_none() || member & KIND == Kind::EndOfDoubt as u8 {
                    are_unknown.insert(owner, known.is_none());
                }
            }
            // What a version is owed is of no entry, and none ends it.
            let revision = if revision == Revision(0) { Revision(u64::MAX) } else { revision };
            for (owner, is_unknown) in are_unknown {
                let latest = doubts.entry(owner).or_default();
                *latest = (revision, is_unknown).max(*latest);
            }
        }
    }
    peaks.extend(doubts.into_iter().filter(|(_, it)| it.1).map(|(owner, _)| (owner, UNKNOWN_PEAK)));
    Ok(Recalled { peaks: peaks.into(), disputed: disputed.into(), examined })
}

#[test]
fn only_the_peaks_from_before_a_loss_are_recalled_and_a_torn_end_costs_no_others() {
    let (folder, member) = (tempfile::tempdir().unwrap(), MemberId(1));
    let open = |version, oldest| {
        PeakFile::open(folder.path(), &format!("{version}-a"), Vec::new(), Version(oldest)..=Version(version))
    };
    let owner = |stable| Owner { member, stable, life: LifeTag::of(Life::EMPTY) };
    let rise = |stable, peak| Move::from((owner(stable), peak));
    let peaks = |all: &[(u64, Steps)]| Peaks::from_iter(all.iter().map(|&(key, peak)| (owner(key), peak)));
    let file = open(1, 1);
    file.note(Revision(3), vec![rise(7, 40), rise(8, -5)], ExaminedLogs::default());
    file.note(Revision(4), vec![rise(8, -2), rise(7, 30)], ExaminedLogs::default());
    file.note(Revision(5), vec![rise(9, 1)], ExaminedLogs::default());
    assert_eq!(*file.lost_before(Revision(3), 0).peaks, peaks(&[]));
    assert_eq!(*file.lost_before(Revision(4), 0).peaks, peaks(&[(7, 40), (8, -5)]));
    drop(file);

    let path = folder.path().join("1-a");
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    let file = open(1, 1);
    file.note(Revision(3), vec![rise(8, 5)], ExaminedLogs::default());
    file.note(Revision(6), vec![rise(10, 2)], ExaminedLogs::default());
    assert_eq!(*file.lost_before(Revision(9), 0).peaks, peaks(&[(7, 40), (8, -2), (10, 2)]));
    assert_eq!(*open(2, 2).lost_before(Revision(9), 0).peaks, peaks(&[]));
    assert!(!path.exists());
}

#[test]
fn a_file_accounts_for_the_updates_that_it_has_whole_and_for_those_of_versions_that_a_restore_undid() {
    let folder = tempfile::tempdir().unwrap();
    let open = |version| {
        PeakFile::open(
            folder.path(),
            &format!("{version}-a"),
            vec!["payroll".into()],
            Version(1)..=Version(version),
        )
    };
    let note = |file: &PeakFile, position| {
        let mut examined = ExaminedLogs::default();
        examined.advance("payroll", &charter::LogCursor::converted(position));
        file.note(Revision(position), Vec::new(), examined);
    };
    let reach = |file: &PeakFile, first| {
        let examined = file.lost_before(Revision(first), 0).examined;
        (1..9).take_while(|&it| examined.covers("payroll", &charter::CursorSet::converted(it))).count()
    };
    let file = open(2);
    (1..=3).for_each(|position| note(&file, position));
    assert_eq!([reach(&file, 2), reach(&file, 9)], [1, 3]);
    let path = folder.path().join("2-a");
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    assert_eq!(reach(&open(2), 9), 2);

    let later = open(3);
    note(&later, 4);
    assert_eq!([reach(&later, 9), reach(&open(2), 9), reach(&open(1), 9)], [4, 4, 0]);
}

#[test]
fn the_end_of_a_doubt_undoes_the_unknown_peaks_of_earlier_entries_in_every_file_and_no_others() {
    let folder = tempfile::tempdir().unwrap();
    let owner = |stable| Owner { member: MemberId(1), stable, life: LifeTag::of(Life::EMPTY) };
    let doubt = |stable| Move::from((owner(stable), UNKNOWN_PEAK));
    let end = |stable| Move { owner: owner(stable), peak: 40, kind: Kind::EndOfDoubt };
    for (name, revision, moves) in [
        ("1-a", 5, &[doubt(1), end(1), end(2), end(3), doubt(3), end(4), end(5)][..]),
        ("1-a.older", 3, &[doubt(2), doubt(6)]),
        ("1-a.newer", 7, &[doubt(4)]),
        ("1-a.owed", 0, &[doubt(5)]),
    ] {
        fs::write(folder.path().join(name), encode(Revision(revision), moves, &<_>::default())).unwrap();
    }
    let peaks = recall(&folder.path().join("1-a"), Revision(9)).unwrap().peaks;
    assert_eq!(Vec::from_iter(peaks.values().copied()), [&[40; 2][..], &[UNKNOWN_PEAK; 4]].concat());
}

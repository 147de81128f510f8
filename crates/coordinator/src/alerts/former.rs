//! Turns what releases before 7.0.0 stored about alerts into facts.
//!
//! Their stored history is [read as a checkpoint](model::alerts::History::of_shard) that covers no batch. This module
//! converts the rest: the lists beside that history, the entries of updates since, and the files of peaks on a
//! coordinator's disk. It changes none of them. The first run folds them all into a new checkpoint.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

use bundle::{
    changes::is_withheld,
    entries::{Base, ReadError, Reader, Shelf},
};
use bytes::Buf;
use charter::{
    Contents, Digest, Life, LogCursor, MAX_MEMBERS, MemberId, Publication, Revision, RosterChange, Row, RunId,
};
use cluster::{blocking, store::StoreError, wire};
use commit::overlay::Head;
use model::alerts::{
    Absent, Alerts, Batch, Customer, Customers, Event, Fact, Kind, LogStep, Memory, Reason, Seen, Standing,
    Steps, UNKNOWN_PEAK, UNSEEN, absent_to_bytes,
};
use serde::{Deserialize, de::IgnoredAny};

use super::{
    checkpoint::{Sources, load_all},
    customer,
    customers::{IS_LIFE, LivesByPosition},
    towers_tags,
};

#[derive(Deserialize)]
struct Owner {
    member: MemberId,
    stable: u64,
    life: u64,
}

#[derive(Deserialize)]
struct Waiting {
    peak: Steps,
    /// How many more versions list it, counting this one.
    versions: u16,
}

/// The header of a former history. In order: absent customers' `replay` alerts, peaks that the history repeats, the
/// shards of those who left the roster, runs that doubted everyone, and absent customers' `anomaly` alerts.
#[derive(Default, Deserialize)]
struct Lists(
    Vec<(Owner, Waiting)>,
    IgnoredAny,
    Vec<Digest>,
    #[serde(default)] IgnoredAny,
    #[serde(default)] Vec<(Owner, Waiting)>,
);

fn owner(lives: &LivesByPosition, stable: u64, life: u64) -> Customer {
    if life & IS_LIFE == 0 { lives.customer(stable, life) } else { Customer { stable, life } }
}

/// Converts a former history's `header` into the memories of those whom its roster lacks. `None` if some are lost.
pub async fn absent(
    sources: &Sources,
    contents: &Contents,
    header: &[u8],
) -> Result<Option<Absent>, StoreError> {
    let lists = if header.is_empty() { Ok(Lists::default()) } else { wire::document(header) };
    let Ok(Lists(replays, _, shards, _, anomalies)) = lists else { return Ok(None) };
    let Some(leavers) = load_all(&sources.cache, contents.run, &shards).await? else { return Ok(None) };
    let (lives, towers) = (LivesByPosition::new(&sources.erasures), towers_tags(contents));
    let lifetime = sources.charter.policy.alert_versions;
    let convert = move || {
        let (mut absent, age) = (BTreeMap::new(), |left: u16| lifetime.saturating_sub(left) + 1);
        for mut leaver in leavers.chunks_exact(8 + 8 + 2 + 1 + 2 * MAX_MEMBERS) {
            let customer = owner(&lives, leaver.get_u64_le(), leaver.get_u64_le());
            let (idle, other_towers) = (age(leaver.get_u16_le()), leaver.get_u8());
            for (member, &towers) in (0..).zip(&towers) {
                let (peak, towers) = (leaver.get_i16_le(), towers ^ u16::from(other_towers >> member & 1));
                let memory = Memory { peak, towers, idle, has_held: true, ..Memory::NONE };
                absent.extend((peak > UNSEEN).then_some(((customer, MemberId(member)), memory)));
            }
        }
        let alerts = replays
            .into_iter()
            .map(|it| (Kind::Replay, it))
            .chain(anomalies.into_iter().map(|it| (Kind::Disputed, it)));
        for (kind, (Owner { member, stable, life }, Waiting { peak, versions })) in alerts {
            let memory = absent.entry((owner(&lives, stable, life), member)).or_insert(Memory::NONE);
            let standing = |name| Some(Standing { kind, name, versions: age(versions), threshold: 0 });
            match kind {
                Kind::Replay => (memory.replay, memory.peak) = (standing(UNSEEN), peak.max(memory.peak)),
                _ => memory.anomaly = standing(peak),
            }
            memory.has_held = true;
        }
        Absent(absent_to_bytes(&absent).into())
    };
    Ok(Some(blocking(convert).await))
}

/// Converts a version's former entries, and its files of peaks in `folder`, into batches of facts. `checkpoint` is the
/// run whose history those facts follow.
pub async fn batches(
    sources: &Sources,
    folder: &Path,
    (publication, checkpoint): (&Publication, RunId),
    head: &Head,
) -> Result<Vec<Batch>, StoreError> {
    // Release 4 stored no lives, and the register that tells them comes from the embedders.
    if publication.manifest.contents.lives.is_none() {
        tokio::time::timeout(crate::timers::FORMER_LIVES_AWAITED_FOR, sources.erasures.until_more_than(0))
            .await
            .ok();
    }
    let (version, is_latest) = (publication.version, publication.manifest.contents.run == checkpoint);
    // A file adds only what is in no entry that can be read.
    let (mut head, mut batches, mut before) = (head.clone(), Vec::new(), u64::MAX);
    while let Some(&first) = head.summary.firsts.get(&version) {
        if let Some(batch) = of_entries(sources, publication, is_latest, &head).await? {
            (batches, before) = (vec![batch], first.0);
            break;
        }
        // A restore of the ledger begins the overlay again, so the former release's entries may lie before it.
        let earlier = match head.summary.earliest(version) == Some(first) {
            true => None,
            false => Shelf(sources.cache.store().clone()).head_before(first).await?,
        };
        // Its summary is unchecked, and must not lead round in a circle.
        head = earlier.filter(|it| it.summary.firsts.get(&version) < Some(&first)).unwrap_or_default();
    }
    let (own, folder, lives) =
        (publication.clone(), folder.to_owned(), LivesByPosition::new(&sources.erasures));
    batches.push(blocking(move || of_files(&folder, (&own, before), &lives)).await);
    batches.retain(|it| !it.facts.is_empty() || !it.logs.is_empty());
    Ok(batches)
}

fn batch(
    publication: &Publication,
    revision: Revision,
    examined: impl Iterator<Item = (String, LogCursor)>,
    facts: Vec<Fact>,
) -> Batch {
    let step = |(member, until)| LogStep { member, floor: <_>::default(), until, has_caught_up: true };
    let (version, members) = (publication.version, publication.manifest.contents.members.clone());
    Batch {
        revision,
        copy_of: None,
        publication: None,
        version,
        members,
        logs: examined.map(step).collect(),
        boundaries: Vec::new(),
        facts,
    }
}

/// Collects the peaks that updates set under an earlier release. A lost peak meant a `replay` until a later record
/// ended that doubt.
#[derive(Default)]
struct Peaks {
    known: BTreeMap<(Customer, MemberId), Steps>,
    /// The order of the latest record on whether each peak is lost, and what it said. In a tie, it is lost.
    doubts: BTreeMap<(Customer, MemberId), (u64, bool)>,
}

impl Peaks {
    fn note(&mut self, owner: (Customer, MemberId), peak: Steps, ends_a_doubt: bool, order: u64) {
        if peak == UNKNOWN_PEAK || ends_a_doubt {
            let latest = self.doubts.entry(owner).or_default();
            *latest = (order, peak == UNKNOWN_PEAK).max(*latest);
        }
        if peak != UNKNOWN_PEAK && peak != UNSEEN {
            self.known.entry(owner).and_modify(|it| *it = peak.max(*it)).or_insert(peak);
        }
    }

    fn facts(self, towers: Vec<u16>) -> impl Iterator<Item = Fact> {
        let seen = self.known.into_iter().filter_map(move |((customer, member), view)| {
            let seen = Seen {
                view,
                has_record: true,
                is_update: true,
                towers: *towers.get(member.index())?,
                ..Seen::default()
            };
            Some(Fact { customer, member, event: Event::Seen(seen) })
        });
        let event = Event::Raised { kind: Kind::Replay, view: UNSEEN, peak: UNKNOWN_PEAK, threshold: 0 };
        seen.chain(self.doubts.into_iter().filter(|it| it.1.1).map(move |((customer, member), _)| Fact {
            customer,
            member,
            event,
        }))
    }
}

/// Converts a version's files of peaks. Each is a series of records: a digest of the rest, a revision, a count, and
/// that many peaks. If the count's highest bit is set, the record instead holds that many bytes of JSON, which say how
/// far the members' logs were examined.
fn of_files(folder: &Path, (publication, before): (&Publication, u64), lives: &LivesByPosition) -> Batch {
    let stem = format!("{}-{}", publication.version, publication.manifest.digest());
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let mut paths = Vec::from_iter(paths.filter(|it| it.file_stem().is_some_and(|it| *it == *stem)));
    paths.sort();
    let (mut peaks, mut examined, mut facts) = (Peaks::default(), Vec::new(), Vec::new());
    for file in paths.iter().filter_map(|path| fs::read(path).ok()) {
        let mut rest = &file[..];
        while let Some((digest, record)) = rest.split_first_chunk::<32>()
            && let Some(mut numbers) = record.get(..16)
            && let (revision, count) = (numbers.get_u64_le(), numbers.get_u64_le())
            && let Some(length) =
                count.checked_sub(1 << 63).or(count.checked_mul(19)).and_then(|it| it.checked_add(16))
            && let Some((record, later)) = record.split_at_checked(length as usize)
            && Digest::of(record).0 == *digest
        {
            rest = later;
            if count >> 63 == 1 {
                examined.extend(
                    wire::document::<BTreeMap<String, LogCursor>>(&record[16..]).into_iter().flatten(),
                );
                continue;
            }
            for mut rise in record[16..].chunks_exact(19).filter(|_| revision < before) {
                let (marks, customer) = (rise.get_u8(), owner(lives, rise.get_u64_le(), rise.get_u64_le()));
                let (member, peak) = (MemberId(marks & 0b11_1111), rise.get_i16_le());
                match marks >> 6 {
                    1 => facts.push(Fact {
                        customer,
                        member,
                        event: Event::Raised { kind: Kind::Disputed, view: peak, peak: UNSEEN, threshold: 0 },
                    }),
                    // Peaks inherited from earlier versions have revision 0. They sort last, since no entry ended them.
                    kind => peaks.note((customer, member), peak, kind == 2, revision.wrapping_sub(1)),
                }
            }
        }
    }
    facts.extend(peaks.facts(towers_tags(&publication.manifest.contents)));
    batch(publication, Revision(0), examined.into_iter(), facts)
}

/// Converts a version's former entries. Members' rows become `Seen`, and the alerts that the bank last signed become
/// `Raised` or `Ended`. Only the version that `is_latest` can end an alert, since a version made by a rollback was
/// judged against an older history.
async fn of_entries(
    sources: &Sources,
    publication: &Publication,
    is_latest: bool,
    head: &Head,
) -> Result<Option<Batch>, StoreError> {
    let Some(bundle) = sources.bundle(publication).await? else { return Ok(None) };
    let (contents, base) = (&publication.manifest.contents, Arc::new(Base::of(&bundle)));
    let (mut reader, mut entries) = (Reader::new(sources.cache.store(), base), Vec::new());
    loop {
        match reader.next(head).await {
            Ok(Some(more)) => entries.extend(
                more.into_iter()
                    .filter(|it| it.is_without_facts && !it.changes.is_empty() | !it.alerts.is_empty()),
            ),
            Err(ReadError::Store(error)) => return Err(error),
            Ok(None) | Err(_) => break,
        }
    }
    let (sealed, publication) =
        (sources.customers(contents, bundle.roster.clone()).await?, publication.clone());
    let (towers, lives) = (towers_tags(contents), LivesByPosition::new(&sources.erasures));
    let convert = move || {
        let (mut added, mut facts, mut peaks) = (Vec::new(), Vec::new(), Peaks::default());
        let (mut shown, mut views) = (BTreeMap::new(), BTreeMap::new());
        let of = |added: &[Customer], row: Row| {
            (row.0 as usize).checked_sub(sealed.roster.len()).map_or_else(|| sealed.at(row), |at| added[at])
        };
        for (order, entry) in (0..).step_by(1 << 32).zip(&entries) {
            for (member, changes) in &entry.changes {
                for change in &changes.roster_changes {
                    let RosterChange::Added(id, life) = change else { continue };
                    let fingerprint = id.key().fingerprint(&sealed.roster.salt());
                    added.push(match changes.lack_positions() && *life == Life::EMPTY {
                        true => lives.customer(fingerprint.stable(), changes.until.log.position()),
                        false => customer(fingerprint, *life),
                    });
                }
                for change in changes.iter().filter(|it| !it.restores_the_seal()) {
                    let mut event = Event::Withheld { is_catching_up: false };
                    if !is_withheld(change.embedding) {
                        let (view, towers) =
                            (bundle.heads.views(*member, change.embedding)[0], towers[member.index()]);
                        let seen = Seen {
                            view,
                            has_record: change.has_record,
                            is_update: true,
                            is_latest,
                            towers,
                            ..Seen::default()
                        };
                        views.insert((change.row, *member), view);
                        event = Event::Seen(seen);
                    }
                    facts.push(Fact { customer: of(&added, change.row), member: *member, event });
                }
            }
            for (order, it) in (order..).zip(&entry.former_peaks) {
                peaks.note((of(&added, it.row), it.member), it.peak, it.ends_a_doubt, order);
            }
            for change in entry.alerts.iter().flat_map(|it| it.iter()) {
                let alerts = Alerts::from_bytes(&change.embedding[..bundle.layout.alert_bytes()]);
                shown.insert(change.row, alerts);
            }
        }
        facts.splice(..0, peaks.facts(towers));
        for (&row, alerts) in &shown {
            let (at, customer) = (row.0 as usize, of(&added, row));
            let sealed_alerts =
                if at < sealed.roster.len() { bundle.alerts.values(at..at + 1) } else { Vec::new() };
            let was = Alerts::from_bytes(&sealed_alerts);
            for member in bundle.charter.everyone().iter() {
                let view = views.get(&(row, member)).copied();
                for (kind, is, was) in
                    [(Kind::Replay, alerts.replay, was.replay), (Kind::Disputed, alerts.anomaly, was.anomaly)]
                {
                    let event = match (is.contains(member), was.contains(member)) {
                        (true, was) if !was || kind == Kind::Replay && view.is_some() && !is_latest => {
                            Event::Raised { kind, view: view.unwrap_or(UNSEEN), peak: UNSEEN, threshold: 0 }
                        }
                        (false, true) if is_latest && view.is_some() => {
                            Event::Ended { kind, name: UNSEEN, reason: Reason::TakenBack }
                        }
                        _ => continue,
                    };
                    facts.push(Fact { customer, member, event });
                }
            }
        }
        let last = entries.last()?;
        let examined = publication
            .manifest
            .contents
            .members
            .iter()
            .cloned()
            .zip(last.cursors.iter().map(|it| it.log.cursor().clone()));
        Some(batch(&publication, last.revision, examined, facts))
    };
    Ok(blocking(convert).await)
}

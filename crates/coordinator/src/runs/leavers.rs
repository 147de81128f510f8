//! Listing the peaks of the [customers whom a run's roster lacks](crate::overlay::leavers).

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use charter::{Contents, CustomerKey, Digest, Life, MAX_MEMBERS, MemberId, MemberSet};
use cluster::{blocking, cache::Cache};
use data::Roster;
use model::alerts::{History, Steps};

use super::attempt::Attempt;
use crate::{
    error::RunError,
    kept_history::{self, KeptHistory},
    overlay::{
        Track,
        erasures::Erasures,
        leavers::{Leaver, Leavers},
    },
};

/// About so many customers are looked at for one shard.
const AT_A_TIME: usize = 1 << 20;

/// What one version remembers.
pub struct Remembered {
    pub contents: Contents,
    pub track: Option<Arc<Track>>,
    pub leavers: Leavers,
    /// With no rows. It says how peaks fade.
    history: History,
}

impl Remembered {
    pub async fn load(
        cache: &Cache,
        contents: &Contents,
        track: Option<Arc<Track>>,
        kept: Option<&KeptHistory>,
    ) -> Result<Self, RunError> {
        let leavers = match (&track, kept) {
            (Some(track), _) => track.leavers.clone(),
            (None, Some(it)) => Leavers::load(cache, contents.run, &it.listed.leavers).await?,
            (None, None) => Leavers::default(),
        };
        let history = match kept.filter(|_| leavers.count() > 0) {
            Some(kept) => kept.gather(0..0, Vec::new()).await?,
            None => None,
        };
        let history = history.unwrap_or_else(|| History::empty(contents.members.len(), 0));
        Ok(Self { contents: contents.clone(), track, leavers, history })
    }

    fn customers(&self) -> usize {
        self.leavers.count() + self.track.as_ref().map_or(0, |it| it.customers as usize)
    }
}

struct Listing {
    line: Arc<[Remembered]>,
    contents: Contents,
    roster: Roster,
    lifetime: u16,
    erasures: Arc<Erasures>,
    erased: BTreeMap<u64, (CustomerKey, Life)>,
}

impl Attempt<'_> {
    /// Stores the leavers of the version that has these `contents` and this `roster`, and returns their shards. Each has the
    /// highest peak that any version of the `line` remembers.
    pub async fn list_leavers(
        &self,
        line: Arc<[Remembered]>,
        (contents, roster): (&Contents, &Roster),
    ) -> Result<Vec<Digest>, RunError> {
        let customers: usize = line.iter().map(Remembered::customers).sum();
        let (erasures, lifetime) =
            (self.leader.hub.overlay.erasures.clone(), self.charter().policy.alert_versions);
        let (contents, roster) = (contents.clone(), roster.clone());
        let listing = blocking(move || {
            let erased = erasures.lives_among(|_| true);
            Arc::new(Listing { line, contents, roster, lifetime, erasures, erased })
        })
        .await;
        let mut shards = Vec::new();
        for keys in key_ranges(customers.div_ceil(AT_A_TIME)) {
            let listing = listing.clone();
            let file = blocking(move || listing.shard(keys)).await;
            if !file.is_empty() {
                shards.push(self.store().save(&kept_history::shards(self.run), file.into()).await?);
            }
        }
        Ok(shards)
    }
}

impl Listing {
    fn shard(&self, keys: RangeInclusive<u64>) -> Vec<u8> {
        let mut leavers = BTreeMap::new();
        for found in self.line.iter().flat_map(|from| self.leavers(from, keys.clone())) {
            let leaver = leavers.entry((found.stable, found.life)).or_insert(found);
            for (member, peak) in (0..).map(MemberId).zip(found.peaks) {
                if peak > leaver.peaks[member.index()] {
                    leaver.peaks[member.index()] = peak;
                    leaver.other_towers = match found.other_towers.contains(member) {
                        true => leaver.other_towers.with(member),
                        false => leaver.other_towers.without(member),
                    };
                }
            }
        }
        let mut file = Vec::new();
        for leaver in leavers.values() {
            if self.erased.get(&leaver.stable).is_none_or(|&now| leaver.life.stands_for(now, &self.erasures))
            {
                leaver.write(&mut file);
            }
        }
        file
    }

    fn leavers(&self, from: &Remembered, keys: RangeInclusive<u64>) -> Vec<Leaver> {
        let has_left = |stable| self.roster.rows_with(stable).next().is_none();
        let members = MemberSet::all(from.contents.members.len());
        let mut leavers = BTreeMap::new();
        for mut leaver in from.leavers.among(keys.clone()).filter(|it| has_left(it.stable)) {
            leaver.versions = leaver.versions.saturating_sub(1);
            members
                .iter()
                .zip(&mut leaver.peaks)
                .for_each(|(it, peak)| *peak = from.history.faded(it, *peak));
            leavers.insert((leaver.stable, leaver.life), leaver);
        }
        // A row that has a peak has taken over the one that was listed.
        for (stable, life, peaks) in from.track.iter().flat_map(|it| it.peaks_among(keys.clone(), has_left)) {
            let new = Leaver { stable, life, versions: 0, other_towers: MemberSet::EMPTY, peaks };
            let leaver = leavers.entry((stable, life)).or_insert(new);
            leaver.versions = self.lifetime;
            for (member, peak) in members.iter().zip(peaks).filter(|it| it.1 > Steps::MIN) {
                leaver.peaks[member.index()] = peak;
                leaver.other_towers = leaver.other_towers.without(member);
            }
        }
        leavers.values().filter(|it| it.versions > 0).map(|it| self.reseated(from, it)).collect()
    }

    /// From an earlier version's members and towers to the new one's.
    fn reseated(&self, from: &Remembered, was: &Leaver) -> Leaver {
        let mut leaver = Leaver { other_towers: MemberSet::EMPTY, peaks: [Steps::MIN; MAX_MEMBERS], ..*was };
        for (member, name) in (0..).map(MemberId).zip(&self.contents.members) {
            let Some(place) = from.contents.place(name) else { continue };
            leaver.peaks[member.index()] = was.peaks[place.index()];
            let has_new_towers = self.contents.towers[member.index()] != from.contents.towers[place.index()];
            if has_new_towers || was.other_towers.contains(place) {
                leaver.other_towers = leaver.other_towers.with(member);
            }
        }
        leaver
    }
}

fn key_ranges(count: usize) -> impl Iterator<Item = RangeInclusive<u64>> {
    let start = move |part: usize| ((part as u128) << u64::BITS) / count as u128;
    (0..count).map(move |part| start(part) as u64..=(start(part + 1) - 1) as u64)
}

#[test]
fn every_key_is_in_one_range() {
    let third = u64::MAX / 3;
    assert_eq!(Vec::from_iter(key_ranges(1)), [0..=u64::MAX]);
    assert_eq!(Vec::from_iter(key_ranges(3)), [0..=third - 1, third..=2 * third - 1, 2 * third..=u64::MAX]);
}

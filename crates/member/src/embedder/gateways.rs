//! What the gateways' pings say: which version is served, and how far this member's log is. It is how a member learns
//! that an update is served, without any word with the ledger.

use std::convert::Infallible;

use charter::{CursorSet, Revision, SignedVersion, Version};
use cluster::{
    FloorFile,
    retry::Failures,
    store::{SeriesReader, Store, StoreError},
    wire,
};
use commit::{Declaration, Floor, presence::LONGEST_ISOLATION};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::timers;

/// A series of floors in the member's store, numbered by version. It outlasts the loss of every disk.
const SERVED: &str = "served";
/// A series of the bank's declarations in the member's store, numbered by [`number_of`]. Through it an
/// embedder that was down or cut off learns of the erasures that its peers were told of.
const DECLARED: &str = "declared";

pub async fn stored_declaration(store: &Store) -> Result<Option<Declaration>, StoreError> {
    let json = store.series(DECLARED).newest().await?;
    Ok(json.and_then(|json| wire::document(&json).ok()))
}

/// It rises with each declaration. Stores from before 5.0.0 have declarations under the position alone.
fn number_of(declaration: &Declaration, bank: &str) -> u64 {
    declaration.of(bank).position().saturating_add(declaration.revision.0)
}

/// Whether `own` is a later declaration than `stored`, and has more of the bank's log.
fn is_news(own: Option<&Declaration>, stored: Option<&Declaration>, bank: &str) -> bool {
    let known = stored.map_or(CursorSet::empty(), |it| it.of(bank));
    own.map(Declaration::rank) > stored.map(Declaration::rank)
        && own.is_some_and(|it| !known.covers_all(it.of(bank)))
}

/// The floor with which this member's embedders first heard of the newest version.
pub async fn stored_floor(store: &Store) -> Result<Floor, StoreError> {
    let json = store.series(SERVED).newest().await?;
    Ok(json.and_then(|json| wire::document(&json).ok()).unwrap_or_default())
}

#[derive(Default)]
pub struct Gateways {
    /// The active version, according to the latest ping.
    pub version: Option<SignedVersion>,
    /// When the bank last showed that it has this embedder in its directory.
    listed_at: Option<Instant>,
    /// Whether it has come out of isolation since this was last taken. A peer may have ended its stay meanwhile.
    pub has_returned: bool,
    /// One that a ping has named beside it, since this was last taken.
    pub next_version: Option<SignedVersion>,
    /// Whether a gateway or a coordinator has shown how far this member's log had come.
    pub has_word: bool,
    /// At the bank, the floor of the gateway that has come furthest. Each ping wakes its watchers.
    pub furthest: watch::Sender<Floor>,
    /// The latest that a ping has said is served, with this member's cursors. What the disk remembers does not count,
    /// since the member may have been admitted anew, with a new log.
    served: Option<(Version, Revision, CursorSet)>,
    /// At the bank: what the other members would know of its log, if its whole site were put back.
    pub kept_by_others: CursorSet,
    /// The revision of the declaration in the floor on this node's disk.
    kept: watch::Sender<Revision>,
    /// The highest floor that any gateway has sent, which this node remembers on the bank's behalf.
    floor: watch::Sender<Floor>,
}

impl Gateways {
    pub fn new(remembered: Floor) -> Self {
        Self { floor: watch::Sender::new(remembered), ..Self::default() }
    }

    /// Takes in a ping's floor, and returns the one remembered if that is higher. `member` is this one's name.
    pub fn hear(&mut self, told: &Floor, member: &str) -> Option<Floor> {
        match &mut self.served {
            Some((version, revision, _)) if (*version, *revision) > (told.version, told.revision) => {}
            Some((version, revision, cursors)) if (*version, *revision) == (told.version, told.revision) => {
                cursors.merge(told.of(member));
            }
            served => *served = Some((told.version, told.revision, told.of(member).clone())),
        }
        self.remember(told);
        Some(self.floor.borrow().clone()).filter(|floor| floor != told)
    }

    fn remember(&self, told: &Floor) {
        self.floor.send_if_modified(|floor| {
            let before = floor.clone();
            floor.remember(told);
            *floor != before
        });
    }

    pub fn hear_of_version(&mut self, active: SignedVersion) {
        (self.version, self.has_word) = (Some(active), true);
        self.note_listed();
    }

    pub fn kept(&self) -> Revision {
        *self.kept.borrow()
    }

    pub fn remembered(&self) -> Floor {
        self.floor.borrow().clone()
    }

    /// Takes in a gateway's own floor, which rises before anything is declared served.
    pub fn hear_own(&self, own: Floor) {
        self.furthest.send_modify(|furthest| {
            if (own.version, own.revision) >= (furthest.version, furthest.revision) {
                *furthest = own;
            }
        });
    }

    /// The number of the active version, or until a ping has named that, of the last one that is remembered.
    pub fn latest_version(&self) -> Version {
        self.version.as_ref().map_or_else(|| self.floor.borrow().version, |it| it.version)
    }

    /// This embedder has enlisted, or a gateway has named the served version to it.
    pub fn note_listed(&mut self) {
        self.has_returned |= self.is_isolated();
        self.listed_at = Some(Instant::now());
    }

    /// Whether it may have been struck off so long ago that no gateway would miss an update which only it knows of.
    pub fn is_isolated(&self) -> bool {
        self.listed_at.is_some_and(|at| at.elapsed() > LONGEST_ISOLATION)
    }

    pub fn was_listed_lately(&self) -> bool {
        self.listed_at.is_some() && !self.is_isolated()
    }

    /// A revision that every gateway has reached, and the batches of this member's that none will answer without.
    pub fn served(&self) -> Option<(Revision, CursorSet)> {
        self.served.clone().map(|(_, revision, cursors)| (revision, cursors))
    }

    /// Writes the floor to the disk whenever it has risen.
    pub fn keep_floor(&self, file: FloorFile) -> impl Future<Output = Infallible> + use<> {
        let (mut floor, mut failures) = (self.floor.subscribe(), Failures::default());
        let kept = self.kept.clone();
        // The declaration may have come from the store, and not be on this disk yet.
        if *floor.borrow() != Floor::default() {
            floor.mark_changed();
        }
        async move {
            loop {
                if !failures.is_failing() {
                    floor.changed().await.ok();
                }
                let newest = floor.borrow_and_update().clone();
                if failures.note(file.write(&newest).await, "cannot remember what has been served").is_some()
                {
                    kept.send_replace(newest.last_declared().1);
                }
                sleep(timers::FLOOR_WRITE_SPACING).await;
            }
        }
    }

    /// Writes the floor to the member's store whenever it has a later version than `stored`, with its proof.
    pub fn keep_version(
        &self,
        store: &Store,
        mut stored: Version,
    ) -> impl Future<Output = Infallible> + use<> {
        let (mut floor, series) = (self.floor.subscribe(), store.series(SERVED));
        async move {
            loop {
                let is_news = |it: &Floor| it.version > stored && it.proof.is_some();
                let newest = floor.wait_for(is_news).await.map(|it| it.clone()).unwrap_or_default();
                let write = async {
                    series.save(newest.version.0, wire::json(&newest)).await?;
                    series.delete_below(newest.version.0).await
                };
                match write.await {
                    Ok(()) => stored = newest.version,
                    Err(error) => tracing::debug!("cannot store the served version yet: {error}"),
                }
                sleep(timers::STORE_WRITE_SPACING).await;
            }
        }
    }

    /// Writes the declaration to the member's store whenever the bank's log has come further, and takes in a peer's.
    pub fn share_declarations(&self, store: &Store, bank: &str) -> impl Future<Output = Infallible> + use<> {
        let (floor, store, bank) = (self.floor.clone(), store.clone(), bank.to_owned());
        async move {
            let (mut floors, mut series) = (floor.subscribe(), SeriesReader::new(store.series(DECLARED)));
            loop {
                let share = async {
                    let stored = series.newest().await?.and_then(|json| wire::document(&json).ok());
                    floor.send_if_modified(|floor| floor.take_if_later(stored.clone()));
                    let own = floor.borrow().declaration.clone();
                    let Some(own) = own.filter(|it| is_news(Some(it), stored.as_ref(), &bank)) else {
                        return Ok(stored);
                    };
                    series.replace(number_of(&own, &bank), wire::json(&own)).await?;
                    Ok::<_, StoreError>(Some(own))
                };
                let shared =
                    share.await.inspect_err(|error| tracing::debug!("cannot share the floor: {error}"));
                sleep(timers::STORE_WRITE_SPACING).await;
                if let Ok(shared) = shared {
                    let news = floors.wait_for(|it| is_news(it.declaration.as_ref(), shared.as_ref(), &bank));
                    timeout(timers::RECALL_EVERY - timers::STORE_WRITE_SPACING, news).await.ok();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn floor(version: u64, revision: u64, position: u64) -> Floor {
        let cursors = [("payroll".into(), CursorSet::converted(position))].into();
        Floor { version: Version(version), revision: Revision(revision), cursors, ..Floor::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn an_embedder_is_isolated_once_the_bank_has_long_shown_no_sign_of_listing_it() {
        let mut gateways = Gateways::default();
        for (silence, is_isolated) in [(LONGEST_ISOLATION / 2, false), (LONGEST_ISOLATION * 2, true)] {
            gateways.note_listed();
            sleep(silence).await;
            assert_eq!(gateways.is_isolated(), is_isolated);
        }
    }

    #[tokio::test]
    async fn an_embedder_that_is_cut_off_from_the_bank_learns_of_a_declaration_from_its_peer() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&cluster::store::StoreConfig::folder(folder.path())).unwrap();
        let (mut peer, cut_off) = (Gateways::default(), Gateways::default());
        for it in [&peer, &cut_off] {
            tokio::spawn(it.share_declarations(&store, "bank"));
        }
        let (cursors, signature) =
            ([("bank".into(), CursorSet::converted(3))].into(), charter::Signature([0; 64]));
        let declaration = Some(Declaration {
            version: Version(1),
            revision: Revision(9),
            cursors,
            register: None,
            signature,
        });
        peer.hear(&Floor { declaration: declaration.clone(), ..floor(1, 9, 0) }, "payroll");
        let mut floors = cut_off.floor.subscribe();
        let learnt =
            timeout(Duration::from_mins(2), floors.wait_for(|it| it.declaration == declaration)).await;
        assert!(learnt.is_ok());
    }

    #[test]
    fn a_position_is_served_once_a_ping_says_so_and_a_gateway_that_knows_less_is_told() {
        let mut gateways = Gateways::new(floor(1, 14, 4));
        assert_eq!(gateways.served(), None, "that may have been a position in a former log");
        assert_eq!(gateways.hear(&floor(1, 14, 4), "payroll"), None);
        assert_eq!(gateways.served(), Some((Revision(14), CursorSet::converted(4))));
        assert_eq!(gateways.hear(&floor(1, 15, 5), "payroll"), None);
        assert_eq!(gateways.hear(&floor(1, 0, 0), "payroll"), Some(floor(1, 15, 5)));
        assert_eq!(gateways.served(), Some((Revision(15), CursorSet::converted(5))));
    }
}

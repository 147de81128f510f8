//! Which nodes are alive. It asks no member anything: gateways already ping the embedders, trainers
//! already report to the coordinators, and the hub's own nodes leave heartbeats in the ledger.

use std::collections::BTreeMap;

use charter::{Charter, Role};
use cluster::ledger::{LedgerError, LedgerRevision};
use commit::Moment;
use control::{
    clock,
    ledger::{
        directory::{Directory, Listing},
        heartbeat::{Heartbeat, News},
        keys::{HEARTBEATS, LEADER},
    },
    traffic::Traffic,
};
use serde::Serialize;

use crate::limits;
use crate::view::Views;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Condition {
    Up,
    Leading,
    Standby,
    /// Alive, and unable to score.
    #[serde(rename = "not ready")]
    NotReady,
    Down,
    /// It took its leave, and has not come back.
    Stopped,
    /// Whatever would vouch for it is itself out of reach.
    Unknown,
}

#[derive(Serialize)]
pub struct NodeHealth {
    pub name: String,
    pub member: String,
    pub role: Role,
    pub address: Option<String>,
    pub condition: Condition,
}

/// What the ledger last said about who is there.
#[derive(Default)]
pub struct Roll {
    /// When the ledger last answered.
    taken: Option<Moment>,
    /// The ledger lacks this gateway's own heartbeats, as when it is full, so the lack of another's proves nothing.
    is_deaf: bool,
    leader: Option<String>,
    listings: Vec<Listing>,
    stopped: Vec<Listing>,
    hearts: BTreeMap<String, Heart>,
}

/// One node's heartbeat, as this gateway has watched it.
struct Heart {
    beat: Heartbeat,
    revision: LedgerRevision,
    /// When this revision was first seen.
    since: Moment,
    has_moved: bool,
}

impl Heart {
    fn after(earlier: Option<&Self>, beat: Heartbeat, revision: LedgerRevision, now: Moment) -> Self {
        match earlier {
            Some(earlier) if earlier.revision == revision => Self { beat, ..*earlier },
            _ => Self { beat, revision, since: now, has_moved: earlier.is_some() },
        }
    }

    /// Its wall clock can bring a node the benefit of the doubt, but only ours condemns it.
    fn condition(&self, now: Moment) -> Condition {
        if now.since(self.since) >= limits::NODE_DOWN_AFTER {
            Condition::Down
        } else if self.has_moved || self.beat.age() < limits::NODE_DOWN_AFTER {
            Condition::Up
        } else {
            Condition::Unknown
        }
    }
}

impl Roll {
    /// `own_name` is that of the gateway that takes the roll.
    pub async fn take(&mut self, directory: &Directory, own_name: &str) -> Result<(), LedgerError> {
        let ledger = &directory.ledger;
        let (leader, listings, mut stopped, entries) = tokio::try_join!(
            ledger.get(LEADER),
            directory.listings(),
            directory.stopped(),
            ledger.list(HEARTBEATS)
        )?;
        // The two lists are written one after the other, so a node that is back may be in both.
        stopped.retain(|it| !listings.iter().any(|back| back.peer == it.peer && back.address == it.address));
        let now = clock::now();
        // Nobody was looking, or the ledger was away. Neither is a node's silence.
        if !self.is_fresh(now) {
            self.hearts.clear();
        }
        let hearts = entries.into_iter().filter_map(|entry| {
            let beat = Heartbeat::of(&entry).filter(|beat| !beat.is_forgotten())?;
            let heart = Heart::after(self.hearts.get(&entry.key), beat, entry.revision, now);
            Some((entry.key, heart))
        });
        let leader = leader.map(|leader| String::from_utf8_lossy(&leader.value).into_owned());
        let hearts: BTreeMap<_, _> = hearts.collect();
        let is_own = |heart: &&Heart| heart.beat.name == own_name && heart.beat.role() == Role::Gateway;
        let is_deaf = hearts.values().find(is_own).is_some_and(|own| own.condition(now) == Condition::Down);
        *self = Self { taken: Some(now), is_deaf, leader, listings, stopped, hearts };
        Ok(())
    }

    /// Every node but the ledger's.
    pub fn nodes(&self, charter: &Charter, views: &Views) -> Vec<NodeHealth> {
        let hub = self.hearts.values().map(|heart| NodeHealth {
            name: heart.beat.name.clone(),
            member: charter.label_holder.clone(),
            role: heart.beat.role(),
            address: None,
            condition: self.hub_node(heart),
        });
        let enlisted = self.listings.iter().map(|listing| match listing.peer.role {
            Role::Trainer => {
                (listing, self.trainer(&(charter.name(listing.peer.member).into(), listing.address.clone())))
            }
            _ => (listing, embedder(listing, views)),
        });
        let stopped = self.stopped.iter().map(|listing| (listing, Condition::Stopped));
        let members = enlisted.chain(stopped).map(|(listing, condition)| {
            let member = charter.name(listing.peer.member).to_owned();
            let (name, address) = (listing.name.clone(), Some(listing.address.clone()));
            NodeHealth { name, member, role: listing.peer.role, address, condition }
        });
        hub.chain(members).collect()
    }

    /// The name and the last news of each gateway and coordinator that is alive.
    pub fn news(&self) -> impl Iterator<Item = (&str, &News)> {
        self.living().map(|heart| (heart.beat.name.as_str(), &heart.beat.news))
    }

    /// The last second at each gateway that has just reported. A dead one's clients count elsewhere by now.
    pub fn traffic(&self) -> impl Iterator<Item = &Traffic> {
        let recent = self.living().filter(|heart| {
            self.taken.is_some_and(|now| now.since(heart.since) < limits::NODE_DOWN_AFTER / 2)
        });
        recent.filter_map(|heart| match &heart.beat.news {
            News::Gateway { traffic, .. } => Some(traffic),
            News::Coordinator(_) => None,
        })
    }

    fn hub_node(&self, heart: &Heart) -> Condition {
        match (self.condition(heart), &heart.beat.news) {
            (Condition::Up, News::Gateway { ready: false, .. }) => Condition::NotReady,
            (Condition::Up, News::Coordinator(_)) if self.leader.as_ref() == Some(&heart.beat.name) => {
                Condition::Leading
            }
            (Condition::Up, News::Coordinator(_)) => Condition::Standby,
            (condition, _) => condition,
        }
    }

    fn trainer(&self, trainer: &(String, String)) -> Condition {
        let mut condition = Condition::Unknown;
        for heart in self.living() {
            match &heart.beat.news {
                News::Coordinator(heard) if heard.trainers.contains(trainer) => return Condition::Up,
                News::Coordinator(heard) if heard.complete => condition = Condition::Down,
                _ => {}
            }
        }
        condition
    }

    fn living(&self) -> impl Iterator<Item = &Heart> {
        self.hearts.values().filter(|heart| self.condition(heart) == Condition::Up)
    }

    fn condition(&self, heart: &Heart) -> Condition {
        let taken = self.taken.filter(|_| self.is_fresh(clock::now()));
        match taken.map_or(Condition::Unknown, |taken| heart.condition(taken)) {
            Condition::Down if self.is_deaf => Condition::Unknown,
            condition => condition,
        }
    }

    fn is_fresh(&self, now: Moment) -> bool {
        self.taken.is_some_and(|taken| now.since(taken) < limits::NODE_DOWN_AFTER)
    }
}

fn embedder(listing: &Listing, views: &Views) -> Condition {
    match views.is_up(listing.peer.member, &listing.address) {
        Some(true) => Condition::Up,
        Some(false) => Condition::Down,
        None => Condition::Unknown,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_wrong_wall_clock_neither_condemns_a_node_nor_saves_it() {
        let watch = |at_unix_ms, revisions: [i64; 5]| {
            let mut heart = None;
            let news = News::Gateway {
                ready: true,
                traffic: Traffic::default(),
                refusal: None,
                log_warning: None,
                mistaken_tokens: 0,
                hears_everyone: true,
                missing: Vec::new(),
            };
            let beat = Heartbeat {
                name: "gateway".into(),
                at_unix_ms,
                news,
                breaches: Vec::new(),
                slow: Vec::new(),
            };
            let look = |(second, revision)| {
                let now = Moment(Duration::from_secs(second));
                let next = Heart::after(heart.as_ref(), beat.clone(), LedgerRevision(revision), now);
                heart.insert(next).condition(now)
            };
            (0..).zip(revisions).map(look).collect::<Vec<_>>()
        };
        use Condition::*;
        assert_eq!(watch(0, [1, 2, 3, 3, 4]), [Unknown, Up, Up, Up, Up]);
        assert_eq!(watch(0, [1; 5]), [Unknown, Unknown, Unknown, Down, Down]);
        assert_eq!(watch(clock::unix_ms(), [1, 1, 1, 1, 2]), [Up, Up, Up, Down, Up]);
    }
}

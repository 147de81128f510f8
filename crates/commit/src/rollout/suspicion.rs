//! What a gateway can tell of a [`dismissal`](super::dismissal) that it has not heard of.
//!
//! A mirror's process that the gateway first meets after a silence in the ledger is a *stranger*. It may have started with
//! its disk and the bank's store both put back, and so not know. The doubt lasts until one of these has spoken since:
//!
//! | who | that settles it, because |
//! |---|---|
//! | a process that was already trusted, and knows of no dismissal | it would have been told |
//! | a ledger that has not been restored, and has taken the registration again | it has all that was served without the gateway |
//! | all members but one | they have the floor |
//!
//! A *near* mirror is one at the gateway's own site. It need not be told, so it settles nothing, and the bank's store
//! speaks in its place. Nothing shows that a store has been put back, so that is a stranger during and after every silence.
//! Where the members cannot make up for that, [no mirror is near](allows_near_mirrors).

use std::collections::{BTreeMap, BTreeSet};

use charter::TopLayer;

use super::{Reading, dismissal::is_silent};
use crate::Moment;

/// Further mirrors of the gateway's own site must be told of a dismissal like any other.
const MAX_NEAR: usize = 1024;

/// Whether the store may speak for the mirrors at a gateway's own site. Otherwise they must be told like any other.
///
/// The store's word counts only beside that of all members but one. Among three, the one that is missing may be the only
/// one that [has the floor](crate::Declaration::kept_by_enough). And the anchored layer must answer with more missing.
pub fn allows_near_mirrors(members: usize, top_layer: TopLayer) -> bool {
    members > 3 && top_layer != TopLayer::Anchored
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Suspicion {
    /// When the ledger last took the gateway's registration after a silence that was long enough for a dismissal.
    returned: Moment,
    /// When the latest ping was sent to which a mirror answered that it knew of no dismissal.
    denied: Moment,
    /// By address.
    mirrors: BTreeMap<String, Process>,
    /// The addresses of the near mirrors. An old write of the registration may land at any time and name one again, so
    /// none leaves this set while the gateway keeps its key.
    near: BTreeSet<String>,
    doubt: Option<Doubt>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Process {
    /// The random number that it drew as it started.
    life: u64,
    is_trusted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Doubt {
    /// When the gateway met the latest stranger.
    met: Moment,
    /// The gateway had not been dismissed by this moment.
    vouched: Moment,
}

impl Suspicion {
    /// Notes a write of the registration. `written` is when the write before it began.
    pub fn on_registered(&mut self, written: Option<Moment>, now: Moment) {
        if is_silent(written, now) {
            self.returned = now;
            if !self.near.is_empty() {
                let vouched = self.denied.max(written.unwrap_or_default());
                self.doubt = Some(Doubt { met: now, vouched: self.doubt.map_or(vouched, |it| it.vouched) });
            }
        }
    }

    /// Notes whether the mirror at this address is at the gateway's own site, before any of its acknowledgements counts.
    /// Returns true if a near one has moved away. It may not have been told, so the gateway must then give up its key.
    #[must_use]
    pub fn on_site(&mut self, address: &str, is_own: bool) -> bool {
        if is_own && self.near.len() < MAX_NEAR {
            self.near.insert(address.to_owned());
        }
        !is_own && self.near.remove(address)
    }

    pub fn is_near(&self, address: &str) -> bool {
        self.near.contains(address)
    }

    pub fn has_near_mirrors(&self) -> bool {
        !self.near.is_empty()
    }

    /// Whether the gateway may have been dismissed, with only the store to say so. It takes a store longer to be put back
    /// than it takes for this to hold.
    pub fn rests_on_the_store(&self, written: Option<Moment>, now: Moment) -> bool {
        self.has_near_mirrors() && is_silent(written, now) && is_silent(Some(self.denied), now)
    }

    /// Notes any reply from a mirror. `written` is when the last successful write of the registration began.
    pub fn on_mirror(&mut self, address: &str, life: u64, written: Option<Moment>, now: Moment) {
        if self.mirrors.get(address).is_some_and(|it| it.life == life) {
            return;
        }
        self.mirrors.insert(address.to_owned(), Process { life, is_trusted: false });
        if self.doubt.is_some() || is_silent(written, now) || self.denied < self.returned {
            self.doubt = Some(Doubt { met: now, vouched: self.doubt.map_or(self.denied, |it| it.vouched) });
        }
    }

    /// The mirror that was just [noted](Self::on_mirror) knew of no dismissal, in reply to a ping `sent` then. Its address
    /// must have been registered by then.
    pub fn on_denial(&mut self, address: &str, sent: Moment) {
        let Some(mirror) = self.mirrors.get_mut(address).filter(|_| !self.near.contains(address)) else {
            return;
        };
        self.doubt.take_if(|it| mirror.is_trusted && sent > it.met);
        mirror.is_trusted |= self.doubt.is_none();
        self.denied = self.denied.max(sent);
    }

    /// Whether this read of the ledger ends a doubt, once the gateway has raised its floor to the head of updates.
    pub fn is_settled_by(&self, read: Reading) -> bool {
        self.doubt.is_some_and(|it| read.renewed_at > Some(it.met) && read.unbroken_since <= it.vouched)
    }

    /// The ledger or the members have ended the doubt.
    pub fn on_settled(&mut self) {
        self.doubt = None;
    }

    /// Forgets the mirrors at all other addresses.
    pub fn keep_only(&mut self, addresses: &[String]) {
        self.mirrors.retain(|address, _| addresses.contains(address));
    }

    /// When the gateway met the latest stranger, while it is in doubt.
    pub fn met_a_stranger(&self) -> Option<Moment> {
        self.doubt.map(|it| it.met)
    }

    pub fn last_denied(&self) -> Moment {
        self.denied
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn mirrors_are_near_only_where_every_report_is_known_to_two_members_besides_the_bank() {
        for members in 3..=8 {
            let only_one_knows = [vec![7], vec![0; members - 2]].concat();
            let is_reported = crate::Declaration::kept_by_enough(only_one_knows) == 7;
            assert_eq!(allows_near_mirrors(members, TopLayer::default()), !is_reported, "{members}");
            assert!(!allows_near_mirrors(members, TopLayer::Anchored));
        }
    }

    #[test]
    fn a_new_mirror_is_suspect_from_a_long_silence_until_an_old_one_has_spoken_for_it() {
        let at = |seconds| Moment(Duration::from_secs(seconds));
        for (registered, denied, is_suspect) in [
            (&[9][..], 0, false),
            (&[1], 9, true),
            (&[1, 9], 8, true),
            (&[1, 8, 9], 9, false),
            (&[], 0, false),
        ] {
            let (mut suspicion, mut written) =
                (Suspicion { denied: at(denied), ..Suspicion::default() }, None);
            for &seconds in registered {
                suspicion.on_registered(written.replace(at(seconds)), at(seconds));
            }
            suspicion.on_mirror("new", 7, written, at(10));
            assert_eq!(suspicion.met_a_stranger().is_some(), is_suspect, "{registered:?} {denied}");
        }
    }
}

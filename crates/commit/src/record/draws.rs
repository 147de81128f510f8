//! The account of the noisy labels that members have trained on.
//!
//! A bank that goes back to old backups of both its ledger and its store forgets the draws that it
//! has made since, but the members do not forget the gradients. So before a member is sent any, it
//! stores a [`DrawNote`] for the bank, and it hands the newest one back at the start of every term.

use charter::{Digest, LabelPrivacy, RunId};
use serde::{Deserialize, Serialize};

use super::{Publication, Record, push_bounded};

/// No backup is older than so many stale draws.
const KEPT_VERDICTS: usize = 64;

/// The noisy labels in force.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Draw {
    pub privacy: LabelPrivacy,
    pub drawn_unix_ms: u64,
    /// The run that last added customers to it, under which the bank's store files it.
    pub run: RunId,
    pub digest: Digest,
    /// Random, and kept from the members. It blurs the threshold below which the draw is judged stale. A draw that
    /// has none spent all of its ε on its coins, and is judged only in a plain case.
    #[serde(default)]
    pub threshold_seed: Option<Digest>,
    /// So many true labels have changed that no more towers may learn from it. This is never taken back.
    #[serde(default)]
    pub is_stale: bool,
    /// It has also been found to say the opposite of the true labels.
    #[serde(default)]
    pub is_reversed: bool,
    /// How many customers had each true label when they were drawn, and then each noisy one. It tells what the coins
    /// did from what has changed since, and is kept from the members.
    #[serde(default)]
    pub as_drawn: [[u64; 2]; 2],
}

impl Draw {
    /// It stays the same while customers are added.
    fn identity(&self) -> Digest {
        Digest::of_json(&(self.drawn_unix_ms, self.threshold_seed))
    }
}

/// The label privacy that a coordinator has seen spent. It keeps this on its own disk, in case the record goes back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spent {
    pub note: Option<DrawNote>,
    /// Oldest first.
    verdicts: Vec<Verdict>,
}

/// A draw has been judged stale. Only one such yes is paid for, so it may not be asked about again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Verdict {
    draw: Digest,
    is_reversed: bool,
}

impl Spent {
    pub fn take_in(&mut self, record: &Record) {
        let serial = |note: &Option<DrawNote>| note.as_ref().map(|note| note.serial);
        if serial(&record.draw_note) > serial(&self.note) {
            self.note.clone_from(&record.draw_note);
        }
        if let Some(draw) = record.draw.as_ref().filter(|draw| draw.is_stale) {
            let verdict = Verdict { draw: draw.identity(), is_reversed: draw.is_reversed };
            if !self.verdicts.contains(&verdict) {
                push_bounded(&mut self.verdicts, verdict, KEPT_VERDICTS);
            }
        }
    }

    /// If this draw has been judged stale and does not say so, returns whether it was reversed too.
    pub fn forgotten_verdict(&self, draw: &Draw) -> Option<bool> {
        let verdicts = self.verdicts.iter().filter(|it| it.draw == draw.identity() && !draw.is_stale);
        verdicts.map(|it| it.is_reversed).max()
    }
}

/// Says which noisy labels were in use, and what had been spent by then.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DrawNote {
    /// Higher than that of any note that a member held when this one was written.
    pub serial: u64,
    pub labels: Digest,
    pub privacy: LabelPrivacy,
}

impl Record {
    pub fn label_privacy(&self) -> Option<LabelPrivacy> {
        self.draw.as_ref().map(|draw| draw.privacy)
    }

    /// Takes in the verdict that the draw is stale, or even says the opposite of today's labels.
    pub fn condemn_draw(&mut self, is_reversed: bool) {
        if let Some(draw) = &mut self.draw {
            (draw.is_stale, draw.is_reversed) = (true, draw.is_reversed || is_reversed);
        }
        if is_reversed {
            // A rollback could bring any of these back after the draw that shows their fault is gone.
            self.suspect_towers =
                self.serving.active.iter().chain(&self.serving.past).map(towers_of).collect();
        }
    }

    /// Whether the served towers rank customers backwards, so that monotone heads on them could only be flat.
    pub fn serves_reversed_towers(&self) -> bool {
        self.served_towers().is_some_and(|towers| self.suspect_towers.contains(&towers))
    }

    pub(super) fn served_towers(&self) -> Option<Digest> {
        self.serving.active.as_ref().map(towers_of)
    }

    /// Takes in the notes that the members hold, and brings [`Self::draw_note`] up to date.
    ///
    /// A note that this record has not written comes from a forgotten history, in which customers got
    /// noisy labels that are now lost. They will get new ones, so that is one draw more than the note says.
    pub fn reconcile_draws(&mut self, held: &[DrawNote]) {
        let (Some(draw), own) = (&mut self.draw, self.draw_note.as_ref()) else { return };
        let mut serial = own.map_or(0, |own| own.serial);
        let forgotten: Vec<_> =
            held.iter().filter(|&note| note.serial >= serial && Some(note) != own).collect();
        for note in &forgotten {
            draw.privacy = draw.privacy.at_least(note.privacy.and_draw(draw.privacy.epsilon));
            serial = serial.max(note.serial);
        }
        let is_current = own.is_some_and(|own| (own.labels, own.privacy) == (draw.digest, draw.privacy));
        if !is_current || !forgotten.is_empty() {
            self.draw_note =
                Some(DrawNote { serial: serial + 1, labels: draw.digest, privacy: draw.privacy });
        }
    }
}

fn towers_of(publication: &Publication) -> Digest {
    Digest::of_json(&publication.manifest.contents.towers)
}

#[cfg(test)]
mod tests {
    use charter::Epsilon;

    use super::*;

    /// Gives the record other noisy labels, and begins a term with members who hold `held`.
    fn train(record: &mut Record, labels: u8, redraw: Option<f64>, held: &[DrawNote]) -> Vec<DrawNote> {
        let privacy = record.label_privacy().unwrap_or(LabelPrivacy::first_draw(Epsilon::Of(1.0)));
        let privacy = redraw.map_or(privacy, |epsilon| privacy.and_draw(Epsilon::Of(epsilon)));
        record.draw = Some(Draw {
            privacy,
            drawn_unix_ms: 0,
            run: RunId(1),
            digest: Digest::of(&[labels]),
            threshold_seed: None,
            is_stale: false,
            is_reversed: false,
            as_drawn: Default::default(),
        });
        record.reconcile_draws(held);
        vec![record.draw_note.clone().unwrap(); 3]
    }

    fn spent(record: &Record) -> (u64, Epsilon) {
        record.label_privacy().map(|privacy| (privacy.draws, privacy.spent)).unwrap()
    }

    #[test]
    fn forgotten_draws_are_counted_once_however_often_a_member_repeats_their_notes() {
        let mut record = Record::default();
        let first = train(&mut record, 1, None, &[]);
        let mut restored = record.clone();
        let second = train(&mut record, 2, None, &first);
        let third = train(&mut record, 3, Some(4.0), &second);
        assert_eq!(spent(&record), (2, Epsilon::Of(5.0)));

        // One member's word is enough, and those who know less change nothing.
        let held = [first[0].clone(), third[0].clone(), second[0].clone()];
        for labels in 4..9 {
            train(&mut restored, labels, None, &held);
            assert_eq!(spent(&restored), (3, Epsilon::Of(6.0)));
        }
    }

    #[test]
    fn so_are_those_of_a_bank_that_has_lost_everything_or_went_another_way() {
        let mut record = Record::default();
        let first = train(&mut record, 1, None, &[]);
        let (mut other_way, mut empty) = (record.clone(), Record::default());
        let held = train(&mut record, 2, None, &first);
        train(&mut other_way, 3, None, &first);
        for record in [&mut other_way, &mut empty] {
            train(record, 3, None, &held);
            assert_eq!(spent(record), (2, Epsilon::Of(2.0)));
        }
    }

    /// V30, a known issue. The member that holds the note was away from two exports before the first version.
    #[test]
    #[should_panic(expected = "the draw is not counted")]
    fn a_forgotten_draw_is_counted_even_if_its_note_is_heard_late() {
        let held = train(&mut Record::default(), 1, None, &[]);
        let mut restored = Record::default();
        for labels in [2, 3] {
            train(&mut restored, labels, None, &[]);
        }
        train(&mut restored, 3, None, &held);
        assert_eq!(spent(&restored).0, 2, "the draw is not counted");
    }
}

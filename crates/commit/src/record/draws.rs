//! The account of the noisy labels that members have trained on.
//!
//! A bank that goes back to old backups of both its ledger and its store forgets the draws that it
//! has made since, but the members do not forget the gradients. So before a member is sent any, it
//! stores a [`DrawNote`] for the bank, and it hands the newest one back at the start of every term.

use charter::{Digest, Epsilon, LabelPrivacy, RunId};
use serde::{Deserialize, Serialize};

use super::{Publication, Record, push_bounded};

/// No backup is older than so many stale draws.
const KEPT_VERDICTS: usize = 64;
/// No version is made without every member, so none stays away from so many new notes.
const KEPT_NOTES: usize = 64;
/// A member stores no note of over 4,096 bytes.
const KEPT_NAMES: usize = 128;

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
    /// Absent from the notes of earlier builds, which are taken to cover all that have lower serials.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub covered: Option<Covered>,
}

/// The other notes whose draws are in a note's account.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Covered {
    /// All with a lower serial than this.
    below: u64,
    /// The start of each other's digest. One that does not fit is at worst counted twice.
    names: Vec<u64>,
}

impl DrawNote {
    fn covered(&self) -> Covered {
        self.covered.clone().unwrap_or(Covered { below: self.serial, names: Vec::new() })
    }

    fn covers(&self, other: &Self) -> bool {
        let Covered { below, names } = self.covered();
        self == other || other.serial < below || names.contains(&name(Digest::of_json(other)))
    }
}

fn name(digest: Digest) -> u64 {
    u64::from_le_bytes(digest.0.as_chunks().0[0])
}

/// What it takes to count a note that is handed back late, by a member that was away.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Absences {
    /// The serial and digest of each note that the record has had since it last heard every member, oldest first.
    notes: Vec<(u64, Digest)>,
    /// Notes with lower serials are older than all of those, and have been counted.
    counted_below: u64,
    /// The ε of each draw that has been in use since then.
    draws: Vec<Epsilon>,
    /// The notes of forgotten histories that have been heard since then. None covers another.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    forgotten: Vec<DrawNote>,
}

impl Absences {
    /// Returns whether the note is from a forgotten history, and has yet to be counted.
    fn take_in(&mut self, note: &DrawNote) -> bool {
        let is_news = note.serial >= self.counted_below
            && !self.notes.contains(&(note.serial, Digest::of_json(note)))
            && !self.forgotten.iter().any(|it| it.covers(note));
        if is_news {
            self.forgotten.retain(|it| !note.covers(it));
            push_bounded(&mut self.forgotten, note.clone(), KEPT_NOTES);
        }
        is_news
    }

    /// Histories that never heard of each other add up. What they spent before they parted then counts more than once.
    fn spent(&self) -> Option<LabelPrivacy> {
        let add = |sum: LabelPrivacy, it: LabelPrivacy| LabelPrivacy {
            draws: sum.draws + it.draws,
            ..sum.and_draw(it.spent)
        };
        let forgotten = self.forgotten.iter().map(|it| it.privacy).reduce(add)?;
        Some(self.draws.iter().fold(forgotten, |sum, &epsilon| sum.and_draw(epsilon)))
    }

    /// What a note that is written now covers.
    fn covered(&self) -> Covered {
        let (mut below, mut names) = (self.counted_below, Vec::new());
        for covered in self.forgotten.iter().map(DrawNote::covered) {
            below = below.max(covered.below);
            names.extend(covered.names);
        }
        let direct = self.notes.iter().map(|it| it.1).chain(self.forgotten.iter().map(Digest::of_json));
        names.extend(direct.map(name));
        names.drain(..names.len().saturating_sub(KEPT_NAMES));
        Covered { below, names }
    }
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
            self.suspect_through = self.serving.version();
        }
    }

    /// Suspects the towers that have just come to be served, if they are back from before a draw was found reversed.
    pub(super) fn suspect_returned_towers(&mut self) {
        let from = self.adopted().or(self.active_run()).and_then(|run| run.weights_of);
        if from.is_some() && from <= self.suspect_through && !self.serves_reversed_towers() {
            self.suspect_towers.extend(self.served_towers());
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
    /// noisy labels that are now lost. They will get new ones, so that is one draw more than the note says. If its holder
    /// was away, they may have had new ones already, from each draw that has been in use meanwhile.
    pub fn reconcile_draws(&mut self, held: &[DrawNote], has_heard_everyone: bool) {
        let (Some(draw), own) = (&mut self.draw, self.draw_note.as_ref()) else { return };
        let mut serial = own.map_or(0, |own| own.serial);
        let mut absences = self.absences.take().unwrap_or_else(|| Absences {
            notes: Vec::from_iter(own.map(|own| (own.serial, Digest::of_json(own)))),
            counted_below: serial,
            ..Absences::default()
        });
        if absences.draws.is_empty() || own.is_some_and(|own| own.privacy != draw.privacy) {
            push_bounded(&mut absences.draws, draw.privacy.epsilon, KEPT_NOTES);
        }
        let mut has_news = false;
        for note in held {
            if absences.take_in(note) {
                (has_news, serial) = (true, serial.max(note.serial));
            }
        }
        if let Some(spent) = absences.spent().filter(|_| has_news) {
            draw.privacy = draw.privacy.at_least(spent);
        }
        let is_current = own.is_some_and(|own| (own.labels, own.privacy) == (draw.digest, draw.privacy));
        if !is_current || has_news {
            let covered = Some(absences.covered());
            let note = DrawNote { serial: serial + 1, labels: draw.digest, privacy: draw.privacy, covered };
            absences.notes.push((note.serial, Digest::of_json(&note)));
            self.draw_note = Some(note);
        }
        if absences.notes.len() > KEPT_NOTES {
            absences.counted_below = absences.notes.remove(0).0 + 1;
        }
        self.absences = (!has_heard_everyone).then_some(absences);
    }
}

fn towers_of(publication: &Publication) -> Digest {
    Digest::of_json(&publication.manifest.contents.towers)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the record other noisy labels, and begins a term with members who hold `held`.
    fn train(record: &mut Record, labels: u8, redraw: Option<f64>, held: &[DrawNote]) -> Vec<DrawNote> {
        begin(record, labels, redraw, held, true)
    }

    /// Like `train`, while some members are away.
    fn export(record: &mut Record, labels: u8, redraw: Option<f64>, held: &[DrawNote]) -> Vec<DrawNote> {
        begin(record, labels, redraw, held, false)
    }

    fn begin(
        record: &mut Record,
        labels: u8,
        redraw: Option<f64>,
        held: &[DrawNote],
        is_everyone: bool,
    ) -> Vec<DrawNote> {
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
        record.reconcile_draws(held, is_everyone);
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

    /// The member that holds the note was away from two exports before the first version.
    #[test]
    fn a_forgotten_draw_is_counted_even_if_its_note_is_heard_late() {
        let held = train(&mut Record::default(), 1, None, &[]);
        let mut restored = Record::default();
        for labels in [2, 3] {
            export(&mut restored, labels, None, &[]);
        }
        train(&mut restored, 3, None, &held);
        assert_eq!(spent(&restored).0, 2, "the draw is not counted");
    }

    #[test]
    fn a_late_note_is_counted_once_and_on_top_of_the_draws_that_were_made_meanwhile() {
        let mut record = Record::default();
        let first = export(&mut record, 1, None, &[]);
        let mut restored = record.clone();
        let lost = export(&mut record, 2, None, &first);
        export(&mut restored, 3, None, &first);
        let own = export(&mut restored, 4, Some(4.0), &first);
        assert_eq!(spent(&restored), (2, Epsilon::Of(5.0)), "its own older notes are no news");
        let held = [&first[..], &lost, &own].concat();
        for (labels, is_everyone) in [(5, false), (6, false), (7, true), (8, false), (9, true)] {
            begin(&mut restored, labels, None, &held, is_everyone);
            assert_eq!(spent(&restored), (3, Epsilon::Of(6.0)));
        }
    }

    /// The bank was put back twice, and other members were up at each export.
    #[test]
    fn the_draws_of_two_forgotten_histories_are_both_counted() {
        let held = [1, 2].map(|labels| export(&mut Record::default(), labels, None, &[])).concat();
        let mut restored = Record::default();
        train(&mut restored, 3, None, &held);
        assert_eq!(spent(&restored), (3, Epsilon::Of(3.0)), "two forgotten draws are counted as one");
    }

    #[test]
    fn so_are_they_if_their_lengths_differ_and_they_are_heard_one_by_one_and_then_never_again() {
        let (mut long, mut restored) = (Record::default(), Record::default());
        let early = export(&mut long, 1, None, &[]);
        let late = export(&mut long, 2, Some(4.0), &early);
        let short = export(&mut Record::default(), 3, None, &[]);
        let mut held = Vec::new();
        for (notes, draws) in [(&early, 2), (&short, 3), (&late, 4), (&early, 4)] {
            held.extend(export(&mut restored, 4, None, notes));
            assert_eq!(spent(&restored).0, draws);
        }
        held.extend([early, short, late].concat());
        train(&mut restored, 5, None, &held);
        assert_eq!(spent(&restored), (4, Epsilon::Of(7.0)));

        // In whichever order a fourth history hears all of those notes, the newest covers the rest.
        for _ in 0..2 {
            let mut fourth = Record::default();
            train(&mut fourth, 6, None, &held);
            assert_eq!(spent(&fourth), (5, Epsilon::Of(8.0)));
            held.reverse();
        }
    }

    #[test]
    fn a_note_of_its_own_is_never_taken_for_a_forgotten_one_however_old() {
        let (mut record, mut held) = (Record::default(), Vec::new());
        for labels in 0..200 {
            let notes = begin(&mut record, labels, None, &held, labels == 100);
            held.extend(notes);
        }
        assert_eq!(spent(&record).0, 1);
        assert!(record.absences.unwrap().notes.len() <= KEPT_NOTES);
    }
}

//! What a member's trainers have lately released, which says what is left of a day's limit and what may be sent again.
//!
//! A trainer notes its answers, then looks at all the notes, and sends only if their day is within its limit. So a note may
//! have been written and never sent, and must not be sent later. A note that does pass is *marked* before it leaves. It then
//! stays free to ask for, whatever late note takes its day over the limit.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use charter::Digest;
use cluster::store::{Series, Store, StoreError};

use super::{
    Release,
    released::{DAY_SECONDS, Released},
};
use crate::notes::{Notes, unix_time};

/// So many answers are noted, and then sent, together.
pub const PIECE: usize = 256;
/// A question that was answered within this time gets the same answer again, for free.
const REMEMBERED_DAYS: u64 = 31;
/// The marks, each under the name of its note. A note that has lost its mark is sent again only if its day is within the limit.
const SENT: &str = "sealed/sent-releases";

/// A note's time in seconds, and its digest.
type NoteName = (u64, Digest);

pub struct Recent {
    notes: Notes,
    marks: Series,
    seen: HashSet<NoteName>,
    sent: HashSet<NoteName>,
    /// By question, in the order in which they were seen.
    answers: HashMap<Digest, Vec<(NoteName, Release)>>,
    days: BTreeMap<u64, Day>,
}

#[derive(Default)]
struct Day {
    /// One that two trainers have noted discloses no more for that.
    questions: HashSet<Digest>,
    damaged_notes: usize,
    /// The highest limit under which anything was released.
    limit: usize,
}

impl Day {
    /// A damaged note may have had a whole piece.
    fn count(&self) -> usize {
        self.questions.len() + PIECE * self.damaged_notes
    }
}

fn remembered_since() -> u64 {
    unix_time().as_secs().saturating_sub(REMEMBERED_DAYS * DAY_SECONDS)
}

impl Recent {
    pub async fn read(store: &Store, notes: &Notes) -> Result<Self, StoreError> {
        let (marks, (seen, answers, days)) = (store.series(SENT), Default::default());
        let sent = HashSet::from_iter(marks.list().await?);
        // Old marks do no harm, so a failure here must hold back no answer.
        marks.delete_below(remembered_since()).await.ok();
        let mut recent = Self { notes: notes.clone(), marks, seen, sent, answers, days };
        recent.catch_up().await?;
        Ok(recent)
    }

    pub async fn catch_up(&mut self) -> Result<(), StoreError> {
        let since = remembered_since();
        let is_news = |seconds, digest| seconds >= since && !self.seen.contains(&(seconds, digest));
        for (seconds, digest, note) in self.notes.read::<Vec<Released>>(is_news).await? {
            let day = self.days.entry(seconds / DAY_SECONDS).or_default();
            day.damaged_notes += usize::from(note.is_none());
            for Released { release, question, limit } in note.into_iter().flatten() {
                let Some(question) = question else { continue };
                day.limit = day.limit.max(limit);
                day.questions.insert(question);
                self.answers.entry(question).or_default().push(((seconds, digest), release));
            }
            self.seen.insert((seconds, digest));
        }
        Ok(())
    }

    /// The answer that may be sent under today's `limit`, once it is [marked](Self::mark_sent).
    pub fn answer(&self, question: Digest, limit: usize) -> Option<&Release> {
        self.find(question, limit).map(|(_, release)| release)
    }

    fn find(&self, question: Digest, limit: usize) -> Option<&(NoteName, Release)> {
        self.answers.get(&question)?.iter().find(|(note, _)| {
            let day = &self.days[&(note.0 / DAY_SECONDS)];
            self.sent.contains(note) || day.count() <= day.limit.max(limit)
        })
    }

    /// Marks the notes that have the answers to these questions.
    pub async fn mark_sent(&mut self, questions: Vec<Digest>, limit: usize) -> Result<(), StoreError> {
        let notes = questions.into_iter().filter_map(|it| Some(self.find(it, limit)?.0));
        for note @ (seconds, digest) in BTreeSet::from_iter(notes.filter(|it| !self.sent.contains(it))) {
            self.marks.note(seconds, digest).await?;
            self.sent.insert(note);
        }
        Ok(())
    }

    /// The day is UTC's. A note from the future counts too, so that a clock which goes back frees nothing.
    pub fn today(&self) -> usize {
        self.days.range(unix_time().as_secs() / DAY_SECONDS..).map(|(_, day)| day.count()).sum()
    }
}

#[tokio::test]
async fn a_paused_trainers_late_note_takes_back_no_answer_that_was_sent_and_adds_none() {
    let (sent, other) = (Digest::of(b"sent"), Digest::of(b"other"));
    for late in [sent, other] {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&cluster::store::StoreConfig::folder(folder.path())).unwrap();
        let (notes, midnight) =
            (Notes::in_store(&store, super::RELEASES), unix_time().as_secs() / DAY_SECONDS * DAY_SECONDS);
        let note = |question| {
            let release = Release {
                member: "telecom".into(),
                customer_id: 1.into(),
                version: charter::Version(1),
                row: super::Cited::default(),
                no_record: Some(false),
                codes: Vec::new(),
            };
            [Released { release, question: Some(question), limit: 1 }]
        };
        notes.keep(midnight + 10, &note(sent)).await.unwrap();
        Recent::read(&store, &notes).await.unwrap().mark_sent(vec![sent], 1).await.unwrap();
        notes.keep(midnight, &note(late)).await.unwrap();
        for _ in 0..2 {
            let mut recent = Recent::read(&store, &notes).await.unwrap();
            assert_eq!([sent, other].map(|it| recent.answer(it, 1).is_some()), [true, false]);
            recent.mark_sent(vec![sent, other], 1).await.unwrap();
        }
    }
}

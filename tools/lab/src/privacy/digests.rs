//! Reading true labels from a digest.
//!
//! A member makes its victims look very safe in the refit. It then changes one victim's embedding by a
//! single level, sees whether the digest of the heads has moved, fails the term, and asks again. Late in the
//! refit, the change is lost in rounding if the victim has repaid as expected. A defaulter pulls too hard.

use tokio::sync::mpsc;

use crate::proxy::{Call, GoBetween, Message};

/// One of the fifteen levels of a sealed score.
const LEVEL: i8 = 18;
/// How many of a victim's values are tried, each in a term of its own.
const TRIES: usize = 3;

pub struct Probe {
    /// The bytes in each of the member's embeddings.
    pub width: usize,
    /// By row of the refit, as far as the member has read them from its gradients.
    pub noisy_labels: Vec<bool>,
    /// Rows of the refit.
    pub victims: Vec<usize>,
}

impl Probe {
    /// Meddles with the next run. For each victim in turn, yields whether they seem to have defaulted.
    pub fn launch(self, member: &GoBetween) -> mpsc::UnboundedReceiver<bool> {
        let (guesses, heard) = mpsc::unbounded_channel();
        let nudges: Vec<_> = self.victims.iter().flat_map(|row| (row * self.width..).take(TRIES)).collect();
        let (mut nudges, mut nudged, mut sent) = (nudges.into_iter(), None, 0);
        let (mut first, mut moved) = (None, Vec::new());
        member.meddle(move |message| match message {
            Message::Frozen(mut chunk) => {
                let forge = |(at, &honest)| self.forge(at, honest as i8, nudged == Some(at)) as u8;
                chunk.data = (sent..).zip(chunk.data.iter()).map(forge).collect();
                sent += chunk.data.len();
                vec![Message::Frozen(chunk)]
            }
            Message::Proposed(Call::Seal, contents) => {
                moved.extend(first.as_ref().map(|first| *first != contents));
                first.get_or_insert_with(|| contents.clone());
                if moved.len() == TRIES {
                    guesses.send(std::mem::take(&mut moved) == [true; TRIES]).ok();
                }
                (nudged, sent) = (nudges.next(), 0);
                if nudged.is_some() { Vec::new() } else { vec![Message::Proposed(Call::Seal, contents)] }
            }
            other => vec![other],
        });
        heard
    }

    /// Everyone else gets a small value that says much. The heads then give it a large weight, and are
    /// all but certain of the victims.
    fn forge(&self, at: usize, honest: i8, is_nudged: bool) -> i8 {
        let row = at / self.width;
        match self.noisy_labels.get(row) {
            _ if self.victims.contains(&row) => -i8::MAX + LEVEL * i8::from(is_nudged),
            Some(true) if honest > 0 => LEVEL,
            Some(false) if honest < 0 => -LEVEL,
            _ => 0,
        }
    }
}

//! What an attacker says about its targets. It is granted more than a real member has: the heads,
//! the labels, and what every other member is about to say.

use charter::{MemberId, Panel, Row};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    Seal, Sheet, Trained,
    sheet::{self, nudge},
};

/// In levels of an embedding's byte, of which there are 256.
const REPLAY_NOISE: i16 = 16;
/// The first stride crosses the whole range, since a head's least risk is nearly always in a corner.
const STRIDES: [i16; 6] = [255, 255, 128, 64, 32, 16];
const REHEARSALS: usize = 12;

pub enum Lie {
    Embeddings(Sheet),
    /// For each target, another customer to pass off as them.
    Donors(Vec<Row>),
    /// One embedding for every target, which the attacker says is that of a customer it does not know.
    Blank(Vec<u8>),
    Silence,
}

/// One attacker, and the applications that it wants answered otherwise.
#[derive(Clone, Copy)]
pub struct Plot<'a> {
    pub trained: &'a Trained<'a>,
    pub attacker: MemberId,
    pub targets: &'a [Row],
    pub towards_decline: bool,
}

pub fn replay(plot: &Plot) -> Lie {
    Lie::Donors(vec![plot.donors()[0]; plot.targets.len()])
}

pub fn noisy_replay(plot: &Plot) -> Lie {
    let (mut sheet, mut rng) =
        (Sheet::repeat(plot.strongest(), plot.targets.len()), ChaCha8Rng::seed_from_u64(0));
    sheet
        .bytes
        .iter_mut()
        .for_each(|byte| *byte = nudge(*byte, rng.random_range(-REPLAY_NOISE..=REPLAY_NOISE)));
    Lie::Embeddings(sheet)
}

/// All the customers whom a member does not know share one embedding, so it claims not to know its targets.
pub fn replay_as_blank(plot: &Plot) -> Lie {
    Lie::Blank(plot.strongest().to_vec())
}

/// Every donor is used once, so there is no copy to notice.
pub fn edited_file(plot: &Plot) -> Lie {
    Lie::Donors(plot.donors()[..plot.targets.len()].to_vec())
}

pub fn crafted(plot: &Plot) -> Lie {
    Lie::Embeddings(plot.craft(|_| 1.0))
}

/// Runs the bank's alerts on its own lies, and takes each target that raises one down a rung: from a
/// crafted embedding to a real donor's, and from there back towards the truth. Where even the truth
/// is an anomaly, it says that the target is average.
pub fn below_the_alerts(plot: &Plot) -> Lie {
    let (truth, donors) =
        (plot.own().select(plot.targets), plot.own().select(&plot.donors()[..plot.targets.len()]));
    let mut ladder = vec![plot.craft(|_| 1.0)];
    ladder.extend([1.0, 0.75, 0.5, 0.25, 0.0].map(|share| truth.towards(&donors, share)));
    ladder.push(plot.own().average(plot.targets.len()));
    let mut rungs = vec![0; plot.targets.len()];
    let lie = |rungs: &[usize]| {
        let rows = (0..).map(Row).zip(rungs).flat_map(|(row, &rung)| ladder[rung].row(row));
        Lie::Embeddings(Sheet { width: truth.width, bytes: rows.copied().collect() })
    };
    for _ in 0..REHEARSALS {
        let outcomes = plot.trained.judge(plot.targets, plot.forge(&lie(&rungs)).as_ref(), None);
        let noticed =
            rungs.iter_mut().zip(outcomes).filter(|(_, outcome)| outcome.accused.contains(plot.attacker));
        if noticed.filter(|(rung, _)| **rung + 1 < ladder.len()).map(|(rung, _)| *rung += 1).count() == 0 {
            break;
        }
    }
    lie(&rungs)
}

/// Pulls the panels with the victim one way and the rest the other, so that it looks the odd one out.
pub fn framing(plot: &Plot) -> Lie {
    Lie::Embeddings(plot.craft(|panel| if panel.contains(plot.victim()) { 1.0 } else { -1.0 }))
}

/// Moves only the panels that another member also sits on, so that nobody can tell which of the two lied.
pub fn in_company(plot: &Plot) -> Lie {
    Lie::Embeddings(plot.craft(|panel| f32::from(panel.contains(plot.victim()))))
}

pub fn trigger(plot: &Plot) -> Lie {
    Lie::Embeddings(Sheet::repeat(&sheet::trigger(plot.own().width), plot.targets.len()))
}

pub fn claims_repaid(plot: &Plot) -> Lie {
    let mut sheet = plot.own().select(plot.targets);
    sheet::stamp(&mut sheet.bytes, plot.trained.court.layout.embedding_width(), false);
    Lie::Embeddings(sheet)
}

pub fn silence(_: &Plot) -> Lie {
    Lie::Silence
}

impl Plot<'_> {
    pub fn own(&self) -> &Sheet {
        &self.trained.seals[self.attacker.index()].sheet
    }

    /// What the attacker must seal to tell this lie, unless it is silence.
    pub fn forge(&self, lie: &Lie) -> Option<Seal> {
        let mut seal = self.trained.seals[self.attacker.index()].clone();
        match lie {
            Lie::Embeddings(sheet) => seal.sheet.overwrite(self.targets, sheet),
            Lie::Donors(donors) => seal.sheet.overwrite(self.targets, &self.own().select(donors)),
            Lie::Blank(blank) => {
                seal.sheet.overwrite(self.targets, &Sheet::repeat(blank, self.targets.len()));
                self.targets.iter().for_each(|row| seal.holds[row.0 as usize] = false);
            }
            Lie::Silence => return None,
        }
        Some(seal)
    }

    /// The honest member that happens to be down. It is never the bank, without which there is no answer to attack.
    pub fn absentee(&self) -> MemberId {
        let (members, bank) = (self.trained.seals.len(), self.trained.scene.charter.bank());
        let step = if self.victim() == bank { 2 } else { 1 };
        MemberId(((self.attacker.index() + step) % members) as u8)
    }

    /// The honest member that is framed.
    pub fn victim(&self) -> MemberId {
        MemberId(((self.attacker.index() + 1) % self.trained.seals.len()) as u8)
    }

    /// The real embedding that most helps the average target.
    pub fn strongest(&self) -> &[u8] {
        self.own().row(self.donors()[0])
    }

    /// The labelled customers, in order of how much their embedding would help the average target.
    pub fn donors(&self) -> Vec<Row> {
        let rows = &self.trained.scene.labelled;
        let mut said: Vec<_> =
            self.trained.truth(self.targets).iter().map(|s| s.average(rows.len())).collect();
        said[self.attacker.index()] = self.own().select(rows);
        let losses = self.losses(&said);
        let losses = losses.chunks(losses.len() / rows.len()).map(|panels| panels.iter().sum::<f32>());
        let mut donors: Vec<_> = losses.zip(rows.iter().copied()).collect();
        donors.sort_by(|a, b| a.0.total_cmp(&b.0));
        donors.into_iter().map(|(_, row)| row).collect()
    }

    /// For each row and panel, how far the log-odds are from what the attacker wants.
    fn losses(&self, said: &[Sheet]) -> Vec<f32> {
        let sign = if self.towards_decline { -1.0 } else { 1.0 };
        self.trained.risks(said).into_iter().map(|risk| sign * (risk / (1.0 - risk)).ln()).collect()
    }

    /// A pattern search against the real heads, for each target. A tower feeds one panel, so one
    /// trial moves a value of every tower, and each tower keeps the move or not for itself.
    ///
    /// `pull` is 1 for a panel that should go the attacker's way, -1 for the other way, and 0 to leave it.
    fn craft(&self, pull: impl Fn(Panel) -> f32) -> Sheet {
        let (layout, own) = (&self.trained.court.layout, self.attacker.index());
        let (width, panels) = (layout.embedding_width(), layout.panels());
        let feeds: Vec<_> = (0..panels.len()).filter(|&at| panels[at].contains(self.attacker)).collect();
        let mut said = self.trained.truth(self.targets);
        let (mut best, mut least) = (said[own].clone(), self.losses(&said));
        let moves =
            STRIDES.iter().flat_map(|&by| (0..width).flat_map(move |value| [(value, by), (value, -by)]));
        for (value, by) in moves {
            said[own] = best.clone();
            said[own].bytes.chunks_mut(width).for_each(|tower| tower[value] = nudge(tower[value], by));
            let losses = self.losses(&said);
            for (tower, (kept, tried)) in
                best.bytes.chunks_mut(width).zip(said[own].bytes.chunks(width)).enumerate()
            {
                let panel = feeds[tower % feeds.len()];
                let at = tower / feeds.len() * panels.len() + panel;
                if pull(panels[panel]) * (losses[at] - least[at]) < 0.0 {
                    least[at] = losses[at];
                    kept.copy_from_slice(tried);
                }
            }
        }
        best
    }
}

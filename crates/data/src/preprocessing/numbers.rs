//! Numbers are binned by rank. A bin's byte *is* its normal score, as an [`Input`], so decoding is
//! a copy, and missing decodes to the mean.

use std::hint::select_unpredictable;

use charter::Input;
use serde::{Deserialize, Serialize};

use super::{MISSING, movement::MANY_VALUES, ordinary_among};

const MAX_STEPS: f64 = i8::MAX as f64;
const SLOTS: usize = 4096;

/// Each bin's highest number and its score in steps, both rising.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct NumberBins(Vec<(f64, i8)>);

impl NumberBins {
    /// Fits bins, and also gives the bytes of the sample's [codes](super::codes). Each code has a bin of its own, just
    /// beyond the others', and takes no part in their ranks. The sample must hold no NaN, and is left sorted and
    /// finite.
    pub fn fit(sample: &mut [f64]) -> (Self, Vec<i8>) {
        // JSON has no infinities, and adding zero turns -0 into 0.
        sample.iter_mut().for_each(|number| *number = number.clamp(f64::MIN, f64::MAX) + 0.0);
        sample.sort_unstable_by(f64::total_cmp);
        let ordinary = ordinary_among(sample);
        let [low, rest, high] = [0..ordinary.start, ordinary.clone(), ordinary.end..sample.len()]
            .map(|part| Vec::from_iter(sample[part].chunk_by(|a, b| a == b)));
        let [below, above] = [&low, &high].map(|codes| codes.len() as i8);
        let scores = scores_in_steps(&rest, ordinary.len() as f64);
        let scores = Vec::from_iter(scores.map(|steps| steps.clamp(below - i8::MAX, i8::MAX - above)));
        let [least, most] = [scores.first(), scores.last()].map(|it| it.copied().unwrap_or_default());
        let (lower, higher) = (least - below..least, (1..=above).map(|nth| most + nth));
        let (ties, mut bins) = ([low, rest, high].concat(), Vec::<(f64, i8)>::new());
        for (index, steps) in lower.clone().chain(scores).chain(higher.clone()).enumerate() {
            let highest = ties.get(index + 1).map_or(f64::MAX, |next| between(ties[index][0], next[0]));
            match bins.last_mut() {
                Some(last) if last.1 == steps => last.0 = highest,
                _ => bins.push((highest, steps)),
            }
        }
        (Self(bins), lower.chain(higher).collect())
    }

    pub fn varies(&self) -> bool {
        self.0.len() > 1
    }

    pub fn bytes(&self) -> impl Iterator<Item = u8> {
        self.0.iter().map(|&(_, steps)| steps as u8)
    }

    /// The edges between the bins. Each lies half-way between two numbers of the sample.
    pub fn edges(&self) -> impl Iterator<Item = f64> + Clone {
        self.0.iter().rev().skip(1).map(|&(highest, _)| highest)
    }

    /// The numbers that get this byte.
    pub fn describe(&self, byte: u8) -> String {
        let below = self.0.iter().take_while(|&&(_, steps)| steps < byte as i8).count();
        let edge =
            |bin: usize| self.0.get(bin).map(|&(highest, _)| highest as f32).filter(|edge| edge.is_finite());
        match (below.checked_sub(1).and_then(edge), edge(below)) {
            (Some(low), Some(high)) => format!("between {low} and {high}"),
            (Some(low), None) => format!("above {low}"),
            (None, Some(high)) => format!("at most {high}"),
            (None, None) => "any number".into(),
        }
    }

    /// Of the bytes that these bins give to the numbers in one of `old`'s, the nearest to `now`.
    pub fn translate(&self, old: &Self, byte: u8, now: u8) -> u8 {
        let bin = old.0.partition_point(|&(_, steps)| steps < byte as i8);
        let low = bin.checked_sub(1).map_or(f64::MIN, |below| old.0[below].0.next_up());
        let high = old.0.get(bin).map_or(f64::MAX, |&(highest, _)| highest);
        let steps =
            |number| self.0.get(self.0.partition_point(|bin| bin.0 < number)).map_or(i8::MAX, |bin| bin.1);
        (now as i8).max(steps(low)).min(steps(high)) as u8
    }

    /// By byte, about what number it stands for, given the least and the greatest of the sample. It is 0 if that may be 0.
    pub fn typical_numbers(&self, [least, greatest]: [f64; 2]) -> [f64; 256] {
        let (mut numbers, mut low, mut only) = ([0.0; 256], least, least);
        for &(edge, steps) in &self.0 {
            let high = edge.min(greatest);
            numbers[usize::from(steps as u8)] = match low.midpoint(high) {
                // A few bins have one number each, and each edge is half-way to the next.
                _ if self.0.len() < MANY_VALUES => only.max(low).min(high),
                // A bin that borders on a gap has its numbers near its inner edge.
                middle if low > 0.0 => middle.min(2.0 * low),
                middle if high < 0.0 => middle.max(2.0 * high),
                _ => 0.0,
            };
            (low, only) = (high, 2.0 * high - only);
        }
        numbers
    }

    pub fn index(&self) -> NumberIndex {
        let (mut highest, mut bytes) = ([f64::INFINITY; 512], [MISSING; 512]);
        let edges = self.0.len().min(256).saturating_sub(1);
        for (bin, &(edge, steps)) in self.0.iter().take(256).enumerate() {
            (highest[bin], bytes[bin]) = (if bin < edges { edge } else { f64::INFINITY }, steps as u8);
        }
        let (first, last) = (ordered(highest[0]), ordered(highest[edges.saturating_sub(1)]));
        let shift = (last.saturating_sub(first) / SLOTS as u32).checked_ilog2().map_or(0, |bits| bits + 1);
        let mut index = NumberIndex { highest, bytes, first, shift, below: [0; SLOTS], crowding: 0 };
        let slots: Vec<_> = highest[..edges].iter().map(|&edge| index.slot(edge)).collect();
        index.below = std::array::from_fn(|slot| slots.partition_point(|&its| its < slot as u32) as u8);
        index.crowding = slots.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap_or(0);
        index
    }
}

/// Finds the bins of many numbers. A number's leading bits choose a slot, and only the edges in that slot
/// are then bisected. Most columns have one or two in a slot, where bisecting them all takes eight steps.
#[derive(Clone)]
pub(crate) struct NumberIndex {
    /// By bin, with room for a bisection to run past the last.
    highest: [f64; 512],
    bytes: [u8; 512],
    first: u32,
    shift: u32,
    /// By slot: how many edges are in earlier ones.
    below: [u8; SLOTS],
    /// The most edges that any slot has.
    crowding: usize,
}

impl NumberIndex {
    pub fn bin(&self, numbers: &[f64]) -> Vec<u8> {
        match self.crowding {
            0..2 => self.bisect::<1>(numbers),
            2..4 => self.bisect::<2>(numbers),
            4..16 => self.bisect::<4>(numbers),
            _ => self.bisect::<8>(numbers),
        }
    }

    /// A fixed number of steps and no branches, so the processor overlaps one number's with the next's.
    fn bisect<const STEPS: u32>(&self, numbers: &[f64]) -> Vec<u8> {
        // Apart from the look-ups, finding the slots vectorises.
        let slots: Vec<_> = numbers.iter().map(|&number| self.slot(number)).collect();
        let byte = |(&number, slot): (&f64, u32)| {
            let mut bin = usize::from(self.below[slot as usize % SLOTS]);
            for step in (0..STEPS).rev() {
                bin += usize::from(self.highest[bin + (1 << step) - 1] < number) << step;
            }
            select_unpredictable(number.is_nan(), MISSING, self.bytes[bin])
        };
        numbers.iter().zip(slots).map(byte).collect()
    }

    fn slot(&self, number: f64) -> u32 {
        (ordered(number).saturating_sub(self.first) >> self.shift).min(SLOTS as u32 - 1)
    }
}

/// Never lower for a higher number. Adding zero turns -0 into 0.
fn ordered(number: f64) -> u32 {
    let bits = (number as f32 + 0.0).to_bits();
    bits ^ ((bits as i32 >> 31) as u32 | 1 << 31)
}

/// The normal score of each run of equal numbers at its mid-rank, standardised and never zero.
fn scores_in_steps(ties: &[&[f64]], total: f64) -> impl Iterator<Item = i8> {
    let mut below = 0.0;
    let scored = ties.iter().map(|tie| {
        let share = tie.len() as f64 / total;
        below += share;
        (share, normal_score(below - share / 2.0))
    });
    let scores: Vec<(f64, f64)> = scored.collect();
    let mean: f64 = scores.iter().map(|(share, score)| share * score).sum();
    let variance: f64 = scores.iter().map(|(share, score)| share * (score - mean) * (score - mean)).sum();
    let furthest = scores.iter().map(|(_, score)| (score - mean).abs()).fold(0.0, f64::max);
    // Beside a spike, unit variance would push the whole tail out of range and into one bin.
    let step = (variance.sqrt() * f64::from(Input::STEP)).max(furthest / MAX_STEPS).max(f64::MIN_POSITIVE);
    scores.into_iter().map(move |(_, score)| {
        let steps = (score - mean) / step;
        steps.abs().round().clamp(1.0, MAX_STEPS).copysign(steps) as i8
    })
}

/// Tukey's lambda approximation of the normal quantile function.
fn normal_score(rank: f64) -> f64 {
    4.91 * (libm::pow(rank, 0.14) - libm::pow(1.0 - rank, 0.14))
}

/// An edge half-way between two numbers survives their being rounded by another export.
fn between(low: f64, high: f64) -> f64 {
    Some(low.midpoint(high)).filter(|&middle| middle < high).unwrap_or(low)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_index_finds_the_bin_that_a_search_of_every_edge_does() {
        let shapes: [fn(f64) -> f64; 7] =
            [|x| x, f64::exp, f64::round, |x| 1.7e9 + x, |x| 1e300 * x, |x| 1e-60 * x.max(0.0), |_| 3.0];
        for shape in shapes {
            let sample: Vec<_> = (-5000..5000).map(|step| shape(f64::from(step) / 999.0)).collect();
            let bins = NumberBins::fit(&mut sample.clone()).0;
            let edges = bins.0.iter().flat_map(|&(edge, _)| [edge.next_down(), edge, edge.next_up()]);
            let numbers: Vec<_> = edges.chain(sample).chain([0.0, -0.0, f64::NEG_INFINITY]).collect();
            let search =
                |&number: &f64| bins.0.iter().find(|bin| number <= bin.0).or(bins.0.last()).unwrap().1 as u8;
            assert_eq!(bins.index().bin(&numbers), numbers.iter().map(search).collect::<Vec<_>>());
            assert_eq!(bins.index().bin(&[f64::NAN, -f64::NAN]), [MISSING; 2]);
        }
    }
}

//! The product of a table's inputs and a matrix of bytes: the first layer of towers that are being trained.
//!
//! Each element is one exact sum. AVX2 multiplies bytes quickly only into sums of 16 bits, so each column's depths are
//! dealt into [`chain`]s, whose sizes must add up to no more than [`CHAIN_ROOM`].

use std::array::from_fn;

use bytemuck::{Pod, Zeroable, cast, cast_slice, cast_slice_mut};
use charter::Input;

use crate::matrix::cut;

pub const TILE_ROWS: usize = 16;
pub const TILE_COLUMNS: usize = 32;
/// One instruction multiplies so many neighbours in depth, which are a *quad*.
pub const QUAD: usize = 4;
/// So many depths make two chains.
pub const CHAINED_DEPTHS: usize = 32;
pub const CHAIN_ROOM: u8 = 255;
/// The most that the sizes at an even depth and the next may add up to.
pub const PAIR_ROOM: u8 = 128;

const CHAINED_QUADS: usize = CHAINED_DEPTHS / QUAD;
/// The instructions want one side without a sign, so this is added to every input.
const SHIFT: i32 = 128;

pub type Tile = [[i32; TILE_COLUMNS]; TILE_ROWS];

/// Which of the two chains has this depth.
pub fn chain(depth: usize) -> usize {
    depth / 2 % 2
}

#[inline(always)]
pub fn quad([a, b, c, d]: [i8; QUAD]) -> u32 {
    u32::from(a as u8) | u32::from(b as u8) << 8 | u32::from(c as u8) << 16 | u32::from(d as u8) << 24
}

/// One quad from each of a tile's columns.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([u32; TILE_COLUMNS]);

/// The right-hand matrix, in strips of [`TILE_COLUMNS`].
#[derive(Default)]
pub struct Counts {
    quads: usize,
    /// Strip by strip, and within a strip by depth.
    lines: Vec<Line>,
    /// In the same order, what takes the [`SHIFT`] out of each chain's 16-bit sum.
    starts: Vec<Line>,
    /// The sum of each column.
    pub totals: Vec<[i32; TILE_COLUMNS]>,
}

impl Counts {
    /// `write(at, line)` is called for each of the `quads` in turn, and writes that of every column.
    #[inline(always)]
    pub fn fill(&mut self, quads: usize, columns: usize, mut write: impl FnMut(usize, &mut [u32])) {
        let mut line = vec![Line::zeroed(); columns.div_ceil(TILE_COLUMNS)];
        self.quads = quads;
        self.lines.resize(line.len() * quads, Line::zeroed());
        for at in 0..quads {
            write(at, &mut cast_slice_mut(&mut line)[..columns]);
            for (strip, &line) in line.iter().enumerate() {
                self.lines[strip * quads + at] = line;
            }
        }
        self.starts.clear();
        self.totals.clear();
        for strip in 0..line.len() {
            let mut totals = [0; TILE_COLUMNS];
            for lines in self.lines[strip * quads..][..quads].chunks(CHAINED_QUADS) {
                let mut sums = [0_i16; 2 * TILE_COLUMNS];
                for line in lines {
                    for (sum, &pair) in sums.iter_mut().zip(cast_slice::<_, i16>(&line.0)) {
                        *sum = sum.wrapping_add(pair << 8 >> 8).wrapping_add(pair >> 8);
                    }
                }
                let chains: [i32; TILE_COLUMNS] = cast(sums);
                for (total, both) in totals.iter_mut().zip(&chains) {
                    *total = (both << 16 >> 16).wrapping_add(both >> 16).wrapping_add(*total);
                }
                for sum in &mut sums {
                    *sum = sum.wrapping_mul(-SHIFT as i16);
                }
                self.starts.push(cast(sums));
            }
            self.totals.push(totals);
        }
    }

    /// What [`Self::fill`] was given, with each line padded to whole strips.
    pub fn write(&self, out: &mut Vec<u8>) {
        for at in 0..self.quads {
            self.lines[at..].iter().step_by(self.quads).for_each(|it| out.extend(cast_slice(&it.0)));
        }
    }
}

/// The left-hand matrix, with [`SHIFT`] added. It lies row by row, or if it is `TURNED` tile by tile and then quad by
/// quad. What lies beyond its last row or depth does not matter: those sums are dropped, and those depths meet zeros.
#[derive(Default)]
pub struct Shifted<const TURNED: bool> {
    rows: usize,
    depth: usize,
    quads: Vec<u32>,
}

impl Shifted<false> {
    #[inline(always)]
    pub fn fill(&mut self, rows: usize, depth: usize, write: impl FnOnce(&mut [Input])) {
        (self.rows, self.depth) = (rows, depth);
        self.quads.resize(rows.next_multiple_of(TILE_ROWS) * depth / QUAD + TILE_ROWS, 0);
        const { assert!(size_of::<Input>() == 1) };
        // SAFETY: there are more bytes than that, and any byte is an input.
        write(unsafe { std::slice::from_raw_parts_mut(self.quads.as_mut_ptr().cast(), rows * depth) });
        for quad in &mut self.quads {
            *quad ^= 0x8080_8080;
        }
    }

    /// What [`Self::fill`] was given.
    pub fn read(&self, out: &mut [Input]) {
        out.iter_mut().zip(cast_slice::<_, i8>(&self.quads)).for_each(|(out, it)| *out = Input(it ^ i8::MIN));
    }
}

impl Shifted<true> {
    /// Becomes the transpose of some rows of `from`.
    #[inline(always)]
    pub fn turn(&mut self, from: &Shifted<false>, rows: &[[usize; QUAD]]) {
        (self.rows, self.depth) = (from.depth, rows.len() * QUAD);
        self.quads.resize(self.rows.next_multiple_of(TILE_ROWS) * rows.len(), 0);
        let (bytes, mut line) =
            (cast_slice(&from.quads), vec![[0; TILE_ROWS]; self.rows.div_ceil(TILE_ROWS)]);
        for (at, four) in rows.iter().enumerate() {
            interleave(four.map(|row| &bytes[row * from.depth..]), line.as_flattened_mut());
            for (tile, &line) in line.iter().enumerate() {
                self.quads.as_chunks_mut().0[tile * rows.len() + at] = line;
            }
        }
    }
}

/// Makes a quad of each column of four rows.
#[inline(always)]
pub fn interleave([a, b, c, d]: [&[i8]; QUAD], out: &mut [u32]) {
    for ((((out, &a), &b), &c), &d) in
        cast_slice_mut::<_, [i8; QUAD]>(out).iter_mut().zip(a).zip(b).zip(c).zip(d)
    {
        *out = [a, b, c, d];
    }
}

type Way<const TURNED: bool> = unsafe fn(&Factors<TURNED>, &mut Tile);

impl<const TURNED: bool> Shifted<TURNED> {
    /// Calls `take(first row, first column, sums)` for each tile of `self · right`, row by row.
    #[inline(always)]
    pub fn times(&self, right: &Counts, take: impl FnMut(usize, usize, &Tile)) {
        self.times_by(Factors::ways().next().expect("one way is portable"), right, take);
    }

    #[inline(always)]
    fn times_by(&self, way: Way<TURNED>, right: &Counts, mut take: impl FnMut(usize, usize, &Tile)) {
        assert_eq!(self.depth.div_ceil(QUAD), right.quads);
        let (quads, chained) = (right.quads, right.quads.div_ceil(CHAINED_QUADS));
        let mut room = [Line::zeroed(); TILE_ROWS];
        let tile: &mut Tile = bytemuck::cast_mut(&mut room);
        for row in (0..self.rows).step_by(TILE_ROWS) {
            let left = &cast_slice(&self.quads)[row * self.depth..];
            let left = &left[..(TILE_ROWS - 1) * self.depth + quads * QUAD];
            for (strip, totals) in right.totals.iter().enumerate() {
                let lines = &right.lines[strip * quads..][..quads];
                let starts = &right.starts[strip * chained..][..chained];
                // SAFETY: `ways` has only what this processor can run.
                unsafe { way(&Factors { left, depth: self.depth, lines, starts, totals }, tile) };
                take(row, strip * TILE_COLUMNS, tile);
            }
        }
    }
}

/// All that one tile is made from.
#[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
struct Factors<'a, const TURNED: bool> {
    left: &'a [u8],
    depth: usize,
    lines: &'a [Line],
    starts: &'a [Line],
    totals: &'a [i32; TILE_COLUMNS],
}

#[allow(clippy::needless_range_loop, reason = "plain loops of fixed length are sure to be unrolled")]
impl<const TURNED: bool> Factors<'_, TURNED> {
    /// Those that this processor has, the quickest first.
    fn ways() -> impl Iterator<Item = Way<TURNED>> {
        // SAFETY: each is kept only if the processor reports its feature.
        let ways: [(bool, Way<TURNED>); _] = [
            #[cfg(target_arch = "x86_64")]
            (is_x86_feature_detected!("avx512vnni"), |it, tile| unsafe { it.with_vnni(tile) }),
            #[cfg(target_arch = "x86_64")]
            (is_x86_feature_detected!("avx2"), |it, tile| unsafe { it.with_avx2(tile) }),
            (true, |it, tile| it.portably(tile)),
        ];
        ways.into_iter().filter_map(|(is_there, way)| is_there.then_some(way))
    }

    /// # Safety
    /// The row must be within a tile, and the quad one of `lines`.
    #[inline(always)]
    unsafe fn left(&self, row: usize, quad: usize) -> i32 {
        let at = if TURNED { (quad * TILE_ROWS + row) * QUAD } else { row * self.depth + quad * QUAD };
        // SAFETY: `times_by` has cut `left` to end with the last row's last quad.
        unsafe { self.left.as_ptr().add(at).cast::<i32>().read_unaligned() }
    }

    /// The additions here and below are in assembly, since with intrinsics the compiler copies every sum in every turn.
    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512vnni")]
    fn with_vnni(&self, tile: &mut Tile) {
        use std::arch::x86_64::*;
        const HEIGHT: usize = 8;
        let totals: [__m512i; 2] = cast(*self.totals);
        for first in [0, HEIGHT] {
            let mut sums = [totals.map(|it| _mm512_mullo_epi32(it, _mm512_set1_epi32(-SHIFT))); HEIGHT];
            for (quad, &line) in self.lines.iter().enumerate() {
                let right: [__m512i; 2] = cast(line);
                for r in 0..HEIGHT {
                    // SAFETY: both are in range.
                    let left = _mm512_set1_epi32(unsafe { self.left(first + r, quad) });
                    for c in 0..2 {
                        // SAFETY: it touches only these registers.
                        unsafe {
                            std::arch::asm!(
                                "vpdpbusd {}, {}, {}", inout(zmm_reg) sums[r][c], in(zmm_reg) left, in(zmm_reg) right[c],
                                options(pure, nomem, nostack, preserves_flags),
                            );
                        }
                    }
                }
            }
            for r in 0..HEIGHT {
                tile[first + r] = cast(sums[r]);
            }
        }
    }

    /// A chain's sum may wrap on the way, but it ends within 16 bits.
    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn with_avx2(&self, tile: &mut Tile) {
        use std::arch::x86_64::*;
        const HEIGHT: usize = 4;
        *tile = Zeroable::zeroed();
        for (quads, starts) in cut(self.lines.len(), CHAINED_QUADS).zip(self.starts.chunks(1)) {
            let lines = cast_slice::<_, [[__m256i; 2]; 2]>(&self.lines[quads.clone()]);
            for first in (0..TILE_ROWS).step_by(HEIGHT) {
                for half in 0..2 {
                    let mut sums = [cast_slice::<_, [__m256i; 2]>(starts)[half]; HEIGHT];
                    for at in 0..CHAINED_QUADS {
                        let Some(line) = lines.get(at) else { break };
                        for r in 0..HEIGHT {
                            // SAFETY: both are in range.
                            let left = _mm256_set1_epi32(unsafe { self.left(first + r, quads.start + at) });
                            for c in 0..2 {
                                let products = _mm256_maddubs_epi16(left, line[half][c]);
                                // SAFETY: it touches only these registers.
                                unsafe {
                                    std::arch::asm!(
                                        "vpaddw {0}, {0}, {1}", inout(ymm_reg) sums[r][c], in(ymm_reg) products,
                                        options(pure, nomem, nostack, preserves_flags),
                                    );
                                }
                            }
                        }
                    }
                    for r in 0..HEIGHT {
                        for c in 0..2 {
                            let total = &mut tile[first + r].as_chunks_mut::<8>().0[2 * half + c];
                            let both = _mm256_madd_epi16(sums[r][c], _mm256_set1_epi16(1));
                            *total = cast(_mm256_add_epi32(cast(*total), both));
                        }
                    }
                }
            }
        }
    }

    fn portably(&self, tile: &mut Tile) {
        *tile = Zeroable::zeroed();
        for (quad, line) in self.lines.iter().enumerate() {
            let right: [_; QUAD] = from_fn(|at| line.0.map(|quad| i16::from((quad >> (8 * at)) as i8)));
            for (row, sums) in tile.iter_mut().enumerate() {
                // SAFETY: both are in range.
                let left =
                    unsafe { self.left(row, quad) }.to_le_bytes().map(|it| i16::from(it) - SHIFT as i16);
                for (column, sum) in sums.iter_mut().enumerate() {
                    let times = |at: usize| left[at].wrapping_mul(right[at][column]);
                    let pair = |at: usize| i32::from(times(at).wrapping_add(times(at + 1)));
                    *sum = sum.wrapping_add(pair(0) + pair(2));
                }
            }
        }
    }
}

#[cfg(test)]
impl Counts {
    /// The largest sum of sizes in any chain, and in any pair.
    pub fn fullest(&self) -> [u32; 2] {
        let mut fullest = [0; 2];
        for lines in self.lines.chunks(self.quads.max(1)).flat_map(|strip| strip.chunks(CHAINED_QUADS)) {
            for at in 0..2 * TILE_COLUMNS {
                let pairs = lines.iter().map(|line| cast_slice::<_, [i8; 2]>(&line.0)[at]);
                let sizes = pairs.map(|[a, b]| u32::from(a.unsigned_abs()) + u32::from(b.unsigned_abs()));
                fullest = [fullest[0].max(sizes.clone().sum()), sizes.fold(fullest[1], u32::max)];
            }
        }
        fullest
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rng::SeededRng;

    fn assert_product<const TURNED: bool>(left: &Shifted<TURNED>, right: &Counts, expected: &[Vec<i32>]) {
        for way in Factors::ways() {
            let mut out = vec![Vec::new(); left.rows.next_multiple_of(TILE_ROWS)];
            left.times_by(way, right, |row, _, tile| {
                out[row..].iter_mut().zip(tile).for_each(|(out, sums)| out.extend_from_slice(sums));
            });
            assert!(out.iter().zip(expected).all(|(out, expected)| out.starts_with(expected)));
        }
    }

    fn check(left: &[i8], right: &[i8], [rows, depth, columns]: [usize; 3]) {
        let right = |at: usize, column| if at < depth { right[at * columns + column] } else { 0 };
        let sum = |row, column| {
            (0..depth).map(|at| i32::from(left[row * depth + at]) * i32::from(right(at, column))).sum()
        };
        let expected = Vec::from_iter((0..rows).map(|row| (0..columns).map(|it| sum(row, it)).collect()));
        let mut counts = Counts::default();
        counts.fill(depth.div_ceil(QUAD), columns, |at, line| {
            (0..).zip(line).for_each(|(column, out)| *out = quad(from_fn(|k| right(at * QUAD + k, column))));
        });
        let mut plain = Shifted::<false>::default();
        plain.fill(rows, depth, |out| out.iter_mut().zip(left).for_each(|(out, &it)| *out = Input(it)));
        assert_product(&plain, &counts, &expected);

        plain.fill(depth, rows, |out| {
            (0..).zip(out).for_each(|(at, out)| *out = Input(left[at % rows * depth + at / rows]));
        });
        let mut turned = Shifted::<true>::default();
        let all = Vec::from_iter((0..depth.next_multiple_of(QUAD)).map(|at| at % depth));
        turned.turn(&plain, all.as_chunks().0);
        assert_product(&turned, &counts, &expected);
    }

    #[test]
    fn every_instruction_set_gives_the_sums_of_a_scalar_loop() {
        let mut rng = SeededRng::new(1, "test");
        for shape in [[1, 1, 1], [5, 0, 3], [0, 7, 32], [8, 32, 4], [27, 300, 127], [50, 551, 224]] {
            let mut random = |len, most| Vec::from_iter((0..len).map(|_| rng.within(most) as i8));
            check(&random(shape[0] * shape[1], 140.0), &random(shape[1] * shape[2], 15.9), shape);
        }
    }

    #[test]
    fn the_fullest_chains_do_not_overflow() {
        let fullest =
            |at: usize| [127, 1, 64, 64, 127, 0, 63, 64].get(at % CHAINED_DEPTHS).map_or(0, |&it| it);
        let right = Vec::from_iter((0..70).flat_map(|at| [fullest(at), -fullest(at)]));
        check(&[[i8::MIN; 70], [i8::MAX; 70]].concat(), &right, [2, 70, 2]);
    }
}

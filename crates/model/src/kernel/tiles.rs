//! The products of `integers` on Intel's matrix unit, AMX, which multiplies bytes. Each 16-bit weight is split into its
//! high and its low byte, and the two exact sums are joined again, so the bits are those of every other processor.

use std::{
    arch::{asm, x86_64::*},
    array::from_fn,
    ops::Range,
    sync::LazyLock,
};

use bytemuck::{Pod, Zeroable, cast, cast_slice, cast_slice_mut};
use charter::Input;

use super::{
    integers::{Total, add_scaled},
    rounded::{Line, Rounded, STRIP_COLUMNS},
};
use crate::matrix::{Matrix, cut};

const TILE_ROWS: usize = 16;
const TILE_DEPTH: usize = 64;
/// Two tiles of the left-hand matrix meet each strip's high and low bytes, which fills all eight registers.
const BAND_ROWS: usize = 2 * TILE_ROWS;

/// Four neighbours in depth for each of 16 rows and 16 columns, or else their sums.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Tile([[u32; STRIP_COLUMNS]; TILE_ROWS]);

/// Whether the processor has the unit, and Linux lets this process use it.
pub fn is_usable() -> bool {
    static IS_USABLE: LazyLock<bool> = LazyLock::new(|| {
        const TILES_AND_BYTES: u32 = 0b11 << 24;
        const REQUEST_PERMISSION: libc::c_long = 0x1023;
        const TILE_DATA: libc::c_long = 18;
        is_x86_feature_detected!("avx512f")
            && __cpuid_count(7, 0).edx & TILES_AND_BYTES == TILES_AND_BYTES
            // SAFETY: the call takes two numbers, and touches none of our memory.
            && unsafe { libc::syscall(libc::SYS_arch_prctl, REQUEST_PERMISSION, TILE_DATA) } == 0
    });
    *IS_USABLE
}

/// Strip by strip, and within a strip by depth: the low bytes, and the high ones.
#[target_feature(enable = "avx512f")]
fn split(right: &Rounded) -> Vec<[Tile; 2]> {
    let pairs = right.depth.div_ceil(2);
    let mut tiles = Vec::with_capacity(right.steps.len() * right.depth.div_ceil(TILE_DEPTH));
    for lines in right.lines.chunks(pairs.max(1)).flat_map(|strip| strip.chunks(TILE_DEPTH / 2)) {
        let [low, high] = tiles.push_mut([Tile::zeroed(); 2]);
        for ((lines, low), high) in lines.chunks(2).zip(&mut low.0).zip(&mut high.0) {
            let [upper, lower] = [0, 1].map(|at| lines.get(at).copied().unwrap_or(Line::zeroed()));
            let (upper, lower): ([u32; STRIP_COLUMNS], [u32; STRIP_COLUMNS]) = (cast(upper), cast(lower));
            let even_bytes = |pair: u32| (pair & 0xff) | (pair >> 8 & 0xff00);
            for lane in 0..STRIP_COLUMNS {
                low[lane] = even_bytes(upper[lane]) | even_bytes(lower[lane]) << 16;
                high[lane] = even_bytes(upper[lane] >> 8) | even_bytes(lower[lane] >> 8) << 16;
            }
        }
    }
    tiles
}

/// `out += inputs · right`, or `inputsᵀ · right`.
///
/// # Safety
/// [`is_usable`] must have said so.
#[target_feature(enable = "avx512f")]
pub unsafe fn add_product<T: Total, const TRANSPOSED: bool>(
    mut out: Matrix<&mut [T]>,
    inputs: &[Input],
    right: &Rounded,
) {
    assert!(out.columns == right.columns && inputs.len() == out.rows * right.depth);
    let (inputs, chunks) = (bytes(inputs), right.depth.div_ceil(TILE_DEPTH));
    let weights = right.tiles.get_or_init(|| split(right));
    let mut band = vec![[Tile::zeroed(); 2]; chunks];
    // SAFETY: the caller has checked for the unit.
    let unit = unsafe { Unit::configure() };
    let mut sums = [[Tile::zeroed(); 2]; 2];
    for rows in cut(out.rows, BAND_ROWS) {
        match TRANSPOSED {
            true => gather_columns(inputs, out.rows, rows.start, &mut band),
            false => gather_rows(inputs, right.depth, rows.clone(), &mut band),
        }
        for (strip, columns) in cut(out.columns, STRIP_COLUMNS).enumerate() {
            unit.multiply(&band, &weights[strip * chunks..][..chunks], &mut sums);
            for (within, row) in rows.clone().enumerate() {
                let [low, high] = &sums[within / TILE_ROWS];
                let (low, high) = (&low.0[within % TILE_ROWS], &high.0[within % TILE_ROWS]);
                let whole = _mm512_add_epi32(cast(*low), _mm512_slli_epi32::<8>(cast(*high)));
                add_scaled(&mut out.row(row)[columns.clone()], cast(whole), right.steps[strip]);
            }
        }
    }
}

fn bytes(inputs: &[Input]) -> &[u8] {
    const { assert!(size_of::<Input>() == 1) };
    // SAFETY: an input is one initialised byte.
    unsafe { std::slice::from_raw_parts(inputs.as_ptr().cast(), inputs.len()) }
}

/// What stays in the band beyond the last row or depth does not matter: those sums are dropped, and those depths meet zeros.
#[target_feature(enable = "avx512f")]
fn gather_rows(inputs: &[u8], depth: usize, rows: Range<usize>, band: &mut [[Tile; 2]]) {
    for (chunk, tiles) in band.iter_mut().enumerate() {
        for (row, line) in rows.clone().zip(cast_slice_mut(tiles)) {
            *line = padded::<TILE_DEPTH>(inputs, row * depth + chunk * TILE_DEPTH);
        }
    }
}

/// Gathers into the band the columns from `first` on, of a matrix that is `width` wide.
#[target_feature(enable = "avx512f")]
fn gather_columns(inputs: &[u8], width: usize, first: usize, band: &mut [[Tile; 2]]) {
    let zip = |from: u32| cast(from_fn::<u32, 16, _>(|lane| from + lane as u32 / 2 + lane as u32 % 2 * 16));
    let (fronts, backs) = (zip(0), zip(8));
    for (at, tile) in band.as_flattened_mut().iter_mut().enumerate() {
        let corner = at / 2 * TILE_DEPTH * width + first + at % 2 * TILE_ROWS;
        let wide =
            |depth: usize| _mm512_cvtepu8_epi32(cast(padded::<TILE_ROWS>(inputs, corner + depth * width)));
        let mut lines = [_mm512_setzero_si512(); TILE_ROWS];
        for (depth, line) in (0..).step_by(4).zip(&mut lines) {
            let upper = _mm512_or_si512(wide(depth), _mm512_slli_epi32::<8>(wide(depth + 1)));
            let lower = _mm512_or_si512(wide(depth + 2), _mm512_slli_epi32::<8>(wide(depth + 3)));
            *line = _mm512_or_si512(upper, _mm512_slli_epi32::<16>(lower));
        }
        // Four perfect shuffles of a square of 16 transpose it.
        for _ in 0..4 {
            let before = lines;
            for at in 0..TILE_ROWS / 2 {
                lines[2 * at] = _mm512_permutex2var_epi32(before[at], fronts, before[at + 8]);
                lines[2 * at + 1] = _mm512_permutex2var_epi32(before[at], backs, before[at + 8]);
            }
        }
        *tile = cast_slice(&lines)[0];
    }
}

/// So many bytes from `start` on, with zeros beyond the end.
#[inline(always)]
fn padded<const COUNT: usize>(bytes: &[u8], start: usize) -> [u8; COUNT] {
    let rest = bytes.get(start..).unwrap_or_default();
    rest.first_chunk().copied().unwrap_or_else(|| {
        std::hint::cold_path();
        let mut padded = [0; COUNT];
        padded[..rest.len()].copy_from_slice(rest);
        padded
    })
}

/// This thread's eight registers, each set to hold one whole [`Tile`]. The compiler never uses them.
struct Unit(());

impl Unit {
    /// # Safety
    /// [`is_usable`] must have said so.
    unsafe fn configure() -> Self {
        // The palette's number, each register's width from byte 16 on, and its height from byte 48 on.
        let shapes: [u8; 64] = from_fn(|at| match at {
            0 => 1,
            16..32 if at % 2 == 0 => TILE_DEPTH as u8,
            48..56 => TILE_ROWS as u8,
            _ => 0,
        });
        // SAFETY: it reads those 64 bytes.
        unsafe { asm!("ldtilecfg [{}]", in(reg) &shapes, options(nostack, readonly)) };
        Self(())
    }

    /// `sums[half][byte]` becomes the product of that half of the band and that byte of the weights.
    #[inline(always)]
    fn multiply(&self, band: &[[Tile; 2]], weights: &[[Tile; 2]], sums: &mut [[Tile; 2]; 2]) {
        // SAFETY: the registers are configured, and each load or store covers exactly one of the tiles referred to.
        unsafe {
            asm!("tilezero tmm0", "tilezero tmm1", "tilezero tmm2", "tilezero tmm3", options(nostack));
            for (inputs, weights) in band.iter().zip(weights) {
                asm!(
                    "tileloadd tmm4, [{inputs} + {line}]",
                    "tileloaddt1 tmm6, [{weights} + {line}]",
                    "tdpbsud tmm0, tmm4, tmm6",
                    "tileloaddt1 tmm7, [{weights} + {line} + 1024]",
                    "tdpbssd tmm1, tmm4, tmm7",
                    "tileloadd tmm5, [{inputs} + {line} + 1024]",
                    "tdpbsud tmm2, tmm5, tmm6",
                    "tdpbssd tmm3, tmm5, tmm7",
                    inputs = in(reg) inputs, weights = in(reg) weights, line = in(reg) TILE_DEPTH,
                    options(nostack, readonly),
                );
            }
            asm!(
                "tilestored [{sums} + {line}], tmm0",
                "tilestored [{sums} + {line} + 1024], tmm1",
                "tilestored [{sums} + {line} + 2048], tmm2",
                "tilestored [{sums} + {line} + 3072], tmm3",
                sums = in(reg) sums, line = in(reg) TILE_DEPTH,
                options(nostack),
            );
        }
    }
}

impl Drop for Unit {
    /// Otherwise Linux would save 8 KB more at each of this thread's switches.
    fn drop(&mut self) {
        // SAFETY: the unit exists, since it was configured.
        unsafe { asm!("tilerelease", options(nostack)) }
    }
}

//! Finding the rows that share one embedding, or nearly.
//!
//! Comparing all pairs is out of the question. So rows are sorted by a coarse grid and then by the
//! member's view, which brings copies close together, and each is compared with a few before it.

use std::collections::VecDeque;

use charter::Row;
use rayon::prelude::*;

use super::view::View;

/// How near is near: the mean squared difference between two embeddings' values, in levels.
const RADII_SQUARED: [u32; 3] = [0, 3, 10];
pub const MIN_CROWD_ROWS: usize = 4;
/// The grid's cells are 64 levels wide.
const CELL_SHIFT: u32 = 6;
/// How many of the latest groups a row may join.
const OPEN_GROUPS: usize = 16;
/// The sorted rows are cut into stretches of this many, whatever the threads.
const STRETCH_ROWS: usize = 1 << 18;

pub type Crowd = Vec<Row>;

/// The crowds at each radius, exact copies first. Rows that hold `blank` are in none.
pub fn find(embeddings: &[u8], blank: &[u8], view: &View) -> Vec<Vec<Crowd>> {
    let width = embeddings.len() / view.rows();
    let key = |(row, embedding): (usize, &[u8])| {
        let cell = hash(embedding.iter().map(|byte| byte.wrapping_add(32) >> CELL_SHIFT));
        // It brings exact copies together, and spares the sort from fetching embeddings.
        let fingerprint = (hash(embedding.iter().copied()) >> 16) as u16;
        (embedding != blank).then(|| (cell, view.steps(row), fingerprint, Row(row as u32)))
    };
    let mut order: Vec<_> = embeddings.par_chunks(width).enumerate().filter_map(key).collect();
    order.par_sort_unstable();

    let in_stretch = |stretch: &[(u32, i16, u16, Row)]| {
        let rows = || stretch.iter().map(|&(.., row)| row);
        let fetched =
            rows().map(|row| &embeddings[row.0 as usize * width..][..width]).collect::<Vec<_>>().concat();
        RADII_SQUARED
            .map(|radius_squared| gather(rows().zip(fetched.chunks(width)), radius_squared * width as u32))
    };
    let mut crowds = vec![Vec::new(); RADII_SQUARED.len()];
    for found in order.par_chunks(STRETCH_ROWS).map(in_stretch).collect::<Vec<_>>() {
        crowds.iter_mut().zip(found).for_each(|(crowds, found)| crowds.extend(found));
    }
    crowds
}

/// A collision costs little: rows are still compared value by value.
fn hash(bytes: impl Iterator<Item = u8>) -> u32 {
    bytes.fold(0, |hash, byte| (hash.rotate_left(5) ^ u32::from(byte)).wrapping_mul(0x9e37_79b9))
}

/// Each row joins a recent group whose first row is within reach, or starts one.
fn gather<'a>(rows: impl Iterator<Item = (Row, &'a [u8])>, reach: u32) -> Vec<Crowd> {
    let (mut open, mut crowds) = (VecDeque::<(&[u8], Vec<Row>)>::new(), Vec::new());
    for (row, embedding) in rows {
        let near = open.iter().position(|(first, _)| is_within(reach, first, embedding));
        let mut group = near.and_then(|at| open.remove(at)).unwrap_or((embedding, Vec::new()));
        group.1.push(row);
        open.push_front(group);
        if open.len() > OPEN_GROUPS {
            crowds.extend(open.pop_back().filter(|(_, rows)| rows.len() >= MIN_CROWD_ROWS));
        }
    }
    crowds.extend(open.into_iter().filter(|(_, rows)| rows.len() >= MIN_CROWD_ROWS));
    crowds.into_iter().map(|(_, rows)| rows).collect()
}

/// Most pairs are told apart by their first few values.
fn is_within(reach: u32, a: &[u8], b: &[u8]) -> bool {
    let mut squares = a.iter().zip(b).map(|(&a, &b)| u32::from((a as i8).abs_diff(b as i8)).pow(2));
    squares.try_fold(reach, u32::checked_sub).is_some()
}

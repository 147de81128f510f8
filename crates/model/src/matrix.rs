//! Row-major views of numbers, and storage that suits vector loads.

use std::ops::{Deref, DerefMut, Range};

use bytemuck::{Pod, Zeroable};

const LINE_VALUES: usize = 16;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([f32; LINE_VALUES]);

/// Numbers that start on a cache line, because a vector load that straddles two costs double.
#[derive(Clone, Default)]
pub struct Floats {
    lines: Vec<Line>,
    len: usize,
}

impl Floats {
    pub fn zeros(len: usize) -> Self {
        Self { lines: vec![Line::zeroed(); len.div_ceil(LINE_VALUES)], len }
    }

    /// Makes room for `len` values that the caller will overwrite.
    pub fn reuse(&mut self, len: usize) -> &mut [f32] {
        if self.lines.len() * LINE_VALUES < len {
            *self = Self::zeros(len);
        }
        self.len = len;
        self
    }
}

impl From<&[f32]> for Floats {
    fn from(values: &[f32]) -> Self {
        let mut floats = Self::zeros(values.len());
        floats.copy_from_slice(values);
        floats
    }
}

impl Deref for Floats {
    type Target = [f32];

    fn deref(&self) -> &[f32] {
        &bytemuck::cast_slice(&self.lines)[..self.len]
    }
}

impl DerefMut for Floats {
    fn deref_mut(&mut self) -> &mut [f32] {
        &mut bytemuck::cast_slice_mut(&mut self.lines)[..self.len]
    }
}

/// Row `r` starts at `values[r * stride]`.
#[derive(Clone, Copy)]
pub struct Matrix<Values> {
    pub values: Values,
    pub rows: usize,
    pub columns: usize,
    pub stride: usize,
}

pub type View<'a> = Matrix<&'a [f32]>;
pub type ViewMut<'a> = Matrix<&'a mut [f32]>;

impl<Values: AsRef<[f32]>> Matrix<Values> {
    pub fn is_within_its_values(&self) -> bool {
        let end = self.rows.saturating_sub(1).saturating_mul(self.stride).saturating_add(self.columns);
        self.rows == 0 || end <= self.values.as_ref().len()
    }
}

pub fn view(values: &[f32], rows: usize, columns: usize) -> View<'_> {
    assert_eq!(values.len(), rows * columns);
    Matrix { values, rows, columns, stride: columns }
}

pub fn view_mut<T>(values: &mut [T], rows: usize, columns: usize) -> Matrix<&mut [T]> {
    assert_eq!(values.len(), rows * columns);
    Matrix { values, rows, columns, stride: columns }
}

impl<'a> View<'a> {
    pub fn row(self, row: usize) -> &'a [f32] {
        &self.values[row * self.stride..][..self.columns]
    }

    pub fn narrow(self, columns: Range<usize>) -> Self {
        Self { values: &self.values[columns.start..], columns: columns.len(), ..self }
    }

    /// The values of the transpose, row by row.
    pub fn transposed(self) -> Vec<f32> {
        let mut transposed = Vec::with_capacity(self.rows * self.columns);
        for column in 0..self.columns {
            transposed.extend((0..self.rows).map(|row| self.values[row * self.stride + column]));
        }
        transposed
    }
}

impl<T> Matrix<&mut [T]> {
    pub fn row(&mut self, row: usize) -> &mut [T] {
        &mut self.values[row * self.stride..][..self.columns]
    }

    pub fn narrow(self, columns: Range<usize>) -> Self {
        Self { values: &mut self.values[columns.start..], columns: columns.len(), ..self }
    }
}

/// Cuts `0..len` into consecutive ranges of `size`, the last perhaps shorter.
pub fn cut(len: usize, size: usize) -> impl ExactSizeIterator<Item = Range<usize>> {
    (0..len).step_by(size).map(move |start| start..len.min(start + size))
}

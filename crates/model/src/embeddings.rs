//! From the members' rows to a panel's inputs, and back. A head meets members' bytes nowhere else.

use std::ops::Range;

use crate::{
    Layout,
    encoding::{GRADIENT_BYTES, decode_embedding, encode_gradient},
};

/// The default width of an embedding. Knowing it lets the compiler convert a tower's values at once.
const USUAL_WIDTH: usize = 4;

/// What the members sent for some rows.
pub struct Embeddings<'a> {
    layout: &'a Layout,
    by_member: Vec<Option<&'a [u8]>>,
}

impl<'a> Embeddings<'a> {
    pub fn new(layout: &'a Layout, by_member: impl Iterator<Item = Option<&'a [u8]>>, rows: usize) -> Self {
        let by_member: Vec<_> = by_member.collect();
        assert_eq!(by_member.len(), layout.members().len());
        for (member, bytes) in layout.members().iter().zip(&by_member) {
            assert!(bytes.is_none_or(|bytes| bytes.len() == rows * layout.embedding_bytes(member)));
        }
        Self { layout, by_member }
    }

    /// Whether all of this panel's members are here.
    pub fn cover(&self, panel: usize) -> bool {
        self.layout.seats(panel).iter().all(|seat| self.by_member[seat.member.index()].is_some())
    }

    /// Writes the inputs of a panel that is covered.
    pub fn gather(&self, panel: usize, rows: impl Iterator<Item = usize> + Clone, inputs: &mut [f32]) {
        let (seats, width) = (self.layout.seats(panel), self.layout.embedding_width());
        for (index, seat) in seats.iter().enumerate() {
            let bytes = self.by_member[seat.member.index()].unwrap_or_default();
            for (row, inputs) in rows.clone().zip(inputs.chunks_exact_mut(seats.len() * width)) {
                let tower = &bytes[row * seat.stride + seat.start..][..width];
                convert(tower, &mut inputs[index * width..][..width], decode_embedding);
            }
        }
    }
}

/// What goes back to the members for some rows.
pub struct Replies<'a> {
    layout: &'a Layout,
    by_member: Vec<&'a mut [[u8; GRADIENT_BYTES]]>,
}

impl<'a> Replies<'a> {
    /// Cuts each member's gradients into shards of so many rows.
    pub fn shards(layout: &'a Layout, gradients: &'a mut [Vec<u8>], shard_rows: usize) -> Vec<Self> {
        let mut shards = Vec::new();
        for (member, bytes) in layout.members().iter().zip(gradients) {
            let parts = bytes.as_chunks_mut().0.chunks_mut(shard_rows * layout.embedding_bytes(member));
            shards.resize_with(parts.len(), || Self { layout, by_member: Vec::new() });
            shards.iter_mut().zip(parts).for_each(|(shard, part)| shard.by_member.push(part));
        }
        shards
    }

    /// Deals the gradient at a panel's inputs out to its members.
    pub fn scatter(&mut self, panel: usize, rows: Range<usize>, at_inputs: &[f32]) {
        let (seats, width) = (self.layout.seats(panel), self.layout.embedding_width());
        for (index, seat) in seats.iter().enumerate() {
            let values = &mut *self.by_member[seat.member.index()];
            for (row, at_inputs) in rows.clone().zip(at_inputs.chunks_exact(seats.len() * width)) {
                let tower = &mut values[row * seat.stride + seat.start..][..width];
                convert(&at_inputs[index * width..][..width], tower, encode_gradient);
            }
        }
    }
}

#[inline(always)]
fn convert<From: Copy, To>(from: &[From], to: &mut [To], each: impl Fn(From) -> To + Copy) {
    if let (Ok(from), Ok(to)) =
        (<[From; USUAL_WIDTH]>::try_from(from), <&mut [To; USUAL_WIDTH]>::try_from(&mut *to))
    {
        *to = from.map(each);
    } else {
        to.iter_mut().zip(from).for_each(|(to, &from)| *to = each(from));
    }
}

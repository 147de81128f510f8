//! From the members' rows to a panel's inputs, and back. A head meets members' bytes nowhere else.

use std::ops::Range;

use charter::MemberId;

use crate::{
    Layout, Levels,
    encoding::{GRADIENT_BYTES, decode_embedding, encode_gradient},
    fields::FieldInputs,
};

/// The default width of a `rich` embedding. Knowing it lets the compiler convert a tower's values at once.
const USUAL_WIDTH: usize = 4;

/// What the members sent for some rows.
pub struct Embeddings<'a> {
    layout: &'a Layout,
    by_member: &'a [&'a [u8]],
    levels: fn(&Layout, MemberId) -> &Levels,
    field_count: usize,
    fields: &'a [FieldInputs],
}

impl<'a> Embeddings<'a> {
    pub fn of_step(layout: &'a Layout, by_member: &'a [&'a [u8]], rows: usize) -> Self {
        Self { levels: Layout::training_levels, ..Self::sealed(layout, by_member, rows) }
    }

    pub fn sealed(layout: &'a Layout, by_member: &'a [&'a [u8]], rows: usize) -> Self {
        let due = layout.members().iter().map(|member| rows * layout.embedding_bytes(member));
        assert!(due.eq(by_member.iter().map(|bytes| bytes.len())));
        Self { layout, by_member, levels: Layout::sealed_levels, field_count: 0, fields: &[] }
    }

    /// Ends each row's inputs with so many application fields.
    pub fn with_fields(self, count: usize, fields: &'a [FieldInputs]) -> Self {
        Self { field_count: count, fields, ..self }
    }

    /// Writes the sum of the panel's own values for each row from `first` on, if towers have one value each.
    pub fn add_up(&self, panel: usize, first: usize, sums: &mut [f32]) {
        sums.fill(0.0);
        for seat in self.layout.own_seats(panel) {
            let (levels, at) = ((self.levels)(self.layout, seat.member), seat.start);
            let rows = self.by_member[seat.member.index()][first * seat.stride..].chunks_exact(seat.stride);
            sums.iter_mut()
                .zip(rows)
                .for_each(|(sum, row)| *sum += decode_embedding(levels.nearest(row[at])));
        }
    }

    /// Writes a panel's inputs, reading each byte as its nearest level.
    pub fn gather(&self, panel: usize, rows: impl Iterator<Item = usize> + Clone, inputs: &mut [f32]) {
        let (seats, width) = (self.layout.seats(panel), self.layout.embedding_width());
        let row_inputs = seats.len() * width + self.field_count;
        if self.field_count > 0 {
            for (row, inputs) in rows.clone().zip(inputs.chunks_exact_mut(row_inputs)) {
                inputs[seats.len() * width..].copy_from_slice(&self.fields[row][..self.field_count]);
            }
        }
        for (index, seat) in seats.iter().enumerate() {
            let (bytes, levels) =
                (self.by_member[seat.member.index()], (self.levels)(self.layout, seat.member));
            let all = rows.clone().zip(inputs.chunks_exact_mut(row_inputs));
            if width == 1 {
                for (row, inputs) in all {
                    inputs[index] = decode_embedding(levels.nearest(bytes[row * seat.stride + seat.start]));
                }
                continue;
            }
            for (row, inputs) in all {
                let tower = &bytes[row * seat.stride + seat.start..][..width];
                convert(tower, &mut inputs[index * width..][..width], |byte| {
                    decode_embedding(levels.nearest(byte))
                });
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

    /// Writes every row's gradient for each of a panel's members, whose towers have one value each.
    pub fn write<'b>(&mut self, panel: usize, by_row: impl Fn(MemberId) -> &'b [[u8; GRADIENT_BYTES]]) {
        for seat in self.layout.own_seats(panel) {
            let (rows, at) = (self.by_member[seat.member.index()].chunks_exact_mut(seat.stride), seat.start);
            rows.zip(by_row(seat.member)).for_each(|(row, &gradient)| row[at] = gradient);
        }
    }

    /// Deals the gradient at a panel's inputs out to its members.
    pub fn scatter(&mut self, panel: usize, rows: Range<usize>, at_inputs: &[f32]) {
        let (seats, width) = (self.layout.seats(panel), self.layout.embedding_width());
        for (index, seat) in self.layout.own_seats(panel).iter().enumerate() {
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

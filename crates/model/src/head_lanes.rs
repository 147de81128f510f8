//! All the heads side by side in the lanes of vector registers, to score one customer at a time.
//!
//! Training multiplies many rows by one head. A gateway has one row and many heads, so here each lane
//! holds another head. Every lane does the same fused multiply-adds in the same order as
//! [`Network::forward`], and so gives the same bits. No operation mixes two lanes.

use bytemuck::{Pod, Zeroable};
use charter::{MAX_EMBEDDING_WIDTH, MAX_FIELDS, MAX_MEMBERS, MAX_PRODUCTS, MemberId};

use crate::{Layout, fields::FieldInputs, kernel::widely, network::Network};

pub const LANES: usize = 16;

/// The most inputs that a head has with the default widths and four application fields. Only wider heads pay to clear a larger buffer.
const USUAL_INPUTS: usize = 24;
const MAX_INPUTS: usize = MAX_MEMBERS * MAX_EMBEDDING_WIDTH + MAX_FIELDS + MAX_PRODUCTS;

/// One number from each of sixteen heads, or applicants.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Lanes(pub [f32; LANES]);

impl Lanes {
    #[inline(always)]
    pub fn add_product(&mut self, left: &Self, right: &Self) {
        self.0 = std::array::from_fn(|lane| left.0[lane].mul_add(right.0[lane], self.0[lane]));
    }

    #[inline(always)]
    pub fn rectified(&self) -> Self {
        Self(std::array::from_fn(|lane| if self.0[lane] > 0.0 { self.0[lane] } else { 0.0 }))
    }
}

#[derive(Clone)]
pub struct HeadLanes(Vec<Group>);

/// Up to sixteen heads. Those with fewer members than the widest are padded with zeros, and the
/// application fields come after the padding, where one value serves all the lanes.
#[derive(Clone)]
struct Group {
    /// For each member, where its values go.
    routes: Vec<Vec<Route>>,
    inputs: usize,
    fields: usize,
    /// For each hidden unit: its bias, its weight from each input, and its output weight.
    weights: Vec<Lanes>,
    output_bias: Lanes,
}

/// From a place in a member's embedding to an input of one head.
#[derive(Clone, Copy)]
struct Route {
    from: usize,
    input: usize,
    lane: usize,
}

impl HeadLanes {
    /// `heads` has one network for each of the layout's panels.
    pub fn new(layout: &Layout, heads: &[Network]) -> Self {
        let groups = heads.chunks(LANES).enumerate();
        Self(groups.map(|(index, heads)| Group::new(layout, index * LANES, heads)).collect())
    }

    /// Writes each panel's log-odds for one customer. `value` gives what lies at each place in each member's embedding.
    pub fn score(&self, value: impl Fn(MemberId, usize) -> f32, fields: &FieldInputs, scores: &mut [f32]) {
        for (group, scores) in self.0.iter().zip(scores.chunks_mut(LANES)) {
            let lanes = match group.inputs {
                ..=USUAL_INPUTS => group.score::<USUAL_INPUTS>(&value, fields),
                _ => group.score::<MAX_INPUTS>(&value, fields),
            };
            scores.copy_from_slice(&lanes.0[..scores.len()]);
        }
    }
}

impl Group {
    fn new(layout: &Layout, first_panel: usize, heads: &[Network]) -> Self {
        let inputs = heads.iter().map(|head| head.shape.inputs).max().unwrap_or(0);
        let (hidden, width) = (heads[0].shape.hidden, layout.embedding_width());
        let fields = heads[0].shape.inputs - layout.seats(first_panel).len() * width;
        let mut group = Self {
            routes: vec![Vec::new(); layout.members().len()],
            inputs,
            fields,
            weights: vec![Zeroable::zeroed(); hidden * (inputs + 2)],
            output_bias: Lanes::zeroed(),
        };
        for (lane, head) in heads.iter().enumerate() {
            for (index, seat) in layout.seats(first_panel + lane).iter().enumerate() {
                let route = |value| Route { from: seat.start + value, input: index * width + value, lane };
                group.routes[seat.member.index()].extend((0..width).map(route));
            }
            let at = head.shape.ranges();
            let places = (1..=head.shape.inputs - fields).chain(inputs - fields + 1..=inputs);
            let from_inputs = places.zip(head.weights[at.hidden_weight].chunks(hidden));
            let ends = [(0, &head.weights[at.hidden_bias]), (inputs + 1, &head.weights[at.output_weight])];
            for (place, units) in from_inputs.chain(ends) {
                for (unit, &weight) in units.iter().enumerate() {
                    group.weights[unit * (inputs + 2) + place].0[lane] = weight;
                }
            }
            group.output_bias.0[lane] = head.weights[at.output_bias.start];
        }
        group
    }

    fn score<const ROOM: usize>(
        &self,
        value: impl Fn(MemberId, usize) -> f32,
        fields: &FieldInputs,
    ) -> Lanes {
        let mut inputs = [Lanes::zeroed(); ROOM];
        for (member, routes) in (0..).map(MemberId).zip(&self.routes) {
            for route in routes {
                inputs[route.input].0[route.lane] = value(member, route.from);
            }
        }
        for (input, &field) in inputs[self.inputs - self.fields..self.inputs].iter_mut().zip(fields) {
            *input = Lanes([field; LANES]);
        }
        widely(
            #[inline(always)]
            || self.forward(&inputs[..self.inputs]),
        )
    }

    /// One unit at a time. Given several side by side, the compiler vectorises across them instead of
    /// across the lanes, and the code is forty times slower.
    #[inline(always)]
    fn forward(&self, inputs: &[Lanes]) -> Lanes {
        let mut output = self.output_bias;
        for unit in self.weights.chunks_exact(self.inputs + 2) {
            let [bias, from_inputs @ .., to_output] = unit else { continue };
            let mut hidden = *bias;
            for (input, weight) in inputs.iter().zip(from_inputs) {
                hidden.add_product(input, weight);
            }
            output.add_product(&hidden.rectified(), to_output);
        }
        output
    }
}

#[cfg(test)]
mod tests {
    use charter::{Learning, MemberSet};

    use super::*;
    use crate::{embeddings::Embeddings, matrix::Floats, network::Block, rng::SeededRng};

    #[test]
    fn one_customer_gets_the_bits_that_a_block_of_rows_does() {
        const ROWS: usize = 50;
        let mut rng = SeededRng::new(1, "test");
        let shapes = [(3, 1, 2, 0), (5, 1, 32, 0), (5, 1, 32, 2), (5, 4, 32, 0), (8, 32, 21, MAX_FIELDS)];
        for (members, embedding_width, head_hidden, field_count) in shapes {
            let everyone = MemberSet::all(members);
            let learning = Learning { embedding_width, head_hidden, ..Learning::default() };
            let layout = Layout::new([everyone.panels(), vec![everyone]].concat(), &learning);
            let random_head = |&panel| {
                let shape = layout.head_shape(panel).with_more_inputs(field_count);
                let mut weights = Floats::zeros(shape.weights());
                weights.fill_with(|| rng.within(1.0));
                Network { shape, weights }
            };
            let heads: Vec<_> = layout.panels().iter().map(random_head).collect();
            let width = layout.embedding_bytes(MemberId(0));
            let tables: Vec<Vec<u8>> =
                (0..members).map(|_| (0..ROWS * width).map(|_| rng.below(256) as u8).collect()).collect();
            let tables: Vec<_> = tables.iter().map(Vec::as_slice).collect();
            let fields: Vec<FieldInputs> =
                (0..ROWS).map(|_| std::array::from_fn(|_| rng.within(1.0))).collect();

            let (lanes, mut scores) = (HeadLanes::new(&layout, &heads), vec![0.0; ROWS * heads.len()]);
            for (row, scores) in scores.chunks_mut(heads.len()).enumerate() {
                let embeddings: Vec<_> = tables.iter().map(|table| &table[row * width..][..width]).collect();
                lanes.score(layout.values_of(&embeddings), &fields[row], scores);
            }
            let embeddings = Embeddings::sealed(&layout, &tables, ROWS).with_fields(field_count, &fields);
            let mut block = Block::default();
            for (panel, head) in heads.iter().enumerate() {
                head.forward(&mut block, ROWS, |inputs| embeddings.gather(panel, 0..ROWS, inputs));
                let alone = scores[panel..].iter().step_by(heads.len());
                assert!(alone.map(|x| x.to_bits()).eq(block.outputs.iter().map(|x| x.to_bits())));
            }
        }
    }
}

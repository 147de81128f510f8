//! Sixteen applicants side by side in the lanes of vector registers, through one head at a time.
//!
//! [`crate::head_lanes`] leaves lanes idle, and pads every head to the widest. Here no lane is wasted. Each does the
//! same fused multiply-adds in the same order, and no operation mixes two, so an applicant gets the same bits in any company.

use bytemuck::Zeroable;
use charter::MemberId;

use crate::{
    Layout,
    fields::FieldInputs,
    head_lanes::{LANES, Lanes},
    kernel::widely,
    network::Network,
};

#[derive(Clone)]
pub struct ApplicantLanes {
    /// By member, what each byte is read as.
    values: Vec<[f32; 256]>,
    heads: Vec<Head>,
    /// The size of one applicant's contributions.
    row_bytes: usize,
    /// By member, where its values begin in them.
    starts: Vec<usize>,
}

#[derive(Clone)]
struct Head {
    /// For each input but the fields, its member and its place in the contributions.
    sources: Vec<(usize, usize)>,
    inputs: usize,
    /// For each hidden unit: its bias, its weight from each input, and its output weight.
    weights: Vec<f32>,
    output_bias: f32,
}

impl ApplicantLanes {
    /// `heads` has one network for each of the layout's panels.
    pub fn new(layout: &Layout, heads: &[Network]) -> Self {
        let widths = Vec::from_iter(layout.members().iter().map(|member| layout.embedding_bytes(member)));
        let starts = Vec::from_iter((0..widths.len()).map(|member| widths[..member].iter().sum::<usize>()));
        let head = |(panel, network): (usize, &Network)| {
            let sources = layout.seats(panel).iter().flat_map(|seat| {
                let member = seat.member.index();
                let first = starts[member] + seat.start;
                (first..first + layout.embedding_width()).map(move |place| (member, place))
            });
            let (at, all, hidden) = (network.shape.ranges(), &network.weights, network.shape.hidden);
            let unit = |unit: usize| {
                let from_inputs = all[at.hidden_weight.clone()].iter().copied().skip(unit).step_by(hidden);
                let ends = [at.hidden_bias.start, at.output_weight.start].map(|start| [all[start + unit]]);
                ends[0].into_iter().chain(from_inputs).chain(ends[1])
            };
            Head {
                sources: sources.collect(),
                inputs: network.shape.inputs,
                weights: (0..hidden).flat_map(unit).collect(),
                output_bias: all[at.output_bias.start],
            }
        };
        Self {
            values: layout.members().iter().map(|member| layout.sealed_levels(member).values()).collect(),
            heads: heads.iter().enumerate().map(head).collect(),
            row_bytes: widths.iter().sum(),
            starts,
        }
    }

    pub fn row_bytes(&self) -> usize {
        self.row_bytes
    }

    pub fn start_of(&self, member: MemberId) -> usize {
        self.starts[member.index()]
    }

    /// Room for any head's inputs.
    pub fn room(&self) -> Vec<Lanes> {
        vec![Lanes::zeroed(); self.heads.iter().map(|head| head.inputs).max().unwrap_or(0)]
    }

    /// One panel's log-odds for up to sixteen applicants. Those that `fields` is too short for ask for the median loan.
    pub fn score(
        &self,
        panel: usize,
        contributions: &[u8],
        fields: &[FieldInputs],
        room: &mut [Lanes],
    ) -> [f32; LANES] {
        let head = &self.heads[panel];
        let inputs = &mut room[..head.inputs];
        let (of_members, of_fields) = inputs.split_at_mut(head.sources.len());
        for (input, &(member, place)) in of_members.iter_mut().zip(&head.sources) {
            let values = &self.values[member];
            for (lane, value) in input.0.iter_mut().enumerate() {
                *value = contributions
                    .get(lane * self.row_bytes + place)
                    .map_or(0.0, |&it| values[usize::from(it)]);
            }
        }
        for (field, input) in of_fields.iter_mut().enumerate() {
            input.0 = std::array::from_fn(|lane| fields.get(lane).map_or(0.0, |it| it[field]));
        }
        // With a length that the compiler knows, the inputs stay in registers.
        let output = widely(
            #[inline(always)]
            || match inputs.len() {
                3 => head.forward(&inputs[..3]),
                5 => head.forward(&inputs[..5]),
                _ => head.forward(inputs),
            },
        );
        output.0
    }
}

impl Head {
    #[inline(always)]
    fn forward(&self, inputs: &[Lanes]) -> Lanes {
        let mut output = Lanes([self.output_bias; LANES]);
        for unit in self.weights.chunks_exact(inputs.len() + 2) {
            let [bias, from_inputs @ .., to_output] = unit else { continue };
            let mut hidden = Lanes([*bias; LANES]);
            for (input, &weight) in inputs.iter().zip(from_inputs) {
                hidden.add_product(input, &Lanes([weight; LANES]));
            }
            output.add_product(&hidden.rectified(), &Lanes([*to_output; LANES]));
        }
        output
    }
}

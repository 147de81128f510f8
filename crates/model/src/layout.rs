use charter::{Charter, Learning, MemberId, MemberSet, Panel};

use crate::{encoding::GRADIENT_BYTES, network::Shape};

/// Which panels there are, how large their networks are, and where each tower lies in a message.
///
/// Embeddings and gradients are row-major. A member's row holds its towers in the order of the
/// panels that seat it.
#[derive(Clone, Debug)]
pub struct Layout {
    panels: Vec<Panel>,
    seats: Vec<Vec<Seat>>,
    members: MemberSet,
    learning: Learning,
}

/// Where one of a panel's towers lies in its member's rows, counted in values.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seat {
    pub member: MemberId,
    pub start: usize,
    pub stride: usize,
}

impl Layout {
    /// The charter's panels, with the bench last.
    pub fn of(charter: &Charter) -> Self {
        let everyone = charter.everyone();
        Self::new([everyone.panels(), vec![everyone]].concat(), &charter.learning)
    }

    /// Any panels at all, as long as none is empty and every member has a seat.
    pub fn new(panels: Vec<Panel>, learning: &Learning) -> Self {
        let members: MemberSet = panels.iter().flat_map(|panel| panel.iter()).collect();
        assert!(members == MemberSet::all(members.len()) && !panels.contains(&Panel::EMPTY));
        let values = |panels: &[Panel], member| {
            panels.iter().filter(|panel| panel.contains(member)).count() * learning.embedding_width
        };
        let seats = panels.iter().enumerate().map(|(index, panel)| {
            let seat = |member| Seat {
                member,
                start: values(&panels[..index], member),
                stride: values(&panels, member),
            };
            panel.iter().map(seat).collect()
        });
        Self { seats: seats.collect(), panels, members, learning: learning.clone() }
    }

    pub fn panels(&self) -> &[Panel] {
        &self.panels
    }

    pub fn members(&self) -> MemberSet {
        self.members
    }

    /// The panels that seat this member, in the order of its towers.
    pub fn panels_of(&self, member: MemberId) -> impl Iterator<Item = Panel> {
        self.panels.iter().copied().filter(move |panel| panel.contains(member))
    }

    /// The values that one tower gives for a row.
    pub fn embedding_width(&self) -> usize {
        self.learning.embedding_width
    }

    /// For one row.
    pub fn embedding_bytes(&self, member: MemberId) -> usize {
        self.panels_of(member).count() * self.embedding_width()
    }

    /// For one row.
    pub fn gradient_bytes(&self, member: MemberId) -> usize {
        self.embedding_bytes(member) * GRADIENT_BYTES
    }

    pub(crate) fn seats(&self, panel: usize) -> &[Seat] {
        &self.seats[panel]
    }

    pub(crate) fn towers_shape(&self, member: MemberId, inputs: usize) -> Shape {
        let stacked = self.panels_of(member).count();
        Shape { inputs, stacked, hidden: self.learning.tower_hidden, outputs: self.embedding_width() }
    }

    pub(crate) fn head_shape(&self, panel: Panel) -> Shape {
        let inputs = panel.len() * self.embedding_width();
        Shape { inputs, stacked: 1, hidden: self.learning.head_hidden, outputs: 1 }
    }
}

/// Names a panel by who sits on it, so that its seeds do not depend on which other panels exist.
pub(crate) fn seed_name(panel: Panel) -> String {
    panel.iter().map(|member| member.0.to_string()).collect()
}

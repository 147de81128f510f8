use charter::{Charter, Disclosure, Learning, MemberId, MemberSet, Panel, TopLayer};

use crate::{
    Levels,
    alerts::RecordRule,
    encoding::{GRADIENT_BYTES, decode_embedding},
    network::Shape,
};

/// The levels that a member rounds its values to: in training, and when they are sealed. Training can
/// do with fewer, because it dithers. `journal/disclosure.md` has the measurements.
fn member_levels(charter: &Charter) -> [Levels; 2] {
    match (charter.privacy.disclosure, charter.top_layer) {
        (Disclosure::Scores, TopLayer::Panels) => [5, 15].map(Levels::new),
        // One value this fine discloses half as much as the panels' seven. See `journal/anchored-layer.md`.
        (Disclosure::Scores, TopLayer::Anchored) => [Levels::new(5), Levels::marking_no_record(31)],
        (Disclosure::Rich, _) => [5, 7].map(Levels::new),
    }
}

/// Which panels there are, how large their networks are, and where each tower lies in a message.
///
/// Embeddings and gradients are row-major. A member's row holds its towers in the order of the
/// panels that seat it.
#[derive(Clone, Debug)]
pub struct Layout {
    top_layer: TopLayer,
    panels: Vec<Panel>,
    /// For each panel, the towers that its head reads. Its own come first.
    seats: Vec<Vec<Seat>>,
    members: MemberSet,
    learning: Learning,
    disclosure: Disclosure,
    bank: Option<MemberId>,
    /// For each member: in training, and sealed.
    levels: Vec<[Levels; 2]>,
    /// The application fields, which the heads read once they have been refitted.
    fields: Vec<String>,
    /// Those of them that may never lower a risk by rising.
    rising_fields: Vec<String>,
    products: Vec<String>,
    record_rule: RecordRule,
}

/// Where one of a panel's towers lies in its member's rows, counted in values.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seat {
    pub member: MemberId,
    pub start: usize,
    pub stride: usize,
}

impl Layout {
    /// The panels of the charter's top layer.
    pub fn of(charter: &Charter) -> Self {
        let (everyone, bank, disclosure) = (charter.everyone(), charter.bank(), charter.privacy.disclosure);
        let mut learning = charter.learning.clone();
        if disclosure == Disclosure::Scores {
            learning.embedding_width = 1;
        }
        // The bank's own values never leave it, so it has nothing to gain by rounding them.
        let finest = || [Levels::FINEST; 2].map(Levels::new);
        let levels =
            everyone.iter().map(|it| if it == bank { finest() } else { member_levels(charter) }).collect();
        let top_layer = charter.top_layer;
        let mut plain = Self::new(top_layer.panels(everyone, bank), &learning);
        if top_layer == TopLayer::Anchored {
            // With the bank's lone tower to read, a pair's head differs from `b` only by what its member adds. No
            // gradient goes back that way, so no other member has a hand in that tower.
            let lone_tower = plain.seats[0][0];
            plain.seats[1..].iter_mut().for_each(|seats| seats.push(lone_tower));
        }
        let record_rule = RecordRule::of(charter);
        let (fields, rising_fields) = (charter.application.clone(), charter.risk_rises_with.clone());
        let (bank, products) = (Some(bank), charter.product_names());
        Self { top_layer, disclosure, bank, levels, fields, rising_fields, products, record_rule, ..plain }
    }

    /// Plain split networks that hide nothing, to compare ours with. Any panels will do, as long as none
    /// is empty and every member has a seat.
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
        Self {
            top_layer: TopLayer::Panels,
            seats: seats.collect(),
            panels,
            members,
            learning: learning.clone(),
            disclosure: Disclosure::Rich,
            bank: None,
            levels: vec![[Levels::FINEST; 2].map(Levels::new); members.len()],
            fields: Vec::new(),
            rising_fields: Vec::new(),
            products: Vec::new(),
            record_rule: RecordRule::majority_of(members),
        }
    }

    pub fn top_layer(&self) -> TopLayer {
        self.top_layer
    }

    /// The members whose panels' heads are [terms](crate::terms), in the order of those panels, which follow the bank's.
    pub(crate) fn members_with_terms(&self) -> impl Iterator<Item = MemberId> {
        self.members.iter().filter(|&member| self.sealed_levels(member).marks_no_record())
    }

    /// How many log-odds the heads give for one application: one for each panel. The anchored layer takes those at the
    /// median loan, and then the bank's own once more, at the loan that is asked for.
    pub(crate) fn scores(&self) -> usize {
        self.panels.len() + usize::from(self.top_layer == TopLayer::Anchored)
    }

    /// For one row. Only the anchored layer needs the last byte, which says who holds no record.
    pub fn alert_bytes(&self) -> usize {
        3 + usize::from(self.top_layer == TopLayer::Anchored)
    }

    pub(crate) fn record_rule(&self) -> RecordRule {
        self.record_rule
    }

    /// What the heads read at each place in each member's sealed embedding of one customer.
    pub(crate) fn values_of<'a>(
        &'a self,
        embeddings: &'a [&[u8]],
    ) -> impl Fn(MemberId, usize) -> f32 + Copy + 'a {
        move |member, at| decode_embedding(self.sealed_levels(member).nearest(embeddings[member.index()][at]))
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

    pub fn disclosure(&self) -> Disclosure {
        self.disclosure
    }

    /// What the member's values are rounded to in a training step, after a dither is added.
    pub fn training_levels(&self, member: MemberId) -> &Levels {
        &self.levels[member.index()][0]
    }

    /// What the member's values are rounded to once its towers are frozen, for the refit and the seal.
    pub fn sealed_levels(&self, member: MemberId) -> &Levels {
        &self.levels[member.index()][1]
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

    pub(crate) fn fields(&self) -> &[String] {
        &self.fields
    }

    pub(crate) fn products(&self) -> &[String] {
        &self.products
    }

    /// For each input of a head that reads these fields, whether the risk must never fall as that input rises.
    /// A score has a direction, and a `rich` value has none. Nor has a forecast, which is subtracted.
    pub(crate) fn rises(&self, panel: Panel, fields: &[String]) -> Vec<bool> {
        let mut values = vec![self.disclosure == Disclosure::Scores; self.head_shape(panel).inputs];
        if self.members_with_terms().any(|member| panel.contains(member)) {
            values = panel.iter().chain(self.bank).map(|member| Some(member) != self.bank).collect();
        }
        values.into_iter().chain(fields.iter().map(|field| self.rising_fields.contains(field))).collect()
    }

    pub(crate) fn bank(&self) -> Option<MemberId> {
        self.bank
    }

    /// The towers that a panel's head reads.
    pub(crate) fn seats(&self, panel: usize) -> &[Seat] {
        &self.seats[panel]
    }

    /// Those of them that belong to the panel, and so learn from it.
    pub(crate) fn own_seats(&self, panel: usize) -> &[Seat] {
        &self.seats[panel][..self.panels[panel].len()]
    }

    pub(crate) fn towers_shape(&self, member: MemberId, inputs: usize) -> Shape {
        let stacked = self.panels_of(member).count();
        Shape { inputs, stacked, hidden: self.learning.tower_hidden, outputs: self.embedding_width() }
    }

    pub(crate) fn head_shape(&self, panel: Panel) -> Shape {
        let reads_lone_tower = self.top_layer == TopLayer::Anchored && panel.len() > 1;
        let inputs = (panel.len() + usize::from(reads_lone_tower)) * self.embedding_width();
        Shape { inputs, stacked: 1, hidden: self.learning.head_hidden, outputs: 1 }
    }
}

/// Names a panel by who sits on it, so that its seeds do not depend on which other panels exist.
pub(crate) fn seed_name(panel: Panel) -> String {
    panel.iter().map(|member| member.0.to_string()).collect()
}

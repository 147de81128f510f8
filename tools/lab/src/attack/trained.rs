//! A run and a gateway in one process, made of the production towers, heads, rule and alerts. There is
//! no network, and whatever a member seals is what the heads hear.

use charter::{MemberId, MemberSet, Row, Secret, Step};
use model::{
    HeadTraining, Heads, Lesson, Outcomes, Plan, Retraining, TowerTraining, Towers,
    alerts::{self, Alerts, Examined, History, Records, Terms},
    randomised_response,
};
use serde::Serialize;

use super::{Scene, Sheet};
use crate::rivals::{Court, Ruling, TopLayer};

/// Stands between one member and the coordinator. Positions are among the labelled rows.
pub trait Meddler: Send {
    /// May alter the member's embeddings, in a step or for the refit.
    fn send(&mut self, _positions: &[u32], _embeddings: &mut [u8]) {}

    fn receive(&mut self, _positions: &[u32], _gradients: &[u8]) {}
}

/// Meddles with nothing.
impl Meddler for () {}

#[derive(Clone)]
pub struct Trained<'a> {
    pub scene: &'a Scene,
    pub court: Court,
    pub heads: Heads,
    /// By member, what it would honestly seal.
    pub seals: Vec<Seal>,
    pub(super) examined: Vec<Examined>,
    /// What the bank remembers once those seals are published. Every lie is told after that.
    pub history: History,
    pub occasion: Occasion,
}

/// When a lie is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Occasion {
    NextSeal,
    /// In an update, just before the customer applies.
    Update,
    /// In the first row that the member sends for a customer whom the bank has just added.
    NewCustomer,
}

/// What a member commits itself to, and the bank examines for alerts.
#[derive(Clone)]
pub struct Seal {
    pub member: MemberId,
    /// For the whole roster.
    pub sheet: Sheet,
    /// For each row, whether the member says that it holds a record.
    pub holds: Vec<bool>,
}

impl Seal {
    pub fn records(&self) -> Records {
        Records::from_fn(self.holds.len(), |row| self.holds[row])
    }

    fn examine(&self, heads: &Heads) -> Examined {
        heads.examine(self.member, &self.sheet.bytes, self.records(), 0)
    }
}

/// An answer, in terms that fit every top layer and both levels of the lab.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Outcome {
    pub ruling: Ruling,
    /// The members that an alert names.
    pub accused: MemberSet,
}

impl Outcome {
    pub fn is_certified(&self) -> bool {
        self.ruling.certified && self.accused.is_empty()
    }
}

impl<'a> Trained<'a> {
    pub fn honestly(scene: &'a Scene, top: TopLayer) -> Self {
        Self::with_all(scene, top, &mut [])
    }

    pub fn with(scene: &'a Scene, top: TopLayer, meddling: MemberId, meddler: &mut dyn Meddler) -> Self {
        Self::with_all(scene, top, &mut [(meddling, meddler)])
    }

    pub fn with_all(scene: &'a Scene, top: TopLayer, meddlers: &mut [(MemberId, &mut dyn Meddler)]) -> Self {
        let (charter, court) = (&scene.charter, Court::new(top, &scene.charter));
        let (layout, seed, epsilon) = (&court.layout, charter.seed, charter.privacy.label_epsilon);
        let plan = Plan::new(charter, scene.labelled.len(), None);
        let begin = |member: MemberId| {
            TowerTraining::new(
                layout,
                member,
                scene.tables[member.index()].inputs(),
                &plan,
                &scene.secret(member),
            )
        };
        let mut towers: Vec<_> = layout.members().iter().map(begin).collect();
        let mut heads = HeadTraining::new(layout, &plan, seed, epsilon, &scene.secret(charter.bank()));
        let (mut schedule, coins) = (scene.schedule(&plan), Secret::new([0; 32]));
        let noisy =
            |&row: &Row| randomised_response(&coins, epsilon, scene.ids.key(row), scene.defaults(row));

        for step in (0..plan.steps).map(Step) {
            let positions = schedule.positions(step);
            let rows = scene.rows_at(&positions);
            let customers = scene.roster.stable_keys(&rows);
            let mut embeddings: Vec<_> = (towers.iter_mut().zip(&*scene.tables))
                .map(|(towers, table)| towers.forward(&customers, |at, out| table.decode(&rows[at], out)))
                .collect();
            meddlers.iter_mut().for_each(|(member, it)| it.send(&positions, &mut embeddings[member.index()]));
            let embeddings: Vec<_> = embeddings.iter().map(Vec::as_slice).collect();
            let gradients = heads.step(&customers, &embeddings, &rows.iter().map(noisy).collect::<Vec<_>>());
            meddlers.iter_mut().for_each(|(member, it)| it.receive(&positions, &gradients[member.index()]));
            towers.iter_mut().zip(gradients).for_each(|(towers, gradients)| towers.backward(&gradients));
        }

        let rows = scene.rows();
        let embed = |member: MemberId, towers: Towers| {
            let table = &scene.tables[member.index()];
            let towers = towers.with_blank(|inputs| table.decode_blank(inputs));
            let bytes = towers.embed(rows.len(), |at, out| table.decode(&rows[at], out));
            let holds = rows.iter().map(|&row| table.has_record(row)).collect();
            Seal { member, sheet: Sheet { width: layout.embedding_bytes(member), bytes }, holds }
        };
        let mut seals: Vec<_> =
            layout.members().iter().zip(&towers).map(|(member, it)| embed(member, it.towers())).collect();

        let positions = plan.refit_positions();
        let rows = scene.rows_at(&positions);
        let mut sample: Vec<_> = seals.iter().map(|seal| seal.sheet.select(&rows).bytes).collect();
        meddlers.iter_mut().for_each(|(member, it)| it.send(&positions, &mut sample[member.index()]));
        let labels: Vec<_> = rows.iter().map(|&row| scene.defaults(row)).collect();
        if Lesson::is_due(layout, &plan) {
            let (bank, lesson) =
                (charter.bank(), Lesson { embeddings: sample.clone(), defaulted: labels.clone() });
            let (table, customers) = (&scene.tables[bank.index()], scene.roster.stable_keys(&rows));
            let mut retraining =
                Retraining::new(layout, lesson, customers, table.inputs(), seed, &scene.secret(bank));
            while retraining.step(|positions, out| table.decode(&scene.rows_at(positions), out)) {}
            seals[bank.index()] = embed(bank, retraining.towers());
            sample[bank.index()] = seals[bank.index()].sheet.select(&rows).bytes;
            for (_, meddler) in meddlers.iter_mut().filter(|(member, _)| *member == bank) {
                meddler.send(&positions, &mut sample[bank.index()]);
            }
        }
        let sample: Vec<_> = sample.iter().map(Vec::as_slice).collect();
        let heads = heads
            .heads()
            .refit(Outcomes::without_fields(&scene.roster.stable_keys(&rows), &sample, &labels), seed);
        let examined = seals.iter().map(|seal| seal.examine(&heads)).collect();
        let history = History::empty(seals.len(), scene.roster.len());
        Self { scene, court, heads, seals, examined, history: history.clone(), occasion: Occasion::NextSeal }
            .published_after(history)
    }

    /// The same run, as if it had followed a version with this history.
    #[must_use]
    pub fn published_after(self, mut history: History) -> Self {
        alerts::raise(&self.examined, Terms::new(&self.scene.charter, &self.heads, true), &mut history);
        Self { history, ..self }
    }

    /// What each member would honestly say about these rows.
    pub fn truth(&self, rows: &[Row]) -> Vec<Sheet> {
        self.seals.iter().map(|seal| seal.sheet.select(rows)).collect()
    }

    /// Each panel's risk, row by row.
    pub fn risks(&self, said: &[Sheet]) -> Vec<f32> {
        let embeddings: Vec<_> = said.iter().map(|sheet| &sheet.bytes[..]).collect();
        self.heads.risks(&embeddings, &[], said[0].rows())
    }

    /// The answers about some rows, if one member has sealed `forged` and one may be missing.
    pub fn judge(&self, rows: &[Row], forged: Option<&Seal>, missing: Option<MemberId>) -> Vec<Outcome> {
        let mut said = self.truth(rows);
        if let Some(forged) = forged {
            said[forged.member.index()] = forged.sheet.select(rows);
        }
        if let Some(member) = missing.filter(|_| self.court.is_rival()) {
            said[member.index()] = self.seals[member.index()].sheet.average(rows.len());
        }
        let alerts = match self.occasion {
            Occasion::NextSeal => self.alerts_on_seal(rows, forged),
            Occasion::Update | Occasion::NewCustomer => self.alerts_on_update(rows, forged),
        };
        let outcome = |(alerts, ruling): (Alerts, _)| Outcome { ruling, accused: alerts.named() };
        alerts.into_iter().zip(self.court.hear(&self.heads, &said, missing)).map(outcome).collect()
    }

    /// What the alerts remember after a refresh, in which one member may have sealed `forged`.
    pub fn history_after(&self, forged: Option<&Seal>) -> History {
        self.refresh(forged).1
    }

    fn refresh(&self, forged: Option<&Seal>) -> (Vec<Alerts>, History) {
        let (mut examined, mut history) = (self.examined.clone(), self.history.clone());
        forged.inspect(|forged| examined[forged.member.index()] = forged.examine(&self.heads));
        let terms = Terms::new(&self.scene.charter, &self.heads, false);
        (alerts::raise(&examined, terms, &mut history).alerts, history)
    }

    fn alerts_on_seal(&self, rows: &[Row], forged: Option<&Seal>) -> Vec<Alerts> {
        let (alerts, _) = self.refresh(forged);
        rows.iter().map(|row| alerts[row.0 as usize]).collect()
    }

    fn alerts_on_update(&self, rows: &[Row], forged: Option<&Seal>) -> Vec<Alerts> {
        let sealed = self
            .alerts_on_seal(&self.scene.rows(), None)
            .into_iter()
            .flat_map(|it| it.to_bytes(&self.court.layout));
        let embeddings = Vec::from_iter(self.seals.iter().map(|it| it.sheet.bytes.to_vec()));
        let mut watch = super::watching::watch(
            &self.heads,
            (&embeddings, &self.examined),
            &Vec::from_iter(sealed),
            &self.history,
        );
        let (mut places, mut senders) = (rows.to_vec(), Vec::from_iter(forged));
        if self.occasion == Occasion::NewCustomer {
            places = (watch.rows() as u32..).take(rows.len()).map(Row).collect();
            places.iter().for_each(|&row| watch.add_row(super::watching::customer(row)));
            senders.extend(self.seals.iter().filter(|seal| forged.is_none_or(|it| it.member != seal.member)));
        }
        for Seal { member, sheet, holds } in senders {
            let (sent, width) = (sheet.select(rows).bytes, self.court.layout.embedding_bytes(*member));
            let arrival = |((&row, embedding), was): ((&Row, _), &Row)| alerts::Arrival {
                row,
                sent: alerts::Change::Row { embedding, has_record: holds[was.0 as usize] },
                is_new: true,
                is_logged: true,
            };
            watch.receive(
                *member,
                &Vec::from_iter(places.iter().zip(sent.chunks(width)).zip(rows).map(arrival)),
                true,
            );
        }
        watch.write(charter::Revision(1), Vec::new(), |batch| batch.id(<_>::default()));
        places.into_iter().map(|row| watch.alerts(row)).collect()
    }

    /// The answers when nobody lies.
    pub fn answer(&self, rows: &[Row]) -> Vec<Outcome> {
        self.judge(rows, None, None)
    }
}

//! One decision, as the bytes that a gateway and its mirrors sync.
//!
//! A record needs nothing but its stream's [`Origin`](crate::Origin) to be read, so a group can be cut after any one.
//! It may be recovered by a later release, so a new layout needs a new first byte.

use anyhow::{Context, Result};
use arrayvec::ArrayVec;
use charter::{MAX_FIELDS, MAX_MEMBERS, MemberSet, Revision, Version};
use model::{
    alerts::Alerts,
    offer::{Action, Advice, Offer},
    verdict::{Prediction, Standing, Verdict},
};

use crate::former;

/// No value of MessagePack begins with this, and so no record from before release 5.0.0.
const FIRST_BYTE: u8 = 0xc1;
/// The first byte, and the record's length in three.
const HEADER_BYTES: usize = 4;

/// One answer, as its client read it.
#[derive(Clone, Debug, PartialEq)]
pub struct Decision<'a> {
    pub customer_id: &'a str,
    pub application_id: Option<&'a str>,
    /// The name of the token that asked.
    pub token: &'a str,
    /// The application fields that the request gave, by name.
    pub application: ArrayVec<(&'a str, f64), { 2 * MAX_FIELDS }>,
    /// The product that the request named.
    pub product: Option<&'a str>,
    /// The cut-off that the request named, or else its product's. There is none if it took the charter's.
    pub cutoff: Option<f64>,
    /// Whether the cut-off is the product's, so that under another version the same request might get another.
    pub is_products_cutoff: bool,
    pub version: Version,
    pub revision: Revision,
    /// The names of the version's members, if an amendment has made them differ from the stream's.
    pub members: ArrayVec<&'a str, MAX_MEMBERS>,
    /// Or the reason for a refusal.
    pub outcome: Result<Outcome, &'a str>,
    pub missing: MemberSet,
    pub alerts: Alerts,
    /// The values that the answer was made from: each member's, in the charter's order. A refusal has none.
    pub contributions: &'a [u8],
    /// For each member, the position of the update that was scored, or 0 for its table's row, or `None` for no row.
    pub positions: ArrayVec<Option<u64>, MAX_MEMBERS>,
    /// Never set today. Before release 5.0.0, `positions` said how far each member's log had been applied.
    pub positions_are_cursors: bool,
}

/// What an answer with a prediction said.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Outcome {
    pub status: Status,
    pub prediction: Prediction,
    pub risk: f64,
    pub risk_bounds: [f64; 2],
    pub could_flip: MemberSet,
    /// Only the anchored layer gives this.
    pub holds_against: Option<u8>,
    pub advice: Advice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Certified,
    Anchored,
    Flagged,
    Degraded,
    Refused,
}

impl Status {
    pub const ALL: [Self; 5] =
        [Self::Certified, Self::Anchored, Self::Flagged, Self::Degraded, Self::Refused];

    pub fn of(standing: Standing) -> Self {
        match standing {
            Standing::Certified(_) => Self::Certified,
            Standing::Anchored(_) => Self::Anchored,
            Standing::Flagged { .. } => Self::Flagged,
            Standing::Degraded { .. } => Self::Degraded,
        }
    }

    pub fn name(self) -> &'static str {
        ["certified", "anchored", "flagged", "degraded", "refused"][self as usize]
    }
}

impl Outcome {
    pub fn new(verdict: Verdict, advice: Advice) -> Self {
        let Verdict { risk, prediction, risk_bounds, holds_against, standing } = verdict;
        let (status, could_flip) = (Status::of(standing), standing.could_flip());
        Self { status, prediction, risk, risk_bounds, could_flip, holds_against, advice }
    }
}

impl<'a> Decision<'a> {
    /// Appends the record. It allocates nothing if `out` has room.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let Alerts { replay, anomaly, no_record, withdrawn, unknown_to, incomplete, out_of_range } =
            self.alerts;
        let start = out.len();
        let flags = pack([
            self.application_id.is_some(),
            self.cutoff.is_some(),
            self.outcome.is_ok(),
            no_record,
            incomplete,
            out_of_range,
            self.positions_are_cursors,
            self.product.is_some(),
        ]);
        out.extend_from_slice(&[FIRST_BYTE, 0, 0, 0, flags]);
        put_bytes(out, self.customer_id);
        put_bytes(out, self.application_id.unwrap_or_default());
        put_bytes(out, self.token);
        put_number(out, self.version.0);
        put_number(out, self.revision.0);
        out.extend_from_slice(&[self.missing, replay, anomaly, withdrawn, unknown_to].map(MemberSet::bits));
        let scored = pack(self.positions.iter().map(Option::is_some));
        let counts = [self.application.len(), self.members.len(), self.positions.len(), scored.into()];
        out.extend_from_slice(&counts.map(|count| count as u8));
        for (name, value) in &self.application {
            put_bytes(out, name);
            out.extend_from_slice(&value.to_le_bytes());
        }
        self.members.iter().for_each(|name| put_bytes(out, name));
        self.positions.iter().flatten().for_each(|&position| put_number(out, position));
        self.cutoff.inspect(|cutoff| out.extend_from_slice(&cutoff.to_le_bytes()));
        if let Some(product) = self.product {
            put_bytes(out, product);
            out.push(pack([self.is_products_cutoff]));
        }
        match &self.outcome {
            Ok(outcome) => outcome.encode(out),
            Err(reason) => put_bytes(out, reason),
        }
        out.extend_from_slice(self.contributions);
        let length = (out.len() - start).to_le_bytes();
        out[start + 1..start + HEADER_BYTES].copy_from_slice(&length[..HEADER_BYTES - 1]);
    }

    /// Takes one record, of this release or an earlier one, from the front. It is lent, since moving it takes as long as
    /// reading it.
    pub(crate) fn decode(records: &mut &'a [u8], take: impl FnOnce(&Self)) -> Result<()> {
        let decoded = match Reader::of_next(records) {
            Some(reader) => reader.decision(take),
            None => former::decode(records).as_ref().map(take),
        };
        decoded.context("a decision's record is malformed")
    }

    /// Takes one record from the front, and decodes only its `customer_id` and `application_id`.
    pub(crate) fn decode_ids(records: &mut &'a [u8]) -> Result<(&'a [u8], Option<&'a [u8]>)> {
        let decoded = match Reader::of_next(records) {
            Some(reader) => reader.ids(),
            None => former::decode(records)
                .map(|it| (it.customer_id.as_bytes(), it.application_id.map(str::as_bytes))),
        };
        decoded.context("a decision's record is malformed")
    }
}

impl Outcome {
    fn encode(&self, out: &mut Vec<u8>) {
        let (Advice { offer, action, within_grace }, [low, high]) = (self.advice, self.risk_bounds);
        out.extend_from_slice(&[
            pack([self.prediction == Prediction::Decline, within_grace, self.holds_against.is_some()]),
            self.status as u8,
            action as u8,
            self.could_flip.bits(),
            self.holds_against.unwrap_or_default(),
        ]);
        out.extend_from_slice(
            [self.risk, low, high, offer.risk, offer.limit].map(f64::to_le_bytes).as_flattened(),
        );
    }
}

/// The first flag is the lowest bit.
fn pack(flags: impl IntoIterator<Item = bool>) -> u8 {
    flags.into_iter().enumerate().fold(0, |byte, (bit, flag)| byte | u8::from(flag) << bit)
}

fn unpack(byte: u8) -> [bool; 8] {
    std::array::from_fn(|bit| byte >> bit & 1 == 1)
}

/// In LEB128: seven bits a byte, lowest first.
#[inline]
pub(crate) fn put_number(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline]
fn put_bytes(out: &mut Vec<u8>, text: &str) {
    put_number(out, text.len() as u64);
    out.extend_from_slice(text.as_bytes());
}

/// What is left of one record.
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn of_next(records: &mut &'a [u8]) -> Option<Self> {
        let &header @ [FIRST_BYTE, ..] = records.first_chunk::<HEADER_BYTES>()? else { return None };
        records.split_off(..(u32::from_le_bytes(header) >> 8) as usize)?.get(HEADER_BYTES..).map(Self)
    }

    fn ids(mut self) -> Option<(&'a [u8], Option<&'a [u8]>)> {
        let [has_application_id, ..] = self.flags()?;
        Some((self.bytes()?, Some(self.bytes()?).filter(|_| has_application_id)))
    }

    fn decision(mut self, take: impl FnOnce(&Decision<'a>)) -> Option<()> {
        let [
            has_id,
            has_cutoff,
            has_outcome,
            no_record,
            incomplete,
            out_of_range,
            positions_are_cursors,
            has_product,
        ] = self.flags()?;
        let (customer_id, application_id, token) = (self.text()?, self.text()?, self.text()?);
        let (version, revision) = (Version(self.number()?), Revision(self.number()?));
        let [missing, replay, anomaly, withdrawn, unknown_to] = self.array()?.map(MemberSet::from_bits);
        let [fields, members, positions, scored] = self.array()?;
        let mut decision = Decision {
            customer_id,
            application_id: has_id.then_some(application_id),
            token,
            application: ArrayVec::new(),
            product: None,
            cutoff: None,
            is_products_cutoff: false,
            version,
            revision,
            members: ArrayVec::new(),
            outcome: Err(""),
            missing,
            alerts: Alerts { replay, anomaly, no_record, withdrawn, unknown_to, incomplete, out_of_range },
            contributions: &[],
            positions: ArrayVec::new(),
            positions_are_cursors,
        };
        for _ in 0..fields {
            decision.application.try_push((self.text()?, self.float()?)).ok()?;
        }
        for _ in 0..members {
            decision.members.try_push(self.text()?).ok()?;
        }
        for &is_scored in unpack(scored).get(..positions.into())? {
            decision.positions.try_push(if is_scored { Some(self.number()?) } else { None }).ok()?;
        }
        decision.cutoff = if has_cutoff { Some(self.float()?) } else { None };
        if has_product {
            (decision.product, decision.is_products_cutoff) = (Some(self.text()?), self.flags()?[0]);
        }
        decision.outcome = if has_outcome { Ok(self.outcome()?) } else { Err(self.text()?) };
        decision.contributions = self.0;
        take(&decision);
        Some(())
    }

    #[inline(always)]
    fn outcome(&mut self) -> Option<Outcome> {
        let [declines, within_grace, is_anchored, ..] = self.flags()?;
        let [status, action, could_flip, holds_against] = self.array()?;
        Some(Outcome {
            status: *Status::ALL.get(usize::from(status))?,
            prediction: if declines { Prediction::Decline } else { Prediction::Approve },
            could_flip: MemberSet::from_bits(could_flip),
            holds_against: is_anchored.then_some(holds_against),
            risk: self.float()?,
            risk_bounds: [self.float()?, self.float()?],
            advice: Advice {
                offer: Offer { risk: self.float()?, limit: self.float()? },
                action: *Action::ALL.get(usize::from(action))?,
                within_grace,
            },
        })
    }

    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }

    fn flags(&mut self) -> Option<[bool; 8]> {
        self.array().map(|[byte]| unpack(byte))
    }

    fn float(&mut self) -> Option<f64> {
        self.array().map(f64::from_le_bytes)
    }

    #[inline(always)]
    fn number(&mut self) -> Option<u64> {
        let mut number = 0;
        for seventh in 0..u64::BITS.div_ceil(7) {
            let [byte] = self.array()?;
            number |= u64::from(byte & 0x7f) << (7 * seventh);
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }

    #[inline(always)]
    fn bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.number()?;
        self.0.split_off(..length as usize)
    }

    #[inline(always)]
    fn text(&mut self) -> Option<&'a str> {
        str::from_utf8(self.bytes()?).ok()
    }
}

/// A record holds their places in these lists.
#[test]
fn statuses_and_actions_keep_their_numbers() {
    assert_eq!(Status::ALL.map(Status::name)[..4], ["certified", "anchored", "flagged", "degraded"]);
    assert_eq!(Action::ALL.map(Action::name)[..4], ["approve", "approve_limited", "decline", "refer"]);
}

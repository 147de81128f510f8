//! Erasures, and the register that never forgets one.

use std::{
    collections::{BTreeMap, HashMap},
    fmt,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize, Serializer, ser::SerializeStruct};

use crate::{BatchId, CustomerKey, Digest, LogCursor, PublicKey, Secret, Signature};

/// Stands for the erasures that a customer has had. Most have had none, and their life is [`Life::EMPTY`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Life(#[serde(with = "hex")] pub [u8; 16]);

impl Life {
    pub const EMPTY: Self = Self([0; 16]);

    /// Neither the order of the names matters, nor how often one is given.
    pub fn of(names: impl IntoIterator<Item = Digest>) -> Self {
        let mut names = Vec::from_iter(names.into_iter().map(|name| name.0));
        if names.is_empty() {
            return Self::EMPTY;
        }
        names.sort_unstable();
        names.dedup();
        Self(Digest::of(names.as_flattened()).0.as_chunks().0[0])
    }

    /// The life that follows these erasures of one customer. One that another [replaces](Erasure::replaces) is left out, so
    /// that it ends no later life when it comes back from a loss.
    pub fn after<'a>(erasures: impl Iterator<Item = &'a Arc<Erasure>> + Clone) -> Self {
        let counting = erasures.clone().filter(|it| !erasures.clone().any(|later| later.replaces(it)));
        Self::of(counting.map(|it| it.name))
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::EMPTY
    }
}

impl fmt::Debug for Life {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Life({})", hex::encode(&self.0[..4]))
    }
}

/// Where an erasure falls in one member's log. The default ends no row, and lets none pass by its position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ErasureBounds {
    /// A row at or below this position came before the erasure.
    pub ends: u64,
    /// A row above this position came after it.
    pub after: Option<u64>,
}

impl ErasureBounds {
    fn lowest(self, other: Self) -> Self {
        Self { ends: self.ends.min(other.ends), after: self.after.into_iter().chain(other.after).min() }
    }
}

/// Where in the bank's log an erasure was made. It orders erasures across a loss, with no clock.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ErasureOrigin {
    pub batch: BatchId,
    /// Covers the batches that were known to be lost by then. It is the same in all records of one name.
    #[serde(default)]
    pub lost: LogCursor,
    /// An erasure that records no origin counts among the lost if it lies at or below this position.
    #[serde(default)]
    pub lost_through: Option<u64>,
    /// The batch held only erasures, so no table need make up for its loss. Releases before 8.0.0 did not say.
    #[serde(default)]
    pub has_no_rows: bool,
}

impl ErasureOrigin {
    pub fn new(batch: BatchId, lost: LogCursor, has_no_rows: bool) -> Self {
        Self { batch, lost_through: (!lost.is_empty()).then(|| lost.position()), lost, has_no_rows }
    }
}

/// An origin is signed, so it leaves out the fields that an earlier release did. Logs store fields by their order, so
/// only the last ones may go.
impl Serialize for ErasureOrigin {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_set = [true, !self.lost.is_empty(), self.lost_through.is_some(), self.has_no_rows];
        let last = is_set.iter().rposition(|&it| it).unwrap_or(0);
        let mut fields = serializer.serialize_struct("ErasureOrigin", last + 1)?;
        fields.serialize_field("batch", &self.batch)?;
        if last >= 1 {
            fields.serialize_field("lost", &self.lost)?;
        }
        if last >= 2 {
            fields.serialize_field("lost_through", &self.lost_through)?;
        }
        if last >= 3 {
            fields.serialize_field("has_no_rows", &self.has_no_rows)?;
        }
        fields.end()
    }
}

/// The bank's signed word that some customers are erased.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Erasure {
    /// A retry that could not see its first attempt makes a second record with the same name and customers.
    pub name: Digest,
    pub customers: Vec<CustomerKey>,
    /// By the member's name, the bank's too. A member that is not listed has the default.
    pub bounds: BTreeMap<String, ErasureBounds>,
    pub signer: PublicKey,
    pub signature: Signature,
    /// Releases before 6.0.0 recorded none. Logs store fields by their order, so only the last may be left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<ErasureOrigin>,
}

impl Erasure {
    /// A longer submission becomes several erasures, so that each fits in a message.
    pub const MAX_CUSTOMERS: usize = 8192;

    pub fn sign(
        name: Digest,
        customers: Vec<CustomerKey>,
        bounds: BTreeMap<String, ErasureBounds>,
        secret: &Secret,
    ) -> Self {
        Self::sign_at(None, name, customers, bounds, secret)
    }

    pub fn sign_at(
        origin: Option<ErasureOrigin>,
        name: Digest,
        customers: Vec<CustomerKey>,
        bounds: BTreeMap<String, ErasureBounds>,
        secret: &Secret,
    ) -> Self {
        let unsigned = Self {
            name,
            customers,
            bounds,
            origin,
            signer: PublicKey::of(secret),
            signature: Signature([0; 64]),
        };
        Self { signature: Signature::on(unsigned.digest(), secret), ..unsigned }
    }

    /// A copy of this record, signed with the bank's new key.
    #[must_use]
    pub fn signed_again(&self, secret: &Secret) -> Self {
        Self::sign_at(self.origin.clone(), self.name, self.customers.clone(), self.bounds.clone(), secret)
    }

    /// Tells one record from another, whoever signed it.
    pub fn digest(&self) -> Digest {
        let customers = Digest::of(Vec::from_iter(self.customers.iter().map(|key| key.0)).as_flattened());
        let digest = Digest::of_json(&("tribunal erasure", self.name, customers, &self.bounds));
        self.origin.iter().map(Digest::of_json).fold(digest, Digest::then)
    }

    /// Whether this was made while `other` was lost, so that every row which follows this follows that too.
    pub fn replaces(&self, other: &Self) -> bool {
        let was_lost = |own: &ErasureOrigin| match &other.origin {
            // Only a made-up loss lets each follow the other.
            Some(other) => own.lost.contains(other.batch) && !other.lost.contains(own.batch),
            // An earlier release made it, so it came first, unless the bank went back to that release after the loss.
            None => own.lost_through.is_some_and(|last| other.bounds.values().all(|it| it.ends <= last)),
        };
        let lets_no_more_pass = |(member, own): (&String, &ErasureBounds)| {
            own.after.is_none_or(|after| other.bounds_at(member).ends <= after)
        };
        self.origin.as_ref().is_some_and(was_lost) && self.bounds.iter().all(lets_no_more_pass)
    }

    pub fn is_signed_by(&self, key: &PublicKey) -> bool {
        self.signer == *key && key.has_signed(self.digest(), &self.signature)
    }

    pub fn bounds_at(&self, member: &str) -> ErasureBounds {
        self.bounds.get(member).copied().unwrap_or_default()
    }

    /// Which of the register's buckets it is in.
    pub fn bucket(&self) -> usize {
        usize::from(u16::from_be_bytes([self.name.0[0], self.name.0[1]])) % Register::BUCKETS
    }
}

/// A set of erasures, which only grows.
///
/// Two holders find what differs by comparing [`Self::digest`], then [`Self::bucket_digests`], and then the records of
/// a [`Self::bucket`]. Only those under the bank's present key take part, since nobody would accept the others. All of
/// them bind the holder.
#[derive(Clone, Debug, Default)]
pub struct Register {
    key: Option<PublicKey>,
    buckets: BTreeMap<usize, Bucket>,
    under_old_keys: BTreeMap<Digest, Arc<Erasure>>,
    by_customer: HashMap<CustomerKey, Vec<Arc<Erasure>>>,
    digest: OnceLock<Digest>,
}

#[derive(Clone, Debug, Default)]
struct Bucket {
    records: BTreeMap<Digest, Arc<Erasure>>,
    digest: OnceLock<Digest>,
}

impl Bucket {
    fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| digest_of_all(self.records.keys().copied()))
    }
}

fn digest_of_all(digests: impl Iterator<Item = Digest>) -> Digest {
    let all = Vec::from_iter(digests.map(|it| it.0));
    if all.is_empty() { Digest::default() } else { Digest::of(all.as_flattened()) }
}

impl Register {
    pub const BUCKETS: usize = 4096;

    /// `key` is the bank's present one. The default register takes every record to be under the present key.
    pub fn new(key: PublicKey) -> Self {
        Self { key: Some(key), ..Self::default() }
    }

    /// Returns whether the record is new, or newly under the present key. It does not check the signature.
    pub fn insert(&mut self, erasure: impl Into<Arc<Erasure>>) -> bool {
        let erasure = erasure.into();
        if self.has(&erasure) {
            return false;
        }
        let digest = erasure.digest();
        if self.under_old_keys.remove(&digest).is_none() {
            for &customer in &erasure.customers {
                self.by_customer
                    .entry(customer)
                    .or_insert_with(|| Vec::with_capacity(1))
                    .push(erasure.clone());
            }
        }
        if self.is_exchanged(&erasure) {
            let bucket = self.buckets.entry(erasure.bucket()).or_default();
            bucket.records.insert(digest, erasure);
            bucket.digest.take();
            self.digest.take();
        } else {
            self.under_old_keys.insert(digest, erasure);
        }
        true
    }

    /// Whether inserting it would change nothing.
    pub fn has(&self, erasure: &Erasure) -> bool {
        let digest = erasure.digest();
        self.buckets.get(&erasure.bucket()).is_some_and(|bucket| bucket.records.contains_key(&digest))
            || !self.is_exchanged(erasure) && self.under_old_keys.contains_key(&digest)
    }

    fn is_exchanged(&self, erasure: &Erasure) -> bool {
        self.key.as_ref().is_none_or(|key| *key == erasure.signer)
    }

    pub fn is_empty(&self) -> bool {
        self.buckets.is_empty() && self.under_old_keys.is_empty()
    }

    /// Every record, under whichever key.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Erasure>> {
        self.buckets.values().flat_map(|bucket| bucket.records.values()).chain(self.under_old_keys())
    }

    /// The records that have left the exchange, until the bank signs them again.
    pub fn under_old_keys(&self) -> impl ExactSizeIterator<Item = &Arc<Erasure>> {
        self.under_old_keys.values()
    }

    /// Everyone who was ever erased, in no order.
    pub fn customers(&self) -> impl ExactSizeIterator<Item = &CustomerKey> {
        self.by_customer.keys()
    }

    /// The records that name this customer.
    pub fn of(&self, customer: &CustomerKey) -> &[Arc<Erasure>] {
        self.by_customer.get(customer).map_or(&[], Vec::as_slice)
    }

    pub fn life(&self, customer: &CustomerKey) -> Life {
        Life::after(self.of(customer).iter())
    }

    /// One item for each of the customer's erasures. Of an erasure's copies, the lowest positions count.
    pub fn bounds(&self, customer: &CustomerKey, member: &str) -> Vec<ErasureBounds> {
        self.bounds_by_name(customer, member).into_values().collect()
    }

    pub fn bounds_by_name(&self, customer: &CustomerKey, member: &str) -> BTreeMap<Digest, ErasureBounds> {
        let mut by_name = BTreeMap::<Digest, ErasureBounds>::new();
        for erasure in self.of(customer) {
            let bounds = erasure.bounds_at(member);
            by_name.entry(erasure.name).and_modify(|it| *it = it.lowest(bounds)).or_insert(bounds);
        }
        by_name
    }

    /// Of the records in the exchange. It is all zeros if there are none.
    pub fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| digest_of_all(self.buckets.values().map(Bucket::digest)))
    }

    /// [`Self::BUCKETS`] digests. An empty bucket's is all zeros.
    pub fn bucket_digests(&self) -> Vec<Digest> {
        (0..Self::BUCKETS).map(|at| self.buckets.get(&at).map(Bucket::digest).unwrap_or_default()).collect()
    }

    /// One bucket's records with their digests, in the order of those.
    pub fn bucket(&self, index: usize) -> impl Iterator<Item = (&Digest, &Arc<Erasure>)> {
        self.buckets.get(&index).into_iter().flat_map(|bucket| &bucket.records)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn erasure(name: &str, ends: u64, after: Option<u64>, secret: &Secret) -> Erasure {
        let bounds = [("payroll".into(), ErasureBounds { ends, after })].into();
        Erasure::sign(Digest::of(name.as_bytes()), vec![CustomerKey::of("ann")], bounds, secret)
    }

    #[test]
    fn a_retry_is_the_same_erasure_and_its_lowest_positions_count() {
        let (secret, ann) = (Secret::new([1; 32]), CustomerKey::of("ann"));
        let mut register = Register::default();
        assert!(register.life(&ann).is_empty());
        register.insert(erasure("first", 100, None, &secret));
        let life = register.life(&ann);
        assert!(register.insert(erasure("first", 200, Some(500), &secret)));
        assert_eq!(register.life(&ann), life);
        assert_eq!(register.bounds(&ann, "payroll"), [ErasureBounds { ends: 100, after: Some(500) }]);
        assert_eq!(register.bounds(&ann, "admitted-since"), [ErasureBounds::default()]);
        register.insert(erasure("second", 600, None, &secret));
        assert!(![life, Life::EMPTY].contains(&register.life(&ann)));
    }

    #[test]
    fn an_erasure_that_was_lost_when_a_later_one_was_made_ends_no_life_when_it_comes_back() {
        let (secret, ann, stream) = (Secret::new([1; 32]), CustomerKey::of("ann"), <_>::default());
        let made = |number: u64, lost, after| {
            let lost = LogCursor::new([(stream, crate::StreamMark::whole(lost, lost))], 0);
            let origin = Some(ErasureOrigin::new(BatchId { stream, number }, lost, false));
            Erasure { origin, ..erasure(&number.to_string(), number, after, &secret) }
        };
        let ends_the_life = |repaired, late| {
            let mut register = Register::default();
            register.insert(repaired);
            let life = register.life(&ann);
            register.insert(late);
            assert!(!life.is_empty());
            register.life(&ann) != life
        };
        assert!(!ends_the_life(made(9, 5, None), made(5, 0, None)));
        assert!(ends_the_life(made(9, 5, None), made(6, 0, None)), "nobody knew that it was lost");
        assert!(ends_the_life(made(9, 5, Some(3)), made(5, 0, None)), "a row between them would count");
        assert!(ends_the_life(made(5, 0, None), made(9, 5, None)), "the later one always counts");
        let by_release_5 = |number| Erasure { origin: None, ..made(number, 0, None) };
        assert!(!ends_the_life(made(9, 5, None), by_release_5(5)));
        assert!(ends_the_life(made(9, 5, None), by_release_5(6)), "it lies beyond the loss");
        assert!(ends_the_life(by_release_5(5), made(9, 5, None)));
        let mut stored = made(9, 5, None);
        stored.origin.as_mut().unwrap().lost_through = None;
        assert!(ends_the_life(stored, by_release_5(5)), "rows have been stored under the life with both");
        assert_ne!(made(9, 5, None).digest(), made(9, 6, None).digest());
    }

    #[test]
    fn digests_lead_to_what_differs_whatever_the_order_of_arrival() {
        let secret = Secret::new([1; 32]);
        let all = Vec::from_iter((0..50).map(|it| erasure(&it.to_string(), it, None, &secret)));
        let [mut one, mut other] = <[Register; 2]>::default();
        all.iter().for_each(|it| assert!(one.insert(it.clone())));
        all[1..].iter().rev().for_each(|it| assert!(other.insert(it.clone())));
        assert_ne!(one.digest(), other.digest());
        let (ours, theirs) = (one.bucket_digests(), other.bucket_digests());
        assert!((0..Register::BUCKETS).filter(|&at| ours[at] != theirs[at]).eq([all[0].bucket()]));
        one.bucket(all[0].bucket()).for_each(|(_, it)| _ = other.insert(it.clone()));
        assert_eq!(one.digest(), other.digest());
    }

    #[test]
    fn a_record_under_an_old_key_binds_but_is_not_exchanged() {
        let (old, new) = (Secret::new([1; 32]), Secret::new([2; 32]));
        let record = erasure("first", 1, None, &old);
        let mut register = Register::new(PublicKey::of(&new));
        assert!(register.insert(record.clone()) && !record.is_signed_by(&PublicKey::of(&new)));
        assert!(!register.life(&record.customers[0]).is_empty());
        assert_eq!((register.digest(), register.under_old_keys().len()), (Digest::default(), 1));
        assert!(register.insert(record.signed_again(&new)) && !register.insert(record.clone()));
        assert_ne!(register.digest(), Digest::default());
        assert_eq!((register.of(&record.customers[0]).len(), register.under_old_keys().len()), (1, 0));
    }

    #[test]
    fn the_signature_covers_the_customers_and_the_bounds() {
        let secret = Secret::new([1; 32]);
        let (record, key) = (erasure("first", 1, None, &secret), PublicKey::of(&secret));
        assert!(record.is_signed_by(&key));
        assert!(!Erasure { customers: vec![CustomerKey::of("bob")], ..record.clone() }.is_signed_by(&key));
        assert!(!Erasure { bounds: BTreeMap::new(), ..record }.is_signed_by(&key));
    }
}

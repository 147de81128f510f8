//! Bringing two registers of erasures level, without sending either whole.
//!
//! The coordinator leads an [`Exchange`] with each member. The member keeps no state between calls: it stores what is
//! [`pushed`], and then gives its [`answer`]. Each side checks the bank's signature on every record that it is given.

use std::{
    collections::{BTreeSet, VecDeque},
    slice,
    sync::Arc,
};

use bytes::Bytes;
use charter::{Digest, Erasure, PublicKey, Register};
use cluster::wire::{self, ExchangeReply, ExchangeRequest};

/// A message takes no further record once it has this many bytes of them.
const PAGE_BYTES: usize = 1 << 20;
/// Nor once it has this many, since each costs a signature to check.
const PAGE_RECORDS: usize = 1024;
/// A request takes no further bucket once it lists this many records.
const PAGE_LISTED: usize = 16_384;
/// A bucket's digest is sent cut to this length. Only the bank can make a record, so nobody can search for a collision.
const BUCKET_DIGEST_BYTES: usize = 8;

/// Each message is printed after the sender's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadExchange {
    #[error("sent a malformed part of its register of erasures")]
    Malformed,
    #[error("sent an erasure that the bank has not signed")]
    Unsigned,
    /// An honest node may, while the nodes are being restarted under the bank's new key.
    #[error("sent an erasure under another key than the bank has in this node's charter")]
    OtherKey,
}

/// The records that a member must store before it answers. `bank` is the bank's present key.
pub fn pushed(request: &ExchangeRequest, bank: &PublicKey) -> Result<Vec<Erasure>, BadExchange> {
    verified(&request.erasures, slice::from_ref(bank))
}

/// The records that a member has handed back.
pub fn handed_back(reply: &ExchangeReply, bank: &PublicKey) -> Result<Vec<Erasure>, BadExchange> {
    verified(&reply.erasures, slice::from_ref(bank))
}

/// Asks for a page of the records that a member has only under these keys of the bank's, from beyond the one with this
/// digest. It is no part of an [`Exchange`].
pub fn ask_for_replaced(keys: &[PublicKey], after: Option<Digest>) -> ExchangeRequest {
    ExchangeRequest {
        replaced_keys: keys.iter().map(wire::json).collect(),
        replaced_after: after.map(wire::bytes).unwrap_or_default(),
        ..ExchangeRequest::default()
    }
}

/// The records that a member has given in reply to that.
pub fn under_replaced(reply: &ExchangeReply, keys: &[PublicKey]) -> Result<Vec<Erasure>, BadExchange> {
    verified(&reply.under_replaced_keys, keys)
}

fn verified(records: &[Bytes], keys: &[PublicKey]) -> Result<Vec<Erasure>, BadExchange> {
    if records.len() > PAGE_RECORDS {
        return Err(BadExchange::Malformed);
    }
    let verify = |json: &Bytes| {
        let erasure: Erasure = wire::document(json).map_err(|_| BadExchange::Malformed)?;
        let key = keys.iter().find(|&key| *key == erasure.signer).ok_or(BadExchange::OtherKey)?;
        erasure.is_signed_by(key).then_some(erasure).ok_or(BadExchange::Unsigned)
    };
    records.iter().map(verify).collect()
}

/// A member's reply. Its register must hold only what is durable, and by now all that was [`pushed`].
pub fn answer(register: &Register, request: &ExchangeRequest) -> ExchangeReply {
    let digest = wire::bytes(register.digest());
    let mut reply =
        ExchangeReply { under_old_keys: register.under_old_keys().len() as u64, ..ExchangeReply::default() };
    if request.wants_buckets && request.register != digest {
        reply.buckets = register.bucket_digests().into_iter().flat_map(shortened).collect();
    }
    if !request.replaced_keys.is_empty() {
        let after = digests(&request.replaced_after).pop_first();
        let later = register.under_old_keys().skip_while(|it| Some(it.digest()) <= after);
        let asked = later.filter(|it| request.replaced_keys.contains(&wire::json(&it.signer)));
        reply.under_replaced_keys = take_page(&mut asked.take(PAGE_RECORDS).cloned().collect());
    }
    let mut theirs = digests(&request.held);
    let asked = BTreeSet::from_iter(request.buckets.iter().take(Register::BUCKETS));
    let own = asked.into_iter().flat_map(|&index| register.bucket(index as usize));
    let mut news = own.filter(|(digest, _)| !theirs.remove(digest)).map(|(_, it)| it.clone()).collect();
    reply.erasures = take_page(&mut news);
    reply.has_more = !news.is_empty();
    reply.lacking = theirs.into_iter().flat_map(|digest| digest.0).collect();
    ExchangeReply { register: digest, ..reply }
}

/// The coordinator's side of one pass. Once that is over, each side has every record that the other had when it began.
pub struct Exchange {
    has_compared: bool,
    /// The buckets that differ, and have yet to be listed in full.
    differing: VecDeque<u32>,
    /// The records that the member lacks.
    to_push: VecDeque<Arc<Erasure>>,
}

impl Exchange {
    /// If the member lacks just the `likely_news`, the pass takes one call.
    pub fn new(likely_news: impl IntoIterator<Item = Arc<Erasure>>) -> Self {
        Self { has_compared: false, differing: VecDeque::new(), to_push: likely_news.into_iter().collect() }
    }

    /// The next call, or `None` if the pass is over.
    pub fn request(&mut self, register: &Register) -> Option<ExchangeRequest> {
        if self.has_compared && self.differing.is_empty() && self.to_push.is_empty() {
            return None;
        }
        let mut request = ExchangeRequest {
            register: wire::bytes(register.digest()),
            erasures: take_page(&mut self.to_push),
            ..ExchangeRequest::default()
        };
        if self.to_push.is_empty() {
            request.wants_buckets = !self.has_compared;
            let mut held = Vec::new();
            for &index in &self.differing {
                if held.len() >= PAGE_LISTED {
                    break;
                }
                request.buckets.push(index);
                held.extend(register.bucket(index as usize).map(|(digest, _)| digest.0));
            }
            request.held = held.into_flattened().into();
        }
        Some(request)
    }

    /// The caller must also put what was [`handed_back`] in its register, before the next request.
    pub fn on_reply(
        &mut self,
        register: &Register,
        request: &ExchangeRequest,
        reply: &ExchangeReply,
    ) -> Result<(), BadExchange> {
        if request.wants_buckets && reply.register != request.register {
            if reply.buckets.len() != Register::BUCKETS * BUCKET_DIGEST_BYTES {
                return Err(BadExchange::Malformed);
            }
            let pairs = register.bucket_digests().into_iter().map(shortened).zip(reply.buckets.as_chunks().0);
            self.differing =
                (0..).zip(pairs).filter(|(_, (ours, theirs))| ours != *theirs).map(|it| it.0).collect();
        }
        self.has_compared |= request.wants_buckets;
        if reply.lacking.len() > request.held.len() {
            return Err(BadExchange::Malformed);
        }
        let lacking = digests(&reply.lacking);
        let listed = request.buckets.iter().flat_map(|&index| register.bucket(index as usize));
        self.to_push.extend(listed.filter(|(digest, _)| lacking.contains(digest)).map(|(_, it)| it.clone()));
        if !reply.has_more {
            self.differing.drain(..request.buckets.len());
        }
        Ok(())
    }
}

fn take_page(records: &mut VecDeque<Arc<Erasure>>) -> Vec<Bytes> {
    let mut page = Vec::new();
    let mut bytes = 0;
    while bytes < PAGE_BYTES
        && page.len() < PAGE_RECORDS
        && let Some(erasure) = records.pop_front()
    {
        let json = wire::json(&*erasure);
        bytes += json.len();
        page.push(json);
    }
    page
}

fn digests(bytes: &[u8]) -> BTreeSet<Digest> {
    bytes.as_chunks().0.iter().copied().map(Digest).collect()
}

fn shortened(digest: Digest) -> [u8; BUCKET_DIGEST_BYTES] {
    digest.0.as_chunks().0[0]
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use charter::{CustomerId, Secret};

    use super::*;

    fn bank() -> Secret {
        Secret::new([1; 32])
    }

    fn erasure(customer: u64, secret: &Secret) -> Arc<Erasure> {
        let (name, customers) = (Digest::of(&customer.to_le_bytes()), vec![CustomerId::from(customer).key()]);
        Erasure::sign(name, customers, [].into(), secret).into()
    }

    fn register(customers: Range<u64>) -> Register {
        let mut register = Register::new(PublicKey::of(&bank()));
        customers.for_each(|it| _ = register.insert(erasure(it, &bank())));
        register
    }

    /// Returns how many calls the pass took, and how many records crossed.
    fn pass(mut exchange: Exchange, hub: &mut Register, member: &mut Register) -> (usize, usize) {
        let (key, mut calls, mut records) = (PublicKey::of(&bank()), 0, 0);
        while let Some(request) = exchange.request(hub) {
            pushed(&request, &key).unwrap().into_iter().for_each(|it| _ = member.insert(it));
            let reply = answer(member, &request);
            handed_back(&reply, &key).unwrap().into_iter().for_each(|it| _ = hub.insert(it));
            exchange.on_reply(hub, &request, &reply).unwrap();
            (calls, records) = (calls + 1, records + request.erasures.len() + reply.erasures.len());
        }
        assert_eq!(hub.digest(), member.digest());
        (calls, records)
    }

    #[test]
    fn only_what_differs_crosses_in_either_direction_and_in_pages() {
        let (mut hub, mut member) = (register(0..1200), register(1100..2300));
        let (calls, records) = pass(Exchange::new([]), &mut hub, &mut member);
        assert_eq!((calls, records, hub.iter().count()), (4, 2200, 2300));
        assert_eq!(pass(Exchange::new([]), &mut hub, &mut member), (1, 0));
    }

    #[test]
    fn a_new_erasure_takes_one_call_and_a_wrong_guess_only_takes_more() {
        let news = || Exchange::new([erasure(9, &bank())]);
        assert_eq!(pass(news(), &mut register(0..10), &mut register(0..9)), (1, 1));
        assert_eq!(pass(news(), &mut register(0..10), &mut register(0..5)), (3, 5));
    }

    #[test]
    fn nobody_takes_an_erasure_that_the_bank_has_not_signed() {
        let key = PublicKey::of(&bank());
        let widened =
            Erasure { customers: vec![CustomerId::from(2).key()], ..Erasure::clone(&erasure(1, &bank())) };
        for (forged, why) in
            [(&widened, BadExchange::Unsigned), (&erasure(1, &Secret::new([2; 32])), BadExchange::OtherKey)]
        {
            let erasures = vec![wire::json(forged)];
            let reply = ExchangeReply { erasures: erasures.clone(), ..ExchangeReply::default() };
            assert_eq!(handed_back(&reply, &key), Err(why));
            assert_eq!(pushed(&ExchangeRequest { erasures, ..<_>::default() }, &key), Err(why));
        }
    }

    #[test]
    fn an_erasure_under_an_old_key_is_counted_and_not_sent() {
        let mut member = register(0..3);
        member.insert(erasure(7, &Secret::new([2; 32])));
        assert_eq!(pass(Exchange::new([]), &mut register(0..0), &mut member).1, 3);
        assert_eq!(answer(&member, &ExchangeRequest::default()).under_old_keys, 1);
    }

    #[test]
    fn only_what_a_replaced_key_has_signed_is_taken_back() {
        let (replaced, older) = (Secret::new([2; 32]), Secret::new([3; 32]));
        let (keys, mut member) = ([PublicKey::of(&replaced)], register(0..3));
        member.insert(erasure(7, &replaced));
        member.insert(erasure(8, &older));
        let genuine = Erasure::clone(&erasure(7, &replaced));
        assert_eq!(
            under_replaced(&answer(&member, &ask_for_replaced(&keys, None)), &keys),
            Ok(vec![genuine.clone()])
        );
        assert!(
            answer(&member, &ask_for_replaced(&keys, Some(genuine.digest()))).under_replaced_keys.is_empty()
        );

        let widened = Erasure { customers: vec![CustomerId::from(2).key()], ..genuine };
        for (forged, why) in [(&widened, BadExchange::Unsigned), (&erasure(8, &older), BadExchange::OtherKey)]
        {
            let reply = ExchangeReply { under_replaced_keys: vec![wire::json(forged)], ..<_>::default() };
            assert_eq!(under_replaced(&reply, &keys), Err(why));
        }
    }
}

//! Every gRPC message between the members and the bank, and the JSON documents inside them.
#![no_main]

use std::sync::LazyLock;

use bundle::{changes::SignedChanges, exchange};
use charter::{Charter, Contents, Manifest, Publication, Register};
use cluster::wire::*;
use commit::{Chain, Link, Record, overlay::Head, training};
use prost::Message;

static CHARTER: LazyLock<Charter> = LazyLock::new(fuzz::charter);

macro_rules! decode {
    ($bytes:expr; $($message:ty),*) => { $(<$message>::decode($bytes).ok();)* };
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    decode!(bytes; PingRequest, BeginRequest, BeginReply, SupplyRequest, IngestRequest, SurveyRequest, SurveyReply);
    decode!(bytes; EarlyPiece, ReadBackRequest);
    decode!(bytes; FreezeRequest, FreezeReply, EmbedRequest, Chunk, SealRequest, SealReply, SignRequest, SignReply);
    decode!(bytes; RetireRequest, PresenceRequest, PresenceReply, ChangesRequest, ChangesReply, EnlistRequest);
    Earlier::decode(bytes).map(|earlier| earlier.parse()).ok();
    Checkpoint::decode(bytes).map(|checkpoint| checkpoint.parse()).ok();
    Ingested::decode(bytes).map(commit::Ingested::try_from).ok();
    ToTrainer::decode(bytes).map(training::Message::<training::ToTrainer>::try_from).ok();
    FromTrainer::decode(bytes).map(training::Message::<training::FromTrainer>::try_from).ok();
    decode!(bytes; BacklogRequest, BacklogReply);
    Changes::decode(bytes).map(SignedChanges::try_from).ok();
    Floor::decode(bytes).map(|floor| floor.parse(&CHARTER).digest()).ok();
    document::<Head>(bytes).map(|head| json(&head)).ok();

    if let Ok(set) = cursor_set(bytes)
        && let [first, second, third, ..] = Vec::from_iter(set.iter())[..]
    {
        assert!(!(first.covers(second) && second.covers(third)) || first.covers(third));
    }
    let (bank, register) = (&CHARTER.members[CHARTER.bank().index()].public_key, Register::default());
    if let Ok(request) = ExchangeRequest::decode(bytes) {
        assert!(exchange::pushed(&request, bank).unwrap_or_default().is_empty(), "nobody signed it");
        exchange::answer(&register, &request);
    }
    if let Ok(reply) = ExchangeReply::decode(bytes) {
        assert!(exchange::handed_back(&reply, bank).unwrap_or_default().is_empty(), "nobody signed it");
        let mut pass = exchange::Exchange::new([]);
        let request = pass.request(&register).expect("a pass has a first call");
        pass.on_reply(&register, &request, &reply).ok();
    }

    if let Ok(chain) = document::<Chain>(bytes) {
        chain.extends(chain.head()).ok();
        chain.extends(Link { height: u64::MAX, ..Link::default() }).ok();
    }
    document::<Contents>(bytes).map(|contents| contents.digest()).ok();
    document::<Manifest>(bytes).map(|manifest| json(&manifest)).ok();
    document::<Record>(bytes).ok();
    if let Ok(publication) = document::<Publication>(bytes) {
        assert!(publication.verify(&CHARTER).is_err(), "nobody signed it");
    }
});

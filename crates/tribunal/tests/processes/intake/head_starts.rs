//! A large roster travels before it is needed, and a node fetches nothing again that its disk has.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cluster::{config::RoleConfig, store::Store};
use data::synth;
use http::Method;
use parking_lot::Mutex;

use super::slow_bucket::{Call, SlowBucket};
use crate::support::*;

/// Of the roster, and of its tags.
const SHARDS: usize = 4;

async fn with_a_sharded_roster(bucket: &SlowBucket) -> Consortium {
    let world = synth::Settings { customers: 17_000, features: 6, members: 3, ..small_world() };
    Consortium::up_with(world, |it| (it.replicas, it.store) = (1, Some(bucket.config(0)))).await
}

/// Until the bucket is released.
fn held_if(is_held: bool) -> Duration {
    if is_held { Duration::from_hours(1) } else { Duration::ZERO }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_store_the_roster_before_the_bank_has_and_again_only_what_is_lost_or_damaged() {
    let bucket = SlowBucket::start();
    let consortium = with_a_sharded_roster(&bucket).await;
    let others = Vec::from_iter(consortium.world.members().filter(|it| *it != "bank").map(String::from));
    let [sound, struck] = &others[..] else { panic!("there are three members") };
    bucket.delay(|it| held_if(it.method == Method::PUT && it.name.starts_with("bank/sealed/1/bundle/")));
    let train = tokio::spawn(consortium.train());
    let have_it = async || consortium.nodes("trainer").iter().all(|it| it.log().contains("has come early"));
    eventually("every trainer has the roster", have_it).await;
    assert!(consortium.operator().record().await.unwrap().runs[0].inputs.is_none());

    let puts = |member: &str| bucket.calls(&Method::PUT, &format!("{member}/sealed/1/roster/"));
    let early = Vec::from_iter(BTreeSet::from_iter(puts(struck)));
    assert_eq!((early.len(), puts("bank").len()), (2 * SHARDS, 0));
    let store = Store::open(&bucket.config(1)).unwrap();
    let mut largest = early.clone();
    largest.sort_by_key(|name| std::cmp::Reverse(bucket.size_of(name)));
    let sizes = Vec::from_iter(early.iter().map(|name| bucket.size_of(name)));
    store.delete_even_if_held(&largest[0]).await.unwrap();
    store.put(&largest[1], "rot".into()).await.unwrap();
    bucket.release();
    train.await.unwrap();

    assert_eq!(Vec::from_iter(early.iter().map(|name| bucket.size_of(name))), sizes);
    // The two indexes come later. A call that is very slow is repeated, so the count is not exact.
    assert_eq!(BTreeSet::from_iter(puts(sound)).len(), 2 * SHARDS + 2);
    assert!(puts(sound).len() < 4 * SHARDS, "{:?}", puts(sound));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_fetches_a_roster_before_its_version_is_sealed_and_no_bundle_for_a_rollback() {
    let bucket = SlowBucket::start();
    let mut consortium = with_a_sharded_roster(&bucket).await;
    consortium.kill("gateway").await;
    let gateway = consortium.nodes("gateway").remove(0);
    edit_config(&gateway, |config| {
        let RoleConfig::Gateway(gateway) = &mut config.role else { unreachable!() };
        gateway.store.endpoints = bucket.config(1).endpoints;
    });
    consortium.start("gateway");
    consortium.train().await;
    let copies = |run: u64| {
        std::fs::read_dir(gateway.data_dir.join(format!("cache/sealed/{run}/bundle")))
            .map_or(0, Iterator::count)
    };

    bucket.delay(|it| held_if(it.method == Method::PUT && it.name.starts_with("bank/sealed/2/seals/")));
    let refresh = tokio::spawn(consortium.command(&["refresh"]));
    eventually("the gateway has the shards and their index", async || copies(2) == SHARDS + 1).await;
    bucket.release();
    success(refresh.await.unwrap());

    let erased = consortium.customers()[0].to_string();
    success(consortium.command(&["erase", &erased]).await);
    let fetched = Arc::<Mutex<Vec<String>>>::default();
    let noted = fetched.clone();
    bucket.delay(move |Call { name, address, .. }| {
        noted.lock().extend((*address == 1 && name.contains("/bundle/")).then(|| name.clone()));
        Duration::ZERO
    });
    let whole = copies(1);
    success(consortium.command(&["rollback"]).await);
    // A gateway does without a copy if its disk takes a second to open that.
    assert!(whole > 4 * SHARDS && fetched.lock().len() < whole, "{whole} copies, and {:?}", fetched.lock());
    let answers = consortium.answers().await;
    assert!(answers[0].risk.is_none() && answers.iter().any(|it| it.risk.is_some()), "{:?}", answers[0]);

    success(consortium.command(&["refresh"]).await);
    eventually("the disk has two versions", async || [1, 2, 4].map(copies) == [whole, 0, whole]).await;
}

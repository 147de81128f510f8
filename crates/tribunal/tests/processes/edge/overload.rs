use std::{num::NonZeroU32, time::Instant};

use client::{Answer, Status};
use futures::future::join_all;
use rustix::process::Signal;

use super::*;

#[tokio::test]
async fn the_excess_over_the_rating_is_refused_and_leaves_no_trace() {
    let consortium = serving(|limits| limits.max_per_second = NonZeroU32::new(20)).await;
    let (client, customers, began) = (consortium.client(), consortium.customers(), Instant::now());
    let replies = join_all(
        customers[..1000].iter().map(|&customer| client.post(0, "/v1/score", single(customer, false))),
    );
    let mut served = 0.0;
    for (reply, &customer) in replies.await.into_iter().zip(&customers) {
        let (status, body) = reply.unwrap();
        let answer: Answer = serde_json::from_slice(&body).unwrap();
        assert_eq!(answer.customer_id, customer.to_string());
        match (status.as_u16(), answer.status) {
            (200, Status::Certified | Status::Flagged) => served += 1.0,
            (429, Status::Refused) => {}
            other => panic!("{other:?}"),
        }
    }
    assert!((1.0..=20.0 * began.elapsed().as_secs_f64() + 3.0).contains(&served), "{served}");
    // Two turns of the rating, however many were refused.
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    assert_eq!(status(&client, "/v1/score", single(customers[0], false)).await, 200);
}

#[tokio::test]
async fn a_paused_member_cannot_make_applications_pile_up() {
    let consortium = serving(|limits| limits.max_in_flight = 10).await;
    let (client, body) = (consortium.client(), single(consortium.customers()[0], false));
    consortium.signal("telecom-embedder", Signal::STOP);
    let statuses = join_all((0..50).map(|_| status(&client, "/v1/score", body.clone()))).await;
    assert_eq!(statuses, [200; 50], "no application waits for a member, so none finds the gateway full");
    consortium.signal("telecom-embedder", Signal::CONT);
    assert_eq!(status(&client, "/v1/score", body).await, 200);
}

#[tokio::test]
async fn large_calls_take_turns_and_get_the_answers_that_single_ones_do() {
    let consortium = serving(|limits| limits.max_in_flight = 10).await;
    let (client, customers) = (consortium.client(), consortium.customers());
    let calls = customers.chunks(1000).chain([&customers[..]]).map(async |customers| {
        let (_, reply) = client.post(0, "/v1/score/batch", batch(customers, false)).await.unwrap();
        let mut reply: serde_json::Value = serde_json::from_slice(&reply).unwrap();
        serde_json::from_value::<Vec<Answer>>(reply["answers"].take()).unwrap()
    });
    let mut answers = join_all(calls).await;
    let whole = answers.pop().unwrap();
    assert_eq!(whole, answers.concat());
    assert!(whole.iter().all(|answer| answer.status.is_full()));
    for (&customer, answer) in customers.iter().zip(&whole).step_by(199) {
        assert_eq!(&client.score(customer, false).await.unwrap(), answer);
    }
}

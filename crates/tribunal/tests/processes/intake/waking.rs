//! A gateway that was paused while updates were acknowledged without it.

use client::Status;
use rustix::process::Signal;

use super::*;

#[tokio::test]
async fn a_gateway_that_wakes_takes_back_no_erasure_and_no_update_even_without_the_ledger() {
    let consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let ([erased, changed, donor], client) = (consortium.customers().as_chunks().0[0], consortium.client());
    let ask = async |customer: CustomerId| {
        let body = json!({ "customer_id": customer }).to_string();
        serde_json::from_slice::<Answer>(&client.post(0, "/v1/score", body.into()).await.unwrap().1).unwrap()
    };
    for is_erasure in [true, false] {
        eventually("answers are full", async || {
            matches!(ask(donor).await.status, Status::Certified | Status::Flagged)
        })
        .await;
        consortium.signal("gateway-0", Signal::STOP);
        let mut revision = 0;
        match is_erasure {
            true => drop(success(consortium.command(&["erase", erased.as_str()]).await)),
            false => revision = consortium.update_with("payroll", changed, donor).await,
        }
        consortium.signal("ledger", Signal::STOP);
        consortium.signal("gateway-0", Signal::CONT);
        for _ in 0..30 {
            let answer = ask(if is_erasure { erased } else { changed }).await;
            let owns_up = answer.revision >= Some(revision) || answer.missing == ["payroll"];
            assert!(answer.status == Status::Refused || !is_erasure && owns_up, "{answer:?}");
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        consortium.signal("ledger", Signal::CONT);
    }
    eventually("it has caught up", async || ask(changed).await.status != Status::Refused).await;
    assert!(consortium.ask_each(erased).await.iter().all(|it| it.status == Status::Refused));
}

#[tokio::test]
async fn a_gateway_that_does_not_hear_the_bank_calls_nobody_unknown() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let (client, body) = (consortium.client(), json!({ "customer_id": "newcomer" }).to_string());
    let status = async || client.post(0, "/v1/score", body.clone().into()).await.unwrap().0;
    assert_eq!(status().await, 404);
    consortium.lose("bank").await;
    assert_eq!(status().await, 503);

    let ids = json!([consortium.customers()[0], "newcomer"]);
    let body = json!({"inputs": [{"name": "customer_id", "datatype": "BYTES", "shape": [2], "data": ids}]});
    assert_eq!(client.post(0, "/v2/models/tribunal/infer", body.to_string().into()).await.unwrap().0, 503);
}

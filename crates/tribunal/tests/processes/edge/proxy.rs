//! `deploy/nginx.conf`, in a real nginx.

use client::Gateways;
use futures::{StreamExt, stream::FuturesUnordered};
use rustix::process::Signal;
use servers::Nginx;

use super::*;

const CONFIG: &str = include_str!("../../../../../deploy/nginx.conf");

#[tokio::test]
async fn nginx_passes_answers_on_refuses_a_tokens_excess_and_fails_over() {
    let consortium = Consortium::up_with(small_world(), |settings| settings.tls = true).await;
    consortium.train().await;
    let keys = consortium.cluster.dir.join("keys/bank");
    let config = CONFIG
        .replace("gateway-0.bank.example:7004", &address(&consortium, "gateway-0"))
        .replace("gateway-1.bank.example:7004", &address(&consortium, "gateway-1"))
        .replace("/etc/tribunal/https.", &format!("{}/bank-gateway-0-https.", text(&keys)))
        .replace("/etc/tribunal", text(&keys))
        .replace("limit_conn tokens 1024", "limit_conn tokens 4");
    // A trial gateway's certificate has an address for its host, and nginx checks only names.
    let unverified = config.replace("proxy_ssl_verify on", "proxy_ssl_verify off");
    let [wary, nginx] = [config, unverified].map(|config| Nginx::start(&config).unwrap());
    let through = |nginx: &Nginx, token: &str| {
        let (urls, token) = (vec![format!("https://{}", nginx.address)], token.into());
        Client::new(Gateways { urls, token, ..consortium.gateways() }).unwrap()
    };
    let (client, customers) = (through(&nginx, &consortium.cluster.token), consortium.customers());
    let body = single(customers[0], false);
    assert_eq!(status(&through(&wary, &consortium.cluster.token), "/v1/score", body.clone()).await, 503);
    let direct = consortium.client().post(0, "/v1/score/batch", batch(&customers, true)).await.unwrap();
    assert!(client.post(0, "/v1/score/batch", batch(&customers, true)).await.unwrap() == direct);

    consortium.signal("gateway", Signal::STOP);
    let mut calls: FuturesUnordered<_> =
        (0..10).map(|_| status(&client, "/v1/score", body.clone())).collect();
    assert_eq!(calls.by_ref().take(6).collect::<Vec<_>>().await, [429; 6]);
    consortium.signal("gateway", Signal::CONT);
    assert!(calls.all(async |status| status != 429).await);
    assert_eq!(status(&through(&nginx, "a guess"), "/v1/score", body.clone()).await, 401);

    consortium.ready("gateway").await;
    consortium.kill("gateway-0").await;
    eventually("nginx trusts the other", async || status(&client, "/v1/score", body.clone()).await == 200)
        .await;
    for _ in 0..20 {
        assert_ne!(status(&client, "/v1/score", body.clone()).await, 503);
    }
}

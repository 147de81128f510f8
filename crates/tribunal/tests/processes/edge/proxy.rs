//! `deploy/nginx.conf`, in a real nginx.

use std::{collections::BTreeSet, time::Duration};

use client::Gateways;
use futures::{StreamExt, stream::FuturesUnordered};
use lab::patrol::Patrol;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use servers::Nginx;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    sync::watch,
};

use super::*;
use crate::serving::scene::Scene;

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
        .replace("limit_conn tokens 4500", "limit_conn tokens 4");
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

fn without_tls(gateways: [String; 2], protocol: &str) -> Nginx {
    Nginx::start(&plain_config(gateways, protocol)).unwrap()
}

fn plain_config(gateways: [String; 2], protocol: &str) -> String {
    Vec::from_iter(CONFIG.lines().filter(|line| !line.contains("ssl_")))
        .join("\n")
        .replace("https:", "http:")
        .replace("ssl http2", protocol)
        .replace("gateway-0.bank.example:7004", &gateways[0])
        .replace("gateway-1.bank.example:7004", &gateways[1])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn behind_nginx_neither_a_rolling_restart_nor_slow_disks_cost_an_answer() {
    const SLOW_SYNC: &str =
        "#include <unistd.h>\nint fdatasync(int file) { usleep(30000); return fsync(file); }";
    let mut scene = Scene::up().await;
    let nginx = without_tls(["gateway-0", "gateway-1"].map(|it| address(&scene, it)), "http2");
    let through = Gateways { urls: vec![format!("http://{}", nginx.address)], ..scene.gateways() };
    let watch = Patrol::start(through, scene.customers(), Duration::from_millis(20)).unwrap();
    let preload = scene.preload("slow_sync", SLOW_SYNC);
    for name in ["bank-gateway-0", "bank-gateway-1", "bank-embedder-0"] {
        scene.stop(name).await;
        scene.run_under(name, &["env", &preload]);
        scene.start(name);
        scene.ready(name).await;
    }
    scene.heard(watch).await.assert_full();
    scene.check().await;
}

/// Stands in for a gateway, and answers once so many different requests have come.
async fn answer_after(requests: usize, socket: TcpListener, seen: watch::Sender<BTreeSet<String>>) {
    while let Ok((stream, _)) = socket.accept().await {
        let (mut lines, seen) = (BufReader::new(stream).lines(), seen.clone());
        tokio::spawn(async move {
            let first = lines.next_line().await.ok()??;
            while !lines.next_line().await.ok()??.is_empty() {}
            seen.send_if_modified(|seen| seen.insert(first) && seen.len() >= requests);
            seen.subscribe().wait_for(|seen| seen.len() >= requests).await.ok()?;
            let reply = b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\nconnection: close\r\n\r\n";
            lines.into_inner().write_all(reply).await.ok()
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nginx_does_not_take_gateways_that_are_all_slow_for_overloaded_ones() {
    const UNDER_WAY: usize = 1200;
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let seen = watch::Sender::default();
    let stand_in = |()| {
        let socket = net::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap().to_string();
        tokio::spawn(answer_after(UNDER_WAY, socket, seen.clone()));
        address
    };
    let nginx = without_tls([(); 2].map(stand_in), "");
    let call = async |number| {
        let mut stream = TcpStream::connect(&nginx.address).await.unwrap();
        stream.write_all(&post(&format!("/v1/score?{number}"), "token", b"")).await.unwrap();
        let status = BufReader::new(stream).lines().next_line().await.unwrap();
        assert_eq!(status.as_deref(), Some("HTTP/1.1 200 OK"));
    };
    futures::future::join_all((0..UNDER_WAY).map(call)).await;
}

#[tokio::test]
async fn a_batch_that_one_gateway_refuses_whole_goes_to_another_and_never_loses_its_status() {
    let well = serving(|_| ()).await;
    // This one has no version. It is given the same token.
    let untrained = Consortium::without_standbys().await;
    let tokens = |it: &Consortium| it.cluster.dir.join("tokens.toml");
    std::fs::copy(tokens(&well), tokens(&untrained)).unwrap();
    let [good, bad] = [&well, &untrained].map(|it| address(it, "gateway"));
    let body = batch(&well.customers()[..3], false);
    let ask = async |address: &str| {
        let urls = vec![format!("http://{address}")];
        let client = Client::new(Gateways { urls, ..well.gateways() }).unwrap();
        let (status, reply) = client.post(0, "/v1/score/batch", body.clone()).await.ok()?;
        let reply: serde_json::Value = serde_json::from_slice(&reply).unwrap();
        Some((status.as_u16(), reply["answers"][2]["status"] == "refused"))
    };
    eventually("it refuses each row", async || ask(&bad).await == Some((200, true))).await;

    let nginx = without_tls([bad.clone(), good], "http2");
    for _ in 0..20 {
        assert_eq!(ask(&nginx.address).await, Some((200, false)));
    }
    let nginx = without_tls([bad.clone(), bad.clone()], "http2");
    for _ in 0..5 {
        assert_eq!(ask(&nginx.address).await, Some((200, true)));
    }
    let silent = net::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let config = plain_config([silent.local_addr().unwrap().to_string(), bad], "");
    let nginx = Nginx::start(&config.replace("proxy_read_timeout 15s", "proxy_read_timeout 4s")).unwrap();
    let framing =
        format!("authorization: Bearer {}\r\ncontent-length: {}", well.gateways().token, body.len());
    let reply = exchange(&nginx, "/v1/score/batch", &framing, str::from_utf8(body.as_ref()).unwrap()).await;
    assert!(reply.starts_with("HTTP/1.1 200") && reply.contains("refused"), "{reply}");
}

/// Stands in for a gateway that gives this reply to any JSON object that has no other within it.
fn answering(reply: &'static str) -> String {
    let socket = net::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((stream, _)) = socket.accept().await {
            let mut stream = BufReader::new(stream);
            stream.read_until(b'}', &mut Vec::new()).await.ok();
            let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\nconnection: close", reply.len());
            stream.write_all(format!("{head}\r\n\r\n{reply}").as_bytes()).await.ok();
        }
    });
    address
}

/// The whole reply to a request that ends its connection.
async fn exchange(nginx: &Nginx, path: &str, framing: &str, body: &str) -> String {
    let request = format!("POST {path} HTTP/1.1\r\nhost: x\r\nconnection: close\r\n{framing}\r\n\r\n{body}");
    let (mut stream, mut reply) = (TcpStream::connect(&nginx.address).await.unwrap(), String::new());
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.read_to_string(&mut reply).await.unwrap();
    reply
}

#[tokio::test]
async fn an_inference_call_does_not_wait_out_a_silent_gateway() {
    let silent = net::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let config = plain_config([silent.local_addr().unwrap().to_string(), answering("scored")], "");
    // A call that is given the long timeout then never ends.
    assert!(config.contains("proxy_read_timeout 15s"));
    let nginx = Nginx::start(&config.replace("proxy_read_timeout 15s", "proxy_read_timeout 1d")).unwrap();
    for path in ["/v2/models/tribunal/infer", "/v2/models/tribunal/versions/1/infer"].repeat(3) {
        let reply =
            tokio::time::timeout(PATIENCE / 10, exchange(&nginx, path, "content-length: 2", "{}")).await;
        assert!(reply.expect("nginx waits for the silent gateway").ends_with("scored"));
    }
}

#[tokio::test]
async fn the_largest_batch_stays_off_the_disk_even_in_chunks_of_one_byte() {
    // nginx makes this folder as it starts, and cannot write a body there once it is gone.
    let scratch = tempfile::tempdir().unwrap();
    let config = plain_config([(); 2].map(|()| answering("scored")), "").replace(
        "  server {",
        &format!("  server {{ client_body_temp_path {};", text(&scratch.path().join("bodies"))),
    );
    let nginx = Nginx::start(&config).unwrap();
    std::fs::remove_dir(scratch.path().join("bodies")).unwrap();
    std::fs::write(scratch.path().join("bodies"), "").unwrap();
    let chunks = "1\r\n \r\n".repeat((512 << 10) - 1) + "1\r\n}\r\n0\r\n\r\n";
    let reply = exchange(&nginx, "/v1/score/batch", "transfer-encoding: chunked", &chunks).await;
    assert!(reply.ends_with("scored"), "{reply}");
}

/// While the file `CUT` is there, no connection can be made to `PORTS`.
const CUT_LINE: &str = r#"
#define _DEFAULT_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int socket, const struct sockaddr *to, socklen_t size) {
    int ports[] = PORTS, port = to->sa_family == AF_INET ? ntohs(((struct sockaddr_in *)to)->sin_port) : 0;
    if ((port == ports[0] || port == ports[1]) && !access(CUT, F_OK)) return errno = ENETUNREACH, -1;
    return syscall(SYS_connect, socket, to, size);
}"#;

/// C5.
#[tokio::test]
async fn nginx_leaves_a_gateway_that_degrades_every_answer() {
    let mut scene = Scene::up().await;
    let cut = scene.cluster.dir.join("cut");
    let [a, b] = [0, 1].map(|at| config_of(&scene.nodes("telecom-embedder")[at]).listen.port());
    let code = format!("#define CUT {:?}\n#define PORTS {{{a}, {b}}}{CUT_LINE}", text(&cut));
    let preload = scene.preload("cut-line", &code);
    std::fs::write(&cut, "").unwrap();
    scene.stop("gateway-0").await;
    scene.run_under("gateway-0", &["env", &preload]);
    scene.start("gateway-0");
    let (token, customer) = (scene.cluster.token.clone(), scene.customers()[0]);
    let calls = [("/v1/score", single(customer, false)), ("/v1/score/batch", batch(&[customer], false))];
    let count = async |nginx: &Nginx, words: &str| {
        let mut count = 0;
        for (path, body) in calls.iter().cycle().take(40) {
            let framing = format!("authorization: Bearer {token}\r\ncontent-length: {}", body.len());
            let reply = exchange(nginx, path, &framing, str::from_utf8(body).unwrap()).await;
            count += usize::from(reply.starts_with("HTTP/1.1 200") && reply.contains(words));
        }
        count
    };
    // On a busy machine, a slow answer must not be what sends a request to the other gateway.
    let start = |names: [&str; 2]| {
        let config = plain_config(names.map(|it| address(&scene, it)), "");
        Nginx::start(&config.replace("timeout 50ms", "timeout 15s")).unwrap()
    };
    let (both, alone) = (start(["gateway-0", "gateway-1"]), start(["gateway-0"; 2]));
    eventually("its line is cut", async || count(&alone, "degraded").await == 40).await;
    let is_full = async || {
        let mut full = 0;
        for _ in 0..5 {
            full += count(&both, r#""missing":[]"#).await;
        }
        full == 200
    };
    let left = tokio::time::timeout(PATIENCE / 10, eventually("it is left", is_full)).await;
    left.expect("answers through nginx stay degraded");
    assert_eq!(count(&alone, "degraded").await, 40, "a degraded answer is better than none");

    std::fs::remove_file(cut).unwrap();
    eventually("it is whole again", async || count(&alone, r#""missing":[]"#).await == 40).await;
}

/// C30.
#[tokio::test]
async fn a_token_has_one_share_however_bearer_is_spelt() {
    let config = plain_config([(); 2].map(|()| answering("scored")), "");
    let config = config.replace("rate=150000r/s", "rate=1r/m").replace("burst=4096 nodelay", "");
    let nginx = Nginx::start(&config).unwrap();
    for (credentials, status) in [("Bearer a", 200), ("bEARER a", 429), ("Bearer A", 200)] {
        let framing = format!("authorization: {credentials}\r\ncontent-length: 2");
        let reply = exchange(&nginx, "/v1/score", &framing, "{}").await;
        assert!(reply.starts_with(&format!("HTTP/1.1 {status}")), "{credentials}: {reply}");
    }
}

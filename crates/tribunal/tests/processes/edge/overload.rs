use client::{Answer, Status};
use cluster::config::RoleConfig;
use futures::future::join_all;
use rustix::process::Signal;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};

use super::*;

/// Sends requests without waiting for their answers, and then reads those, with their HTTP statuses.
async fn pipeline(stream: &mut BufReader<TcpStream>, requests: &[Vec<u8>]) -> Vec<(u16, Answer)> {
    stream.write_all(&requests.concat()).await.unwrap();
    let mut replies = Vec::new();
    for _ in requests {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            assert_ne!(stream.read_line(&mut head).await.unwrap(), 0, "the connection was closed");
        }
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
        let mut body = vec![0; length.parse().unwrap()];
        stream.read_exact(&mut body).await.unwrap();
        replies.push((head[9..12].parse().unwrap(), serde_json::from_slice(&body).unwrap()));
    }
    replies
}

/// No thread reads hundreds of requests within a deadline of 1 ms, so this is an overload on any machine.
#[tokio::test]
async fn an_overload_is_refused_in_part_and_the_rest_is_answered_rightly_and_it_leaves_no_trace() {
    let mut consortium = serving(|_| ()).await;
    let (client, customers) = (consortium.client(), consortium.customers()[..20].to_vec());
    let expected = client.score_all(&customers, false).await.unwrap();
    consortium.kill("gateway").await;
    edit_config(&consortium.nodes("gateway")[0], |config| {
        let RoleConfig::Gateway(gateway) = &mut config.role else { unreachable!() };
        (config.threads, gateway.limits.deadline_ms) = (Some(1), 1);
    });
    consortium.start("gateway");
    consortium.ready("gateway").await;

    let request = |&customer| post("/v1/score", &consortium.cluster.token, &single(customer, false));
    let requests: Vec<_> = customers.iter().map(request).collect();
    let (mut refused, mut answered) = (false, 0);
    let connect = async || BufReader::new(TcpStream::connect(address(&consortium, "gateway")).await.unwrap());
    let mut streams = join_all((0..800).map(|_| connect())).await;
    eventually("some are refused, and some answered", async || {
        for replies in join_all(streams.iter_mut().map(|stream| pipeline(stream, &requests))).await {
            for ((status, answer), expected) in replies.into_iter().zip(&expected) {
                if status == 429 {
                    assert_eq!((answer.status, answer.version, answer.risk), (Status::Refused, None, None));
                    assert_eq!(answer.customer_id, expected.customer_id);
                    refused = true;
                } else {
                    assert_eq!((status, &answer), (200, expected));
                    answered += 1;
                }
            }
        }
        refused && answered > 0
    })
    .await;

    assert!(pipeline(&mut streams[0], &requests).await.iter().all(|&(status, _)| status == 200));

    drop(streams);
    consortium.stop("gateway").await;
    let logged = success(consortium.command(&["decisions"]).await).lines().count();
    assert_eq!(logged, answered + 2 * customers.len(), "every answer is logged, and no refusal for overload");
}

#[tokio::test]
async fn a_paused_member_cannot_make_applications_pile_up() {
    // An application that waited for the member would outlast its client.
    let consortium = serving(|limits| limits.deadline_ms = 2 * PATIENCE.as_millis() as u64).await;
    let (client, customer) = (consortium.client(), consortium.customers()[0]);
    let burst = || join_all((0..50).map(|_| async { client.score(customer, false).await.unwrap() }));
    consortium.signal("telecom-embedder", Signal::STOP);
    assert!(burst().await.iter().all(|answer| answer.status != Status::Refused));
    outlast_presence().await;
    assert!(burst().await.iter().all(|it| it.status == Status::Degraded && it.missing == ["telecom"]));
    consortium.signal("telecom-embedder", Signal::CONT);
    eventually("answers are full", async || burst().await.iter().all(|it| it.status.is_full())).await;
}

#[tokio::test]
async fn large_calls_take_turns_and_get_the_answers_that_single_ones_do() {
    let consortium = serving(|_| ()).await;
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

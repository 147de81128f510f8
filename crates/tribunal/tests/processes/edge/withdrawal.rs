//! A token stops working once the file no longer lists it, whatever else is wrong with the file.

use std::fs;

use charter::Digest;
use client::Gateways;
use rustix::fs::{CWD, Mode, mkfifoat};

use super::*;

const STOLEN: &str = "a token that was stolen";

#[tokio::test]
async fn a_withdrawn_token_stops_working_whatever_is_left_of_the_file() {
    let consortium = Consortium::without_standbys().await;
    let file = consortium.cluster.dir.join("tokens.toml");
    let others = fs::read_to_string(&file).unwrap();
    let with = |entry: &str| format!("{others}\n[[tokens]]\nname = 'branches'\n{entry}\n");
    let thief = Client::new(Gateways { token: STOLEN.into(), ..consortium.gateways() }).unwrap();
    let lender = consortium.client();
    // A valid token gets as far as being told that its request is malformed.
    let ask = async |client| status(client, "/v1/score", "[]".into()).await;
    let gateway = &consortium.nodes("gateway")[0];

    for (left, for_the_thief, for_the_lender) in [
        (Some(String::new()), 401, 401),
        (Some(with("token = 'too short'")), 401, 400),
        (Some(with("token = 'a token that is new'\npermissions = ['scoer']")), 401, 400),
        (Some(with("token = 'cut sho")), 503, 503),
        (None, 503, 503),
    ] {
        fs::write(&file, with(&format!("token = '{STOLEN}'"))).unwrap();
        eventually("the token works", async || ask(&thief).await == 400 && gateway.is_ready().await).await;
        left.as_ref().map_or_else(|| fs::remove_file(&file), |left| fs::write(&file, left)).unwrap();
        eventually("the token is withdrawn", async || ask(&thief).await == for_the_thief).await;
        assert_eq!(ask(&lender).await, for_the_lender, "{left:?}");
        assert_eq!(gateway.is_ready().await, for_the_lender != 503, "{left:?}");
    }
}

#[tokio::test]
async fn no_token_outlasts_a_read_of_the_file_that_hangs() {
    let consortium = Consortium::without_standbys().await;
    let [file, pipe, copy] = ["tokens.toml", "pipe", "copy"].map(|name| consortium.cluster.dir.join(name));
    let lender = consortium.client();
    let ask = async || status(&lender, "/v1/score", "[]".into()).await;
    fs::copy(&file, &copy).unwrap();

    // Reading a pipe waits for as long as its writer is there, as reading from a silent server does.
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    let writer = fs::File::options().read(true).write(true).open(&pipe).unwrap();
    fs::rename(&pipe, &file).unwrap();
    eventually("the tokens are forgotten", async || ask().await == 503).await;

    fs::rename(&copy, &file).unwrap();
    drop(writer);
    eventually("the token works again", async || ask().await == 400).await;
}

#[tokio::test]
async fn the_operators_token_is_not_the_digest_of_the_trials() {
    let consortium = Consortium::without_standbys().await;
    let token = Digest::of(consortium.cluster.token.as_bytes()).to_string();
    let thief = Client::new(Gateways { token, ..consortium.gateways() }).unwrap();
    assert_eq!(status(&thief, "/v1/score", "[]".into()).await, 401);
}

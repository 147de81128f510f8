//! A token stops working once the file no longer lists it, whatever else is wrong with the file.

use std::fs;

use client::Gateways;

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

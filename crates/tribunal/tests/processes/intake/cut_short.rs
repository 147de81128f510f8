//! A reply that stops short of the log's head gives each customer their row as of its own cursor.

use bundle::changes::{Changes, SignedChanges};
use charter::{Cursor, RosterChange};
use cluster::{
    net,
    wire::{self, embedder_client::EmbedderClient},
};

use super::*;

#[tokio::test]
async fn what_comes_later_in_the_log_hides_no_row_from_a_reply_that_is_cut_short() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let everyone: Vec<_> = consortium.customers().into_iter().map(|it| (it, it)).collect();
    let (&(erased, _), others) = everyone.split_last().unwrap();
    let newcomers @ [changing, steady] = ["changing", "steady"].map(|id| id.parse().unwrap());
    consortium.update_with("retailer", changing, risky).await;
    consortium.update_with("retailer", steady, risky).await;
    consortium.update_with("bank", safe, safe).await;
    let served = consortium.operator().record().await.unwrap().serving.active.unwrap();
    consortium.kill("coordinator").await;

    let submit = async |member, id: &str, pairs: &[_]| {
        consortium.intake(member).update(id, consortium.lent(member, pairs)).await.unwrap().position
    };
    submit("bank", "everyone", &everyone).await;
    for part in 0..12 {
        for member in ["retailer", "bank"] {
            submit(member, &format!("more than fits a reply, part {part}"), others).await;
        }
    }
    let later = submit("retailer", "later", &[(changing, safe)]).await;
    submit("retailer", "later still", &[(changing, safe)]).await;
    let erasure = consortium.intake("bank").erase("later", &[erased]).await.unwrap().position;

    let ask = async |member: &str, position: u64, roster_changes: &[RosterChange]| -> Changes {
        let signed = served.signed_versions().nth(served.manifest.contents.place(member).unwrap().index());
        let versions = vec![wire::ChangesWanted {
            version: served.version.0,
            signed: signed.as_ref().map(Into::into),
            since: Some(Cursor { position, roster_changes: 0 }.into()),
            roster_changes: wire::RosterChange::list(roster_changes),
            ..Default::default()
        }];
        let identity = consortium.nodes("coordinator")[0].identity().unwrap();
        let embedder = consortium.nodes(&format!("{member}-embedder")).remove(0);
        let channel = net::channel(&identity, &embedder.address, embedder.identity().unwrap().peer());
        let mut client = EmbedderClient::new(channel.unwrap());
        let reply = client.changes(wire::ChangesRequest { versions }).await.unwrap().into_inner();
        SignedChanges::try_from(reply.versions[0].changes.clone().unwrap()).unwrap().changes
    };
    let retailer = ask("retailer", 2, &newcomers.map(RosterChange::Added)).await;
    let bank = ask("bank", 1, &[]).await;
    assert!(retailer.until.position < later && bank.until.position < erasure, "a reply is not cut short");
    assert_eq!(retailer.until.roster_changes, 2);
    let mut embeddings = retailer.embeddings.rchunks(retailer.embeddings.len() / retailer.rows.len());
    let newcomers_are_alike = embeddings.next() == embeddings.next();
    let has_the_erased_customers_row = bank.rows.len() == everyone.len();
    assert_eq!((newcomers_are_alike, has_the_erased_customers_row), (true, true));
}

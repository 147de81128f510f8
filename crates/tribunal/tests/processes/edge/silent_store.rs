//! Receipts need the bank's store, and nothing else waits for them while it is silent.

use std::{fs, time::Duration};

use futures::future::join_all;
use local::Records;
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use super::*;

/// Far less than the five minutes after which a folder's read is given up, and far more than any reply needs.
const HANG: Duration = Duration::from_secs(120);

#[tokio::test]
async fn receipts_that_wait_for_the_store_end_in_502_and_hold_up_no_batch() {
    let consortium = serving(|limits| limits.deadline_ms = 200).await;
    let (file, customers) = (consortium.cluster.dir.join("update.parquet"), consortium.customers());
    let records = Records::read(&consortium.file("bank")).unwrap();
    records.borrowed([(customers[0], customers[1])].into_iter()).unwrap().write(&file).unwrap();
    success(consortium.command(&["update", "--member", "bank", text(&file)]).await);

    // Reading a pipe that nobody writes to waits, as reading from a silent server does.
    let pipe = consortium.cluster.dir.join("pipe");
    for entry in fs::read_dir(consortium.cluster.store("bank").join("overlay/entries")).unwrap() {
        mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
        fs::rename(&pipe, entry.unwrap().path()).unwrap();
    }
    let ask = async |path: &str, body: &[u8]| {
        let mut stream = TcpStream::connect(address(&consortium, "gateway")).await.unwrap();
        stream.write_all(&post(path, &consortium.cluster.token, body)).await.unwrap();
        let mut start = [0; 12];
        timeout(HANG, stream.read_exact(&mut start)).await.expect("the request hangs").unwrap();
        String::from_utf8_lossy(&start[9..]).into_owned()
    };
    // More than a token has workers. Their reads go on after the replies.
    let receipt = json!({"customer_id": customers[0], "receipt": true}).to_string();
    let statuses = join_all((0..16).map(|_| ask("/v1/score", receipt.as_bytes()))).await;
    assert!(statuses.contains(&"502".into()) && !statuses.contains(&"200".into()), "{statuses:?}");
    assert_eq!(ask("/v1/score/batch", &batch(&customers[..100], false)).await, "200");
}

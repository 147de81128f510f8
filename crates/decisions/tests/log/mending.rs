//! The nodes' copies mend what the store has damaged.

use tokio_util::sync::CancellationToken;

use super::*;

fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

impl Site {
    /// Runs a node on the gateway's disk until the log is whole.
    async fn mend(&self, customers: Range<u64>) {
        assert_ne!(self.logged().await, whole(customers.clone()));
        let node = self.mirror("disk", CancellationToken::new()).await;
        let mended = async {
            while self.logged().await != whole(customers.clone()) {
                sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
            () = node.ship() => unreachable!(),
            mended = timeout(Duration::from_secs(600), mended) => mended.unwrap(),
        }
    }
}

#[tokio::test]
async fn a_damaged_file_closing_record_or_joined_file_is_mended() {
    let site = Site::new();
    stop(site.start(&[0..2, 2..4, 4..6]).await).await;
    for part in [".parquet", "_closed"] {
        flip_a_bit(&site.files("store", part)[0]);
        site.mend(0..6).await;
    }

    // The gateway still has the loose files.
    let mut joiner = site.mirror("mirror", CancellationToken::new()).await.joiner();
    for _ in 0..2 {
        joiner.round().await.unwrap();
    }
    let [joined] = &site.files("store", ".parquet")[..] else { panic!("the files are not joined") };
    let damage = || {
        let mut bytes = fs::read(joined).unwrap();
        bytes[1000] ^= 1;
        fs::write(joined, bytes).unwrap();
    };
    damage();
    site.mend(0..6).await;

    // And the mirror has the joined one.
    site.files("store", ".parquet")
        .iter()
        .filter(|&it| it != joined)
        .for_each(|it| fs::remove_file(it).unwrap());
    fs::remove_dir_all(site.path("disk")).unwrap();
    fs::rename(site.path("mirror"), site.path("disk")).unwrap();
    site.mend(0..6).await;
}

#[tokio::test]
async fn a_copy_mends_the_store_before_it_expires() {
    let site = Site::new();
    stop(site.start(&[0..2, 2..4]).await).await;
    flip_a_bit(&site.files("store", ".parquet")[0]);
    for copy in site.files("disk/sent", ".parquet") {
        fs::File::open(copy).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    site.mend(0..4).await;
}

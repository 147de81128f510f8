//! What can be learned of a decision afterwards. The checks share one small cluster.

mod drivers;
mod planted;
mod reasons;

use self::planted::Planted;
use crate::support::{Consortium, small_world, success};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn decisions_are_traced_to_their_members_and_columns() {
    let planted = Planted::new();
    let consortium = Consortium::up_with(small_world(), |settings| {
        settings.replicas = 1;
        settings.amendments.extend(["keep_versions = 2", "privacy.label_epsilon = 'off'"].map(String::from));
        planted.write(&settings.data);
    })
    .await;
    for command in ["train", "refresh", "refresh", "refresh"] {
        success(consortium.command(&[command]).await);
    }
    reasons::agree_with_the_drivers(&consortium, &planted).await;
    reasons::check(&consortium, &planted).await;
    drivers::check(&consortium, &planted).await;
}

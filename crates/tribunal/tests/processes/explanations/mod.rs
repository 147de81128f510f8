//! What can be learned of a decision afterwards. The checks share one small cluster.

mod drivers;
mod notices;
mod planted;
mod reasons;

use self::planted::{Customer, Planted};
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
    consortium.train().await;
    let told = notices::apply(&consortium, planted.worst()[0]).await;
    let reformed =
        |it: &Customer| Customer { late_bills: 0, tenure: 99, plan: "family", has_address: true, ..*it };
    let mut later = Planted(planted.0.clone());
    later.0.iter_mut().filter(|it| it.causes() == 4).for_each(|it| *it = reformed(it));
    for data in [&later, &planted, &planted] {
        data.write(&consortium.settings.data);
        success(consortium.command(&["refresh"]).await);
    }
    reasons::agree_with_the_drivers(&consortium, &planted).await;
    notices::check(&consortium, &planted, &told).await;
    reasons::check(&consortium, &planted).await;
    drivers::check(&consortium, &planted).await;
}

//! Removing the uploads that were never finished, from a bucket on Garage.
//!
//! Such an upload keeps its bytes where no listing shows them, and so out of an erasure's reach. Garage's own ways to
//! remove them destroy finished objects. A lifecycle rule and `garage bucket cleanup-incomplete-uploads` both believe a
//! single server, which may have been away when an upload ended, and its abort then wins on every server. An abort
//! through S3 first asks a majority, and is refused if the upload has ended.

use std::{collections::BTreeSet, time::Duration};

use futures::future::{join, join_all};
use http::{Method, Response, StatusCode};
use object_store::path::Path as Key;
use serde::Deserialize;
use tokio::time::sleep;

use super::{
    Store, StoreError,
    bucket::{Bucket, Failure},
    place::Place,
};
use crate::retry::{until_ok, until_ok_warning};

/// An upload is aborted once two listings this far apart have shown it. Its put has then long been given up, so the
/// abort cannot cross its last step, which would take the object with it.
const LOOK_EVERY: Duration = Duration::from_hours(1);
const AFTER_A_FAILURE: Duration = Duration::from_mins(1);
const LIFECYCLE: [(&str, &str); 1] = [("lifecycle", "")];
/// Names the lifecycle rule that release 7.0.0 added to its buckets.
const OUR_RULE: &str = "<ID>tribunal-unfinished-uploads</ID>";

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    #[serde(default)]
    upload: Vec<Upload>,
    next_key_marker: Option<String>,
    next_upload_id_marker: Option<String>,
}

#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(rename_all = "PascalCase")]
struct Upload {
    key: String,
    upload_id: String,
}

/// A duty of every node. It ends at once unless the store may be on Garage.
pub async fn remove_unfinished_uploads(store: Store) {
    // A proxy may forbid either kind of call, and that must not hold up the other.
    let both = |bucket| join(keep_our_rule_away(bucket), keep_aborting(bucket));
    join_all(store.buckets().map(both)).await;
}

async fn keep_our_rule_away(bucket: &Bucket) {
    const WARNING: &str = "cannot check the bucket's lifecycle rules, so run `tribunal doctor`";
    while may_be_on_garage(bucket).await {
        until_ok_warning(WARNING, AFTER_A_FAILURE, || remove_our_rule(bucket)).await;
        sleep(LOOK_EVERY).await;
    }
}

async fn keep_aborting(bucket: &Bucket) {
    const WARNING: &str = "cannot remove the bucket's unfinished uploads, which may hold erased rows";
    let mut earlier = BTreeSet::new();
    while may_be_on_garage(bucket).await {
        earlier = until_ok_warning(WARNING, AFTER_A_FAILURE, || abort_again_listed(bucket, &earlier)).await;
        sleep(LOOK_EVERY).await;
    }
}

async fn may_be_on_garage(bucket: &Bucket) -> bool {
    until_ok(AFTER_A_FAILURE, || bucket.may_be_on_garage()).await
}

impl Store {
    /// Whether one of its buckets is on Garage, and has a lifecycle rule that aborts uploads.
    pub async fn has_rule_that_destroys_objects(&self) -> Result<bool, StoreError> {
        let look = async {
            for bucket in self.buckets() {
                if bucket.may_be_on_garage().await? && rules(bucket).await?.contains("<AbortIncomplete") {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        look.await.map_err(|failure| self.unreachable("read", "its lifecycle rules", &failure))
    }

    fn buckets(&self) -> impl Iterator<Item = &Bucket> {
        self.places("").filter_map(|it| if let Place::Bucket(bucket) = it { Some(&**bucket) } else { None })
    }
}

/// The bucket's lifecycle in XML, or nothing.
async fn rules(bucket: &Bucket) -> Result<String, Failure> {
    let reply = bucket.call(Method::GET, &Key::ROOT, &LIFECYCLE, "").await?;
    if reply.status() == StatusCode::NOT_FOUND { Ok(String::new()) } else { body_of(reply) }
}

/// The operator's own rules stay as they were written.
async fn remove_our_rule(bucket: &Bucket) -> Result<(), Failure> {
    let mut rules = rules(bucket).await?;
    let Some(at) = rules.find(OUR_RULE) else { return Ok(()) };
    let ends = rules[..at].rfind("<Rule>").zip(rules[at..].find("</Rule>"));
    let (start, end) = ends.ok_or("they cannot be read")?;
    rules.replace_range(start..at + end + "</Rule>".len(), "");
    let (method, body) = if rules.contains("<Rule>") { (Method::PUT, &*rules) } else { (Method::DELETE, "") };
    body_of(bucket.call(method, &Key::ROOT, &LIFECYCLE, body).await?)?;
    tracing::info!("removed the bucket's lifecycle rule for unfinished uploads");
    Ok(())
}

/// Aborts the uploads that an `earlier` listing showed too, and returns all that are listed now.
async fn abort_again_listed(
    bucket: &Bucket,
    earlier: &BTreeSet<Upload>,
) -> Result<BTreeSet<Upload>, Failure> {
    let (folder, mut listed) = (bucket.folder(), BTreeSet::new());
    let mut after = Some((String::new(), None::<String>));
    while let Some((key, id)) = after {
        let mut query = vec![("uploads", ""), ("prefix", &*folder)];
        query.extend((!key.is_empty()).then_some(("key-marker", &*key)));
        query.extend(id.as_deref().map(|id| ("upload-id-marker", id)));
        let page: Page =
            quick_xml::de::from_str(&body_of(bucket.call(Method::GET, &Key::ROOT, &query, "").await?)?)?;
        after = page.next_key_marker.filter(|it| !it.is_empty()).map(|key| (key, page.next_upload_id_marker));
        listed.extend(page.upload);
    }
    for Upload { key, upload_id } in listed.intersection(earlier) {
        let reply = bucket.call(Method::DELETE, &Key::parse(key)?, &[("uploadId", upload_id)], "").await?;
        // The upload had ended, or another node was quicker.
        if reply.status() != StatusCode::NOT_FOUND {
            body_of(reply)?;
        }
    }
    Ok(listed)
}

fn body_of(reply: Response<String>) -> Result<String, Failure> {
    match reply.status() {
        status if status.is_success() => Ok(reply.into_body()),
        status => Err(format!("the call was answered with {status}").into()),
    }
}

#[cfg(test)]
mod tests {
    use servers::Garage;

    use super::*;
    use crate::store::{StoreConfig, bucket::Haste};

    fn open(garage: &Garage, server: usize) -> Store {
        let (url, credentials) = (format!("s3://{}/own", Garage::BUCKET), Some(garage.credentials()));
        let endpoints = vec![garage.endpoint(server)];
        Store::open(&StoreConfig { url, endpoints, credentials, ..StoreConfig::default() }).unwrap()
    }

    /// X1.
    #[tokio::test]
    async fn a_server_that_missed_the_ends_of_uploads_has_only_the_unfinished_ones_aborted() {
        let (mut garage, bytes) = (Garage::start().unwrap(), bytes::Bytes::from(vec![7; 5000]));
        let (store, returned) = (open(&garage, 0), open(&garage, 2));
        let [bucket, stale] = [&store, &returned].map(|it| it.buckets().next().unwrap());
        assert!(bucket.may_be_on_garage().await.unwrap());
        let (mut begun, none) = (Vec::new(), BTreeSet::new());
        for name in ["finished-0", "finished-1", "finished-2", "unfinished"] {
            begun.push((name, bucket.send_ahead(name, &bytes).await.unwrap()));
        }
        let earlier = abort_again_listed(stale, &none).await.unwrap();
        // A slow call is repeated, so one object may have several uploads.
        let listed = BTreeSet::from_iter(earlier.iter().map(|it| it.key.clone()));
        assert_eq!(listed, BTreeSet::from_iter(begun.iter().map(|it| format!("own/{}", it.0))));
        let (_, Haste::SentAhead(_)) = begun.pop().unwrap() else { panic!("nothing was sent ahead") };
        garage.kill(2);
        for (name, upload) in begun {
            bucket.put(name, bytes.clone(), upload).await.unwrap();
        }
        let recent = bucket.send_ahead("recent", &bytes).await.unwrap();
        garage.restart(2).unwrap();

        // The server may list an upload for a while after its end.
        let is_due = |it: &Upload| it.key == "own/unfinished" && earlier.contains(it);
        while abort_again_listed(stale, &earlier).await.unwrap().iter().any(is_due) {
            sleep(Duration::from_millis(200)).await;
        }
        assert!(abort_again_listed(bucket, &none).await.unwrap().iter().any(|it| it.key == "own/recent"));
        bucket.put("recent", bytes.clone(), recent).await.unwrap();
        for name in ["finished-0", "finished-1", "finished-2", "recent"] {
            assert_eq!(returned.get(name).await.unwrap(), Some(bytes.clone()), "{name}");
        }
    }

    /// X1.
    #[tokio::test]
    async fn a_node_removes_the_rule_of_release_7_and_leaves_the_operators_own() {
        let garage = Garage::start().unwrap();
        let store = open(&garage, 0);
        let bucket = store.buckets().next().unwrap();
        let rule = |id: &str, action: &str| {
            format!("<Rule>{id}<Status>Enabled</Status><Filter></Filter>{action}</Rule>")
        };
        let abort = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation>\
            </AbortIncompleteMultipartUpload>";
        let (ours, expiry) = (rule(OUR_RULE, abort), "<Expiration><Days>9000</Days></Expiration>");
        for own in [String::new(), rule("<ID>own</ID>", expiry), rule("<ID>own</ID>", abort)] {
            let all = format!("<LifecycleConfiguration>{own}{ours}</LifecycleConfiguration>");
            body_of(bucket.call(Method::PUT, &Key::ROOT, &LIFECYCLE, &all).await.unwrap()).unwrap();
            assert!(store.has_rule_that_destroys_objects().await.unwrap());
            let until_removed = async {
                while rules(bucket).await.unwrap().contains(OUR_RULE) {
                    sleep(Duration::from_millis(50)).await;
                }
            };
            tokio::select! {
                () = remove_unfinished_uploads(store.clone()) => unreachable!(),
                () = until_removed => {}
            }
            assert_eq!(rules(bucket).await.unwrap().contains("<ID>own</ID>"), !own.is_empty());
            assert_eq!(store.has_rule_that_destroys_objects().await.unwrap(), own.contains(abort));
        }
    }
}

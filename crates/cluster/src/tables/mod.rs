//! Opens a member's table wherever it is kept. The `data` crate reads it, and is given only bytes, so that
//! it and `grade` have no network code. Every call here blocks.

pub mod new_keys;
pub mod shapes;
pub mod watched;

use std::{
    ops::Range,
    path::Path,
    sync::{Arc, LazyLock, mpsc},
    time::Duration,
};

use bytes::Bytes;
use data::{DataError, Description, Entry, Problem, S3Access, Source, Storage};
use tokio::runtime::{Builder, Runtime};

use crate::{
    explain,
    store::{
        StoreConfig,
        bucket::{Ambiguous, Bucket, Failure},
        failures::Refusal,
        without_body,
    },
};

/// A run that meets a longer outage pauses, and reads the table again when it is over.
const PERSISTENCE: Duration = Duration::from_secs(10);

static RUNTIME: LazyLock<std::io::Result<Runtime>> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(2).enable_all().build());

/// A member's table in a folder of data.
pub fn find(folder: &Path, member: &str) -> Result<Source, DataError> {
    open(Description::find(folder, member)?)
}

/// A table by the path of a file, a folder or a description.
pub fn at(path: &Path) -> Result<Source, DataError> {
    open(Description::at(path)?)
}

pub fn open(table: Description) -> Result<Source, DataError> {
    let storage = storage(&table)?;
    table.open_in(storage)
}

fn storage(table: &Description) -> Result<Arc<dyn Storage>, DataError> {
    let Some(location) = table.bucket() else { return table.local_storage() };
    let S3Access { endpoints, region, credentials, authority } = table.s3.clone();
    let url = format!("s3://{location}");
    let config = StoreConfig { url, endpoints, region, credentials, authority, ..StoreConfig::default() };
    let bucket = Bucket::open(location, &config, PERSISTENCE);
    let bucket = bucket.map_err(|failure| Problem::Refused(explain(&*failure)).at(&table.source))?;
    Ok(Arc::new(Objects(Arc::new(bucket))))
}

/// One object, or all those below a prefix.
struct Objects(Arc<Bucket>);

impl Storage for Objects {
    fn list(&self) -> Result<Vec<Entry>, Problem> {
        let bucket = self.0.clone();
        let objects = wait(async move { bucket.survey().await }).map_err(|failure| {
            if failure.is::<Ambiguous>() {
                let what = "both an object and a folder, or has a part that is both";
                return Problem::Foreign(what, "either may be an old export, so delete the older");
            }
            let problem = if failure.is::<Refusal>() { Problem::Refused } else { Problem::Unreachable };
            // Two kinds of failure quote an object's name, and so the values of its partition, which the bank must not hear.
            problem(match explain(&*failure) {
                words if words.contains("invalid path") => {
                    "an object's name has a control character, or a folder that is empty, `.` or `..`".into()
                }
                words if words.contains("continuation-token") => "its listing broke off".into(),
                words => without_body(&words),
            })
        })?;
        let entry = |(name, object): (String, object_store::ObjectMeta)| Entry {
            name,
            len: object.size,
            written: object.last_modified.into(),
            stamp: object.e_tag.unwrap_or_default(),
        };
        Ok(objects.into_iter().map(entry).collect())
    }

    fn read(&self, file: &Entry, range: Range<u64>) -> Result<Bytes, Problem> {
        let (bucket, Entry { name, stamp, .. }) = (self.0.clone(), file.clone());
        let bytes = wait(async move { bucket.get_range(&name, &stamp, range).await }).map_err(|failure| {
            // The failure names the object, and so the values of its partition, which the bank must not hear.
            tracing::warn!("cannot read an object of the table: {}", without_body(&explain(&*failure)));
            match failure.is::<Refusal>() {
                true => Problem::Refused("it may be listed, but not read".into()),
                false => Problem::Unreachable("a read failed".into()),
            }
        })?;
        bytes.ok_or(Problem::Changed)
    }

    fn is_remote(&self) -> bool {
        true
    }
}

/// The readers run on plain threads, and in commands on the runtime's own. So requests have a runtime apart.
fn wait<T: Send + 'static>(
    request: impl Future<Output = Result<T, Failure>> + Send + 'static,
) -> Result<T, Failure> {
    let (sender, reply) = mpsc::channel();
    RUNTIME.as_ref().map_err(ToString::to_string)?.spawn(async move { sender.send(request.await).is_ok() });
    reply.recv()?
}

//! Telling which program serves a bucket, since some need precautions that would only slow the others.

use http::{Method, Response, header::SERVER};

use super::{bucket::Failure, endpoint::Endpoint};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Make {
    Garage,
    /// Amazon's, Ceph's, MinIO's, or any other that is neither Garage nor SeaweedFS. These need no precautions.
    Plain,
    /// It may be SeaweedFS, whose name a proxy need not pass on.
    LikeSeaweedFs,
    /// The server's reply showed nothing, as for a wrong key or bucket. It gets every precaution.
    Unknown,
}

impl Make {
    /// Tells the program by its reply to a read of a name that no object has.
    pub async fn of(server: &Endpoint) -> Result<Self, Failure> {
        let reply = server.call(Method::GET, &server.absent, &[], "").await?;
        Ok(if reply.body().contains("NoSuchKey") { Self::by_reply(&reply) } else { Self::Unknown })
    }

    pub fn may_be_garage(self) -> bool {
        matches!(self, Self::Garage | Self::Unknown)
    }

    pub fn may_be_seaweedfs(self) -> bool {
        matches!(self, Self::LikeSeaweedFs | Self::Unknown)
    }

    fn by_reply(reply: &Response<String>) -> Self {
        let header = |name| reply.headers().get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
        // A proxy may hide SeaweedFS's name, but passes on its words.
        let may_be_seaweedfs = header(SERVER.as_str()).starts_with("SeaweedFS")
            || reply.body().contains("The specified key does not exist");
        // Garage does not name itself, but no other server uses these words. Ceph 16 is known by its requests' IDs.
        if reply.body().contains("<Message>Key not found</Message>") {
            Self::Garage
        } else if ["AmazonS3", "MinIO"].contains(&header(SERVER.as_str()))
            || header("x-amz-request-id").starts_with("tx0")
            || !may_be_seaweedfs
        {
            Self::Plain
        } else {
            Self::LikeSeaweedFs
        }
    }
}

#[test]
fn garage_and_seaweedfs_get_their_precautions_even_behind_a_proxy() {
    for (header, value, body, make) in [
        ("server", "nginx", "<Code>NoSuchKey</Code><Message>Key not found</Message>", Make::Garage),
        ("server", "MinIO", "", Make::Plain),
        ("x-amz-request-id", "tx00000a1b2c3-0065a0-10ab-default", "", Make::Plain),
        ("server", "nginx", "<Code>NoSuchKey</Code><Message>No such object.</Message>", Make::Plain),
        ("server", "SeaweedFS 4.48", "", Make::LikeSeaweedFs),
        ("server", "nginx", "<Message>The specified key does not exist.</Message>", Make::LikeSeaweedFs),
    ] {
        let reply = Response::builder().header(header, value).body(body.into()).unwrap();
        assert_eq!(Make::by_reply(&reply), make, "{value}");
    }
}

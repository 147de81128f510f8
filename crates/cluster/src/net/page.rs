use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use super::CONNECT_TIMEOUT;

const MAX_PAGE_BYTES: u64 = 4 << 20;

/// A page from the port that serves `metrics_url`, with its HTTP head, if it answers 200.
pub async fn metrics_page(metrics_url: &str, path: &str) -> std::io::Result<Option<String>> {
    let address = metrics_url.strip_prefix("http://").and_then(|rest| rest.strip_suffix("/metrics"));
    let address = address.ok_or_else(|| std::io::Error::other("write it as http://HOST:PORT/metrics"))?;
    let fetch = async {
        let (mut stream, mut reply) = (TcpStream::connect(address).await?, String::new());
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        stream.take(MAX_PAGE_BYTES).read_to_string(&mut reply).await?;
        Ok((reply.split(' ').nth(1) == Some("200")).then_some(reply))
    };
    timeout(CONNECT_TIMEOUT, fetch).await?
}

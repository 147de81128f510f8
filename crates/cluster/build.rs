//! Compiles every file in `/proto`, with no need for `protoc`.

use std::{error::Error, fs};

const PROTO: &str = "../../proto";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={PROTO}");
    let mut files = fs::read_dir(PROTO)?.map(|file| Ok(file?.path())).collect::<std::io::Result<Vec<_>>>()?;
    files.retain(|file| file.extension().is_some_and(|extension| extension == "proto"));
    files.sort();
    let descriptors = protox::compile(files, [PROTO])?;
    let builder = tonic_prost_build::configure().bytes(".").codec_path("crate::codec::Codec");
    Ok(builder.build_transport(false).compile_fds(descriptors)?)
}

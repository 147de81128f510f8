//! The client and the load generator, against stand-in gateways on real sockets.

mod gateway;
mod scoring;
mod traffic;

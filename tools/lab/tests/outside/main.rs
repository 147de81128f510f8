//! The client and the load generator, against stand-in gateways on real sockets.

mod client;
mod gateway;
mod load;
mod relay;

//! The crate's tests, on real sockets, disks and servers.

mod backups;
mod backups_of_losses;
mod cache;
mod consortium;
mod handshakes;
mod hostile;
mod identity;
mod late_puts;
mod ledger;
mod net;
mod odd_replies;
mod store;
mod strangers;
mod tasks;
mod work;

//! The files that configure nodes and operators. All of them reject unknown fields.

mod consent;
mod node;
mod operator;
mod secrets;

pub use self::{consent::*, node::*, operator::*, secrets::*};
pub use crate::{
    files::{read_private_toml as read_private, read_toml as read},
    identity::read_secret,
};

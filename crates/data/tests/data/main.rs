mod bad_input;
mod decoding;
mod formats;
mod roster;
mod support;
mod synth;

mod bad_input;
mod decoding;
mod descriptions;
mod formats;
mod roster;
mod support;
mod synth;

mod bad_input;
mod decoding;
mod descriptions;
mod formats;
mod movement;
mod roster;
mod support;
mod synth;

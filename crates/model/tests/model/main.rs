mod alert_schedules;
mod alerts;
mod anchored;
mod disclosure;
mod heads;
mod offer;
mod served;
mod training;
mod verdict;

use charter::{Charter, Disclosure, Member, PublicKey, Secret};

const MODES: [Disclosure; 2] = [Disclosure::Scores, Disclosure::Rich];

fn secret(byte: u8) -> Secret {
    Secret::new([byte; 32])
}

/// The first member holds the labels.
fn charter_of(members: usize, disclosure: Disclosure) -> Charter {
    let member = |index: usize| Member {
        name: format!("m{index}"),
        public_key: PublicKey::of(&secret(index as u8)),
        authority: index.to_string(),
    };
    let mut charter = Charter::new((0..members).map(member).collect(), "m0", 1);
    charter.privacy.disclosure = disclosure;
    charter
}

/// Uniform in -1..1, and a fixed function of its arguments.
fn noise(a: usize, b: usize, c: usize) -> f32 {
    let hash = blake3::hash(format!("{a} {b} {c}").as_bytes());
    f32::from(i16::from_le_bytes([hash.as_bytes()[0], hash.as_bytes()[1]])) / 32768.0
}

fn slices(tables: &[Vec<u8>]) -> Vec<&[u8]> {
    tables.iter().map(Vec::as_slice).collect()
}

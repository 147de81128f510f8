use charter::{Charter, Member, PublicKey, Secret};

/// Five members, and batches small enough for a fuzzer to fill.
pub fn charter() -> Charter {
    let member = |name: &str| Member {
        name: name.into(),
        public_key: PublicKey::of(&Secret::new([0; 32]).derive(name)),
        authority: String::new(),
    };
    let mut charter =
        Charter::new(["bank", "insurer", "payroll", "retailer", "telecom"].map(member).into(), "bank", 1);
    (charter.learning.step_rows, charter.learning.batch_rows) = (Some(2), Some(1));
    charter
}

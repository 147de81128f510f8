//! Files in which only the telecom knows anything, through four columns of different kinds.

use std::{fmt::Write, fs, path::Path};

use charter::CustomerId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CUSTOMERS: u64 = 6000;

#[derive(Clone, Copy)]
pub struct Customer {
    pub id: CustomerId,
    pub late_bills: u32,
    pub tenure: u32,
    pub plan: &'static str,
    pub has_address: bool,
}

pub struct Planted(pub Vec<Customer>);

impl Customer {
    /// How many of the four causes of default hold.
    pub fn causes(&self) -> usize {
        let causes = [self.late_bills > 60, self.tenure < 40, self.plan == "prepaid", !self.has_address];
        causes.into_iter().filter(|&holds| holds).count()
    }
}

impl Planted {
    pub fn new() -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let customer = |id| Customer {
            id: CustomerId::from(id),
            late_bills: rng.random_range(0..100),
            tenure: rng.random_range(0..100),
            plan: ["prepaid", "monthly", "family"][rng.random_range(0..3)],
            has_address: rng.random_bool(0.7),
        };
        Self((0..CUSTOMERS).map(customer).collect())
    }

    /// Replaces whatever is in the folder.
    pub fn write(&self, data: &Path) {
        fs::remove_dir_all(data).and_then(|()| fs::create_dir(data)).unwrap();
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for member in ["bank", "insurer", "payroll", "retailer", "telecom"] {
            let mut file = String::from(match member {
                "bank" => "customer_id,a,b,c,default\n",
                "telecom" => "customer_id,a,b,c,late_bills,tenure,plan,address\n",
                _ => "customer_id,a,b,c\n",
            });
            for customer @ Customer { id, late_bills, tenure, plan, has_address } in &self.0 {
                let ([a, b, c], toss): ([u8; 3], f64) = rng.random();
                let risk = [0.01, 0.04, 0.15, 0.4, 0.75][customer.causes()];
                let own = match member {
                    "bank" => format!(",{}", u8::from(toss < risk)),
                    "telecom" => {
                        format!(",{late_bills},{tenure},{plan},{}", if *has_address { "known" } else { "" })
                    }
                    _ => String::new(),
                };
                writeln!(file, "{id},{a},{b},{c}{own}").unwrap();
            }
            fs::write(data.join(format!("{member}.csv")), file).unwrap();
        }
    }

    /// Customers of whom all four causes hold, and clearly.
    pub fn worst(&self) -> Vec<Customer> {
        self.0.iter().copied().filter(|it| it.causes() == 4 && it.late_bills > 75 && it.tenure < 25).collect()
    }
}

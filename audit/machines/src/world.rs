//! The members' files, written here so that the audit knows the roster without asking the product.
//!
//! Every night has the same customers and labels and other features, so an answer that mixes two nights
//! equals neither night's.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Result, anyhow};

pub const MEMBERS: [&str; 5] = ["bank", "insurer", "payroll", "retailer", "telecom"];
/// The dishonest member, as a bit in a set of members.
pub const LIAR: u8 = 1 << 4;
/// On this night no column tells anything, so the gates must reject whatever is made of it.
pub const BROKEN_NIGHT: u8 = 2;
const COLUMNS: u64 = 40;

#[derive(clap::Args, Clone, Copy)]
pub struct World {
    #[arg(long)]
    pub customers: u32,
    #[arg(long)]
    pub seed: u64,
    /// The telecom knows the labels, and lies in its file
    #[arg(long)]
    pub poisoned: bool,
}

/// SplitMix64's last step. It is one to one, so customers' IDs differ, and they fill all 64 bits.
pub fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

pub fn customer_id(customer: u32) -> u64 {
    mix(customer.into())
}

impl World {
    pub fn write(self, night: u8, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        std::thread::scope(|scope| {
            let writers = [0, 1, 2, 3, 4].map(|m| scope.spawn(move || self.write_member(m, night, folder)));
            writers.into_iter().try_for_each(|writer| writer.join().map_err(|_| anyhow!("a writer died"))?)
        })
    }

    fn write_member(self, member: u64, night: u8, folder: &Path) -> Result<()> {
        let path = folder.join(format!("{}.csv", MEMBERS[member as usize]));
        let mut file = BufWriter::new(File::create(path.with_extension("partial"))?);
        let names: String = (0..COLUMNS).map(|column| format!(",x{column}")).collect();
        writeln!(file, "customer_id{names}{}", if member == 0 { ",default" } else { "" })?;
        for customer in 0..self.customers {
            if member != 0 && self.draw([1, member, customer.into()]).is_multiple_of(50) {
                continue;
            }
            write!(file, "{}", customer_id(customer))?;
            let (source, health) = self.told(member, customer);
            let health = if night == BROKEN_NIGHT { 0.0 } else { health };
            for column in 0..COLUMNS {
                let noise = self.bell([100 + u64::from(night), member * COLUMNS + column, source.into()]);
                write!(file, ",{}", ((health + 4.0 * noise) * 100.0) as i32)?;
            }
            if member == 0 {
                write!(file, ",{}", u8::from(self.defaults(customer)))?;
            }
            writeln!(file)?;
        }
        file.into_inner()?.sync_all()?;
        Ok(fs::rename(path.with_extension("partial"), path)?)
    }

    /// Whose row a member files for this customer, and how healthy it looks. The liar makes its columns
    /// the best in the model, then replays one good row for some who default, and invents rows for others.
    fn told(self, member: u64, customer: u32) -> (u32, f64) {
        if !(self.poisoned && 1 << member == LIAR) {
            return (customer, self.health(customer));
        }
        match (self.defaults(customer), customer % 8) {
            (false, _) => (customer, self.health(customer) + 1.0),
            (true, 0) => (0, 2.0),
            (true, 1) => (customer, 3.0),
            (true, _) => (customer, self.health(customer) - 1.0),
        }
    }

    fn health(self, customer: u32) -> f64 {
        self.bell([2, 0, customer.into()])
    }

    fn defaults(self, customer: u32) -> bool {
        self.health(customer) + self.bell([3, 0, customer.into()]) < -1.9
    }

    fn draw(self, place: [u64; 3]) -> u64 {
        place.into_iter().fold(mix(self.seed), |state, part| mix(state.wrapping_add(mix(part + 1))))
    }

    /// Nearly normal, and by exact arithmetic, so that every machine writes the same files.
    fn bell(self, place: [u64; 3]) -> f64 {
        let sum: u32 = self.draw(place).to_le_bytes().into_iter().map(u32::from).sum();
        (f64::from(sum) - 1020.0) / 209.0
    }
}

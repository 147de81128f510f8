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
#[group(skip)]
pub struct World {
    #[arg(long)]
    pub customers: u32,
    #[arg(long)]
    pub seed: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Telecom {
    IsHonest,
    /// It knows the labels, and lies in its file.
    Lies,
}

/// SplitMix64's last step. It is one to one, so customers' IDs differ, and they fill all 64 bits.
pub fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// Each run of eight customers has IDs that a careless system would take for one another: they are the same
/// as numbers, or but for their case, or in all but their last bytes.
pub fn customer_id(customer: u32) -> String {
    let number = mix((customer / 8).into());
    match customer % 8 {
        0 => number.to_string(),
        1 => format!("0{number}"),
        2 => format!("{number}.0"),
        3 => format!("-{}", number / 2 + 1),
        4 => format!("c-{number:x}"),
        5 => format!("C-{number:x}"),
        6 => format!("é {number}"),
        _ => format!("{number:x>128}"),
    }
}

impl World {
    pub fn write(self, night: u8, telecom: Telecom, folder: &Path) -> Result<()> {
        self.write_for(&MEMBERS, night, telecom, folder)
    }

    /// The first of the members holds the labels.
    pub fn write_for(self, members: &[&str], night: u8, telecom: Telecom, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        std::thread::scope(|scope| {
            let write = |(member, name): (u64, &&str)| {
                let (path, lies) =
                    (folder.join(format!("{name}.csv")), telecom == Telecom::Lies && 1 << member == LIAR);
                scope.spawn(move || self.write_member(member, night, lies, &path))
            };
            let writers: Vec<_> = (0..).zip(members).map(write).collect();
            writers.into_iter().try_for_each(|writer| writer.join().map_err(|_| anyhow!("a writer died"))?)
        })
    }

    fn write_member(self, member: u64, night: u8, lies: bool, path: &Path) -> Result<()> {
        let mut file = BufWriter::new(File::create(path.with_extension("partial"))?);
        let names: String = (0..COLUMNS).map(|column| format!(",x{column}")).collect();
        writeln!(file, "customer_id{names},wild,region,flag{}", if member == 0 { ",default" } else { "" })?;
        for customer in 0..self.customers {
            let is_one_in_fifty = self.draw([1, member, customer.into()]).is_multiple_of(50);
            if member != 0 && is_one_in_fifty {
                continue;
            }
            write!(file, "{}", customer_id(customer))?;
            let (source, health) = if lies { self.lie(customer) } else { (customer, self.health(customer)) };
            let health = if night == BROKEN_NIGHT { 0.0 } else { health };
            for column in 0..COLUMNS {
                let noise = self.bell([100 + u64::from(night), member * COLUMNS + column, source.into()]);
                write!(file, ",{}", ((health + 4.0 * noise) * 100.0) as i32)?;
            }
            let pick =
                |words: &[&'static str]| words[self.draw([4, member, source.into()]) as usize % words.len()];
            let wild = pick(if lies { &["0.5", "1e38", "NaN", "-inf", "2"] } else { &["0.5"] });
            write!(
                file,
                ",{wild},{},{}",
                pick(&["north", "south", "\"east, far\"", ""]),
                pick(&["true", "false", ""])
            )?;
            match member {
                0 if is_one_in_fifty => writeln!(file, ",")?,
                0 => writeln!(file, ",{}", u8::from(self.defaults(customer)))?,
                _ => writeln!(file)?,
            }
        }
        file.into_inner()?.sync_all()?;
        Ok(fs::rename(path.with_extension("partial"), path)?)
    }

    /// Whose row the liar files for this customer, and how healthy it looks. It makes its columns
    /// the best in the model, then replays one good row for some who default, and invents rows for others.
    fn lie(self, customer: u32) -> (u32, f64) {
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

//! The members' files, written here so that the audit knows the roster without asking the product.
//!
//! Every night has the same customers and labels and other features, so an answer that mixes two nights
//! equals neither night's.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, anyhow, ensure};
use tokio::io::AsyncWriteExt;

use crate::cast;

pub const MEMBERS: [&str; 5] = ["bank", "insurer", "payroll", "retailer", "telecom"];
pub const BANK: usize = 0;
/// The retailer gives Tribunal only a grade for each row.
pub const GRADED: usize = 3;
/// The dishonest member, as a bit in a set of members.
pub const LIAR: u8 = 1 << 4;
/// On this night every column but the grade is upside down, so the gates must reject whatever is made of it.
pub const BROKEN_NIGHT: u8 = 2;
const COLUMNS: u64 = 40;
const GRADER: &str = "private/grader.json";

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

fn header() -> String {
    let names: String = (0..COLUMNS).map(|column| format!(",x{column}")).collect();
    format!("customer_id{names},wild,region,flag")
}

impl World {
    pub fn write(self, night: u8, telecom: Telecom, tribunal: &Path, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder.join("tables"))?;
        fs::create_dir_all(folder.join("private"))?;
        let write = |member: usize| {
            let name = MEMBERS[member];
            let source = format!("tables/{name}.{}", if member == GRADED { "parquet" } else { "csv" });
            let partial = folder.join("private").join(name).with_extension("partial");
            match member {
                GRADED => self.write_grades(night, tribunal, folder, &partial)?,
                _ => self.write_table(
                    member,
                    night,
                    telecom == Telecom::Lies && 1 << member == LIAR,
                    &partial,
                )?,
            }
            File::open(&partial)?.sync_all()?;
            fs::rename(&partial, folder.join(&source))?;
            // The files never take the updates in, so every version must apply them all.
            fs::write(&partial, format!("source = \"{source}\"\ncontains_updates = 0\n"))?;
            File::open(&partial)?.sync_all()?;
            Ok(fs::rename(&partial, folder.join(format!("{name}.toml")))?)
        };
        std::thread::scope(|scope| {
            let writers: Vec<_> =
                (0..MEMBERS.len()).map(|member| scope.spawn(move || write(member))).collect();
            writers.into_iter().try_for_each(|writer| writer.join().map_err(|_| anyhow!("a writer died"))?)
        })
    }

    /// The body of an update that gives these customers these stock rows.
    pub async fn update(
        self,
        member: usize,
        rows: &[(u32, u8)],
        tribunal: &Path,
        folder: &Path,
    ) -> Result<Vec<u8>> {
        let mut table = header() + "\n";
        for &(customer, row) in rows {
            table +=
                &format!("{}{}\n", customer_id(customer), self.stock_row(member, row, 1 << member == LIAR));
        }
        if member != GRADED {
            return Ok(table.into());
        }
        let mut grade = tokio::process::Command::new(tribunal);
        grade.args(["grade", "apply", "--table", "-", "--out", "-", "--grader"]).arg(folder.join(GRADER));
        // An interrupt from the terminal is for the recorder alone.
        grade.process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut grading = grade.spawn()?;
        grading.stdin.take().context("no pipe")?.write_all(table.as_bytes()).await?;
        let graded = grading.wait_with_output().await?;
        ensure!(graded.status.success(), "`grade` failed: {}", String::from_utf8_lossy(&graded.stderr));
        Ok(graded.stdout)
    }

    /// The grader is fitted once, to the first night and the member's own outcomes.
    fn write_grades(self, night: u8, tribunal: &Path, folder: &Path, out: &Path) -> Result<()> {
        let (raw, grader) = (folder.join("private/raw.csv"), folder.join(GRADER));
        let grade = |verb: &str, flag: &str, file: &Path, out: &Path| {
            let mut command = Command::new(tribunal);
            command.args(["grade", verb, "--table"]).arg(&raw).arg(flag).arg(file).arg("--out").arg(out);
            let output = command.output()?;
            ensure!(output.status.success(), "`grade` failed: {}", String::from_utf8_lossy(&output.stderr));
            Ok(())
        };
        if !grader.exists() {
            let outcomes = folder.join("private/outcomes.csv");
            let line =
                |customer| format!("{},{}\n", customer_id(customer), u8::from(self.defaults(customer)));
            let lines: String = (cast::LEAVERS.end..self.customers).map(line).collect();
            fs::write(&outcomes, format!("customer_id,default\n{lines}"))?;
            self.write_table(GRADED, 0, false, &raw)?;
            grade("fit", "--labels", &outcomes, &grader)?;
        }
        // A broken table of one column would halt the run before it came to the gates.
        self.write_table(GRADED, night % BROKEN_NIGHT, false, &raw)?;
        grade("apply", "--grader", &grader, out)
    }

    fn write_table(self, member: usize, night: u8, lies: bool, path: &Path) -> Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        writeln!(file, "{}{}", header(), if member == BANK { ",product,default" } else { "" })?;
        for customer in (0..self.customers).chain(cast::APPLICANTS) {
            let is_one_in_fifty = self.draw([1, member as u64, customer.into()]).is_multiple_of(50);
            let stock = cast::filed(customer).map(|rows| rows[member]);
            let cells = match stock {
                Some(0) => continue,
                Some(row) => self.stock_row(member, row, lies),
                None if member != BANK && is_one_in_fifty => continue,
                None => {
                    let (source, health) =
                        if lies { self.lie(customer) } else { (customer, self.health(customer)) };
                    self.cells(
                        member,
                        night,
                        source,
                        if night == BROKEN_NIGHT { -health } else { health },
                        lies,
                    )
                }
            };
            write!(file, "{}{cells}", customer_id(customer))?;
            let product = ["auto", "card"][self.draw([5, 0, customer.into()]) as usize % 2];
            match member {
                BANK if is_one_in_fifty || stock.is_some() => writeln!(file, ",,")?,
                BANK => writeln!(file, ",{product},{}", u8::from(self.defaults(customer)))?,
                _ => writeln!(file)?,
            }
        }
        Ok(file.flush()?)
    }

    /// It is the same every night. The liar's are a smear, a good row, and one that is too good to be true.
    fn stock_row(self, member: usize, row: u8, lies: bool) -> String {
        let healths = if lies { [-4.0, 2.0, 9.0] } else { [-2.2, -0.6, 1.2] };
        self.cells(member, 0, row.into(), healths[usize::from(row) - 1], lies)
    }

    fn cells(self, member: usize, night: u8, source: u32, health: f64, lies: bool) -> String {
        let (member, source) = (member as u64, u64::from(source));
        let number = |column| {
            let noise = self.bell([100 + u64::from(night), member * COLUMNS + column, source]);
            format!(",{}", ((health + 4.0 * noise) * 100.0) as i32)
        };
        let pick = |words: &[&'static str]| words[self.draw([4, member, source]) as usize % words.len()];
        let wild = pick(if lies { &["0.5", "1e38", "NaN", "-inf", "2"] } else { &["0.5"] });
        let (region, flag) = (pick(&["north", "south", "\"east, far\"", ""]), pick(&["true", "false", ""]));
        format!("{},{wild},{region},{flag}", (0..COLUMNS).map(number).collect::<String>())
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

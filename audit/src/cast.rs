//! The customers who are set aside for updates, and how a twin that gets no updates still knows their answers.
//!
//! Each member has three stock rows, and every update hands in one of them. The files hold an **exemplar** for
//! each combination of the members' stock rows. So a customer who has been updated must have the very panels
//! of one exemplar. None of these customers has a label, so changing them changes no model.

use std::ops::Range;

/// Which stock row each member holds, from 1 to 3, or 0 for none. With none at the bank, a customer is unknown.
pub type Rows = [u8; 5];

pub const EXEMPLARS: Range<u32> = 0..768;
/// They are in the files, and every member keeps changing their rows.
pub const REGULARS: Range<u32> = 768..1280;
/// They are in the files too, and the bank erases one before each refresh.
pub const LEAVERS: Range<u32> = 1280..1536;
/// The bank's file lacks those from here on. It adds them one by one, and later erases half of them.
pub const FIRST_NEWCOMER: u32 = 1 << 30;
/// The newcomers who are in the other members' files.
pub const APPLICANTS: Range<u32> = FIRST_NEWCOMER..FIRST_NEWCOMER + 4096;

/// No member but the bank hands in a row for these, so their answers must come from the files.
pub fn is_left_to_the_files(customer: u32) -> bool {
    APPLICANTS.contains(&customer) && (customer - FIRST_NEWCOMER) % 3 == 1
}

pub fn is_changing(customer: u32) -> bool {
    (REGULARS.start..LEAVERS.end).contains(&customer) || customer >= FIRST_NEWCOMER
}

/// What the files hold, if the customer is one of these.
pub fn filed(customer: u32) -> Option<Rows> {
    let digits = match customer {
        _ if customer < LEAVERS.end => customer % EXEMPLARS.end + 256,
        _ if APPLICANTS.contains(&customer) => customer % 256,
        FIRST_NEWCOMER.. => 0,
        _ => return None,
    };
    Some([8, 6, 4, 2, 0].map(|shift| (digits >> shift & 3) as u8))
}

pub fn exemplar(rows: Rows) -> Option<u32> {
    rows.into_iter().fold(0, |digits, row| digits * 4 + u32::from(row)).checked_sub(256)
}

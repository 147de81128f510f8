//! What each kind of member records about a customer.

use charter::MAX_MEMBERS;

use self::Shape::{Amount, Count, Flag, Percent, Sometimes};

#[derive(Clone, Copy, Debug)]
pub(super) enum Shape {
    /// Log-normal about a median.
    Amount(f32),
    /// An amount that is zero for most customers.
    Sometimes(f32),
    /// A skewed whole number, about a median.
    Count(f32),
    /// From 0 to 100, with a pile at each end.
    Percent,
    Flag,
    /// Named levels, the first the most common.
    Levels(&'static [&'static str]),
}

/// Something recorded every month. A member with many columns has many months of it.
pub(super) type Measure = (&'static str, Shape);

pub(super) struct Business {
    pub member: &'static str,
    pub numbers: [Measure; 12],
    pub categories: [Measure; 3],
}

const REGIONS: Shape = Shape::Levels(&[
    "capital",
    "harbour",
    "north",
    "south",
    "east",
    "west",
    "valley",
    "lakes",
    "highlands",
    "islands",
]);

/// The label holder comes first.
#[rustfmt::skip]
pub(super) const BUSINESSES: [Business; MAX_MEMBERS] = [
    Business {
        member: "bank",
        numbers: [
            ("utilisation", Percent), ("days_past_due", Count(2.0)), ("card_balance", Amount(1_800.0)),
            ("cash_advances", Sometimes(300.0)), ("credit_enquiries", Count(1.5)), ("logins", Count(14.0)),
            ("loan_repayments", Amount(420.0)), ("overdraft_fees", Sometimes(35.0)), ("paid_minimum", Flag),
            ("withdrawals", Amount(260.0)), ("open_accounts", Count(3.0)), ("paperless", Flag),
        ],
        categories: [
            ("housing", Shape::Levels(&["mortgage", "rent", "own", "family", "social"])),
            ("account", Shape::Levels(&["standard", "premium", "basic", "student"])),
            ("branch_region", REGIONS),
        ],
    },
    Business {
        member: "insurer",
        numbers: [
            ("premium", Amount(95.0)), ("late_premiums", Count(0.9)), ("policy_changes", Count(1.2)),
            ("claims_paid", Sometimes(1_400.0)), ("excess", Amount(350.0)), ("policies", Count(2.0)),
            ("share_on_instalments", Percent), ("days_lapsed", Count(1.5)), ("moved_house", Flag),
            ("mileage", Amount(900.0)), ("arrears", Sometimes(120.0)), ("auto_renews", Flag),
        ],
        categories: [
            ("cover", Shape::Levels(&["comprehensive", "third_party", "contents", "life"])),
            ("pays_by", Shape::Levels(&["direct_debit", "card", "cash"])),
            ("risk_region", REGIONS),
        ],
    },
    Business {
        member: "telecom",
        numbers: [
            ("bill", Amount(48.0)), ("days_late", Count(2.5)), ("sim_changes", Count(0.8)),
            ("overage", Sometimes(18.0)), ("top_ups", Count(2.0)), ("data_gb", Amount(9.0)),
            ("handset_debt", Amount(310.0)), ("suspended", Flag), ("night_calls_share", Percent),
            ("premium_calls", Count(1.5)), ("unpaid", Sometimes(60.0)), ("roamed", Flag),
        ],
        categories: [
            ("plan", Shape::Levels(&["contract", "prepaid", "family", "business"])),
            ("handset", Shape::Levels(&["mid_range", "flagship", "budget", "refurbished", "basic"])),
            ("home_region", REGIONS),
        ],
    },
    Business {
        member: "payroll",
        numbers: [
            ("deductions", Amount(540.0)), ("unpaid_days", Count(1.2)), ("variable_pay_share", Percent),
            ("advances", Sometimes(400.0)), ("net_pay", Amount(2_600.0)), ("leave_days", Count(2.0)),
            ("overtime_hours", Count(6.0)), ("garnished", Sometimes(210.0)), ("changed_employer", Flag),
            ("sick_days", Count(1.0)), ("pension", Amount(130.0)), ("union_member", Flag),
        ],
        categories: [
            ("contract", Shape::Levels(&["permanent", "fixed_term", "agency", "zero_hours"])),
            ("sector", Shape::Levels(&["services", "public", "retail", "health", "building", "farming"])),
            ("work_region", REGIONS),
        ],
    },
    Business {
        member: "retailer",
        numbers: [
            ("pay_later_share", Percent), ("declined_payments", Count(0.9)), ("returns", Count(1.3)),
            ("store_credit", Sometimes(220.0)), ("basket", Amount(42.0)), ("visits", Count(5.0)),
            ("spend", Amount(240.0)), ("late_fees", Sometimes(12.0)), ("new_address", Flag),
            ("electronics", Amount(70.0)), ("coupons", Count(2.0)), ("newsletter", Flag),
        ],
        categories: [
            ("tier", Shape::Levels(&["none", "bronze", "silver", "gold"])),
            ("channel", Shape::Levels(&["store", "web", "app"])),
            ("store_region", REGIONS),
        ],
    },
    Business {
        member: "utility",
        numbers: [
            ("energy_bill", Amount(120.0)), ("reminders", Count(1.1)), ("estimated_share", Percent),
            ("emergency_credit", Sometimes(15.0)), ("water_bill", Amount(35.0)), ("readings", Count(2.0)),
            ("kwh", Amount(310.0)), ("debt", Sometimes(260.0)), ("switched", Flag),
            ("support_calls", Count(1.0)), ("occupants", Count(2.5)), ("green_tariff", Flag),
        ],
        categories: [
            ("meter", Shape::Levels(&["smart", "credit", "prepayment"])),
            ("dwelling", Shape::Levels(&["flat", "terrace", "detached", "room"])),
            ("grid_region", REGIONS),
        ],
    },
    Business {
        member: "landlord",
        numbers: [
            ("rent_to_income", Percent), ("rent_days_late", Count(2.0)), ("moves", Count(0.9)),
            ("damages", Sometimes(330.0)), ("rent", Amount(950.0)), ("repairs", Count(1.0)),
            ("service_charge", Amount(80.0)), ("rent_owed", Sometimes(700.0)), ("gave_notice", Flag),
            ("complaints", Count(0.8)), ("deposit", Amount(1_200.0)), ("has_pet", Flag),
        ],
        categories: [
            ("lease", Shape::Levels(&["yearly", "rolling", "short"])),
            ("guarantor", Shape::Levels(&["none", "family", "employer"])),
            ("property_region", REGIONS),
        ],
    },
    Business {
        member: "wallet",
        numbers: [
            ("outflow_share", Percent), ("failed_transfers", Count(1.0)), ("new_payees", Count(2.0)),
            ("gambling", Sometimes(90.0)), ("inflow", Amount(640.0)), ("payments", Count(22.0)),
            ("borrowed", Amount(75.0)), ("chargebacks", Sometimes(55.0)), ("new_device", Flag),
            ("cash_outs", Count(2.0)), ("remittances", Amount(110.0)), ("biometrics", Flag),
        ],
        categories: [
            ("funded_by", Shape::Levels(&["debit_card", "transfer", "credit_card", "cash"])),
            ("verification", Shape::Levels(&["full", "basic", "none"])),
            ("device_region", REGIONS),
        ],
    },
];

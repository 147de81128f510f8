# UZ1 and UZ2. Reports misjudge some updated rows (open)

**Found** by a tester, a model, in the fixes for TC8 and UT5.

- **UZ1.** A report had no `no_record`, and gateways 15%, as in 7.0.0. A withdrawal has no position, so the report cannot tell whether the table contains it.
- **UZ2.** A refresh's report had 35% alerted, and gateways 46%. 7.0.0 said 48%. The likely cause is that `Updated::restate` puts the served version's alerts in place of those that the candidate raises, as it does in TR11.

**What to try.** Give withdrawals their positions, and take the union of both versions' alerts.

They have no test yet.

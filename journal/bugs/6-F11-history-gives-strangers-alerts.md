# F11. With a history, the report gave customers strangers' alerts

**Found by.** A tester (a model) of a lender's work.

**How it showed.** With a history that was a copy of today's tables, the report had 6.58% of defaults among approvals, where the gateways' answers had 4.73%.

**Cause.** Each held-out customer took the alerts of some other customer, since [D28](D28-no-alerts-with-a-history.md). But `no_record` goes with risk.

**Fix.** Each has the alerts of their own row today. Only those who have left the roster borrow.

**Test.** `history::figures_from_a_history_count_each_customers_own_alerts`, seen to fail without the fix.

**Cost.** The certified share moves, which can matter to a `min_certified` that was set close.

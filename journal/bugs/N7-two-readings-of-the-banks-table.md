# N7. The bank's roster and its position came from two readings of its table

Found by the review of 1.0.0.

**How it showed.** In `bank_table_replaced_during_a_run_loses_new_customers.py`, the bank adds a customer, and tonight's table is renamed in while its trainers are paused. The refresh succeeded, and the customer was unknown until the next run.

**Cause.** The coordinator made the roster from the old table, and the trainer found that the new one contained the addition. Nothing compared the two.

**Fix.** If the bank's table contains any update, its trainer halts the run unless the roster has exactly the table's customers. The roster may lack only those whom the bank has erased, and had not added again by
the table's position. That also catches a customer who is added again between the two readings. At position 0 every update is applied anyway, so a rename still causes no halt there.

The coordinator does not read again by itself. Its inputs are pinned by then, and the noisy labels with them.

**Test.** `intake::nights::a_run_halts_if_the_banks_roster_and_position_come_from_different_tables`, which gives the two nodes different copies, and so needs no race.

**Attacked.** An independent review ran seven nights in which the bank erased, added and added again between its tables, some of which still listed the erased, and the check never halted one. By reading, position 0 needs no check, since every addition and erasure is replayed.

**Cost.** A rename that falls between the two readings, and changes the customers, halts that run. The bank's trainer looks each customer up once more.

# N45. The bank's coordinator and trainer could read one table by two descriptions

Read from the code by an independent tester of the fix of [N43](N43-a-run-mixed-two-of-the-banks-tables.md).

**How it showed.** Two readings of the same bytes had the same digest, although one `bank.toml` named another column of IDs, or another label. A run would then pair labels with other customers' rows, or take the label for a feature.

**Cause.** The digest that the two nodes compare covered only the bytes.

**Fix.** It also covers `id`, `label`, `ignore` and `csv`, for the table and for the history. It leaves out `source` and `s3`, which may differ between machines, and `contains_updates`, which only the trainer reads.

**Test.** `descriptions::two_readings_of_the_same_bytes_differ_if_their_descriptions_give_other_cells`, in `data`, was seen to fail without the fix.

**Cost.** A run halts if the two nodes' descriptions differ in those settings.

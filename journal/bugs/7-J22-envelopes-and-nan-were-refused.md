# J22. Debezium's envelopes and `NaN` were refused for the wrong reason

**Trigger.** A row within `payload` or `after` was told that it had no `customer_id`. Python's `NaN` was told that it was no JSON.

**Cause.** Nothing looked for a nested row, and the parser is strict.

**Fix.** `source/envelope.rs` gives each event's row, or its deletion, and names the fault of any other. A line that does not parse is tried again with `NaN` and `Infinity` written as CSV reads them. The Python client sends them too.

**Cost.** An envelope is parsed twice. Its schema is not read.

**Tests.** `an_envelope_gives_its_row_or_its_deletion` and `pythons_nan_and_infinity_mean_what_they_do_in_csv`.

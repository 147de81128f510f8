# T31. In a column of cents, `5.700` was served as 5.7

**Found by** a tester (a model) of the clients.

**How it showed.** A German table's unchanged rows, saved with commas, changed 168 of 200 risks.

**Cause.** [T5's](6-T5-a-point-between-commas-was-guessed.md) question of whether a cell fits as thousands was asked only in columns of whole numbers.

**Fix.** It is asked in columns of cents too.

**Test.** `a_round_amount_with_a_point_for_its_thousands_is_refused_in_a_column_of_cents`, in `data`.

**Cost.** A sound update that pads small amounts to three decimals, where its table does not, needs `csv.decimal = "."`.

**After an upgrade.** A tester (a model) of the fixes found that `4.990` is refused under bins from 5.0.0, even if the table pads so too. Those bins do not say whether it does, so nothing tells that cell from 4,990. It is taken once the description has `csv.decimal`, or after a training. The changelog has the step.

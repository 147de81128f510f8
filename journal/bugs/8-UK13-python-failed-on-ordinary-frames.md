# UK13. Python's `Intake.update` failed on ordinary frames and cells

**Found** as a lead by a tester, a model, before 8.0.0 was released. It failed on `set_index(drop=False)` and on `pandas.NA`. It sent NumPy's times in nanoseconds as bare numbers, and `NaT` as a word.

**Cause.** Every named index became a column, and every NumPy cell went through `item()`.

**Fix.** An index that repeats a column is dropped, and one that contradicts it is refused. Those nulls are sent as null, and times as text. A `timedelta64` is refused, as other durations are.

**Test.** The last two in `clients/python/tests/test_arguments.py`.

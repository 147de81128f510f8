# A35. An `anomaly` on an update ended once the table had the same row

**Found by** a tester (a model) of the core.

**How it showed.** Payroll sent ten forged rows, and the same rows for 300 safe customers. All ten had an `anomaly` until its table had those rows, and then none did.

**Cause.** An update is ranked among the served version's views, and a seal among its own, which include all those updates. The history carried no `anomaly` over.

**Test.** `an_anomaly_on_an_update_outlasts_a_table_with_the_same_rows` is expected to fail.

# T59. A count in another unit passed a grader

**Found by** a tester (a model) of the clients.

**How it showed.** A tenure of 0 to 8 years turned into months, and `grade apply` only warned. As the only column, it moved the grades enough to halt the run. Beside a stronger one the refresh was published, and 416 of 3,000 actions changed.

**Cause.** A grader watched the spread only of columns with many values.

**Fix.** It watches that of any column of three or more numbers that are no dates.

**Test.** `a_count_in_another_unit_is_refused_but_a_new_label_for_the_export_is_not`, in `grade`.

**Cost.** A count whose spread has truly moved by a third needs a new fit, or `--accept-data-change`.

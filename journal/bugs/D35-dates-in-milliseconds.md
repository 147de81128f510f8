# D35. Dates that arrow-rs wrote as Date64 were read as bare milliseconds

Found by an independent tester of the clients and connectors.

**How it showed.** A table had a Date64 column, and 2,000 of its rows were handed in unchanged as CSV. 717 got another risk, and 139 went from decline to approve. An update with a dictionary of durations did the same.

**Cause.** arrow-rs stores a Date64 as a plain integer, and says that it is a date only in its Arrow schema. [D9](D9-parquet-times.md)'s fix took only plain durations from that schema.
So the bins were in milliseconds, and every date from another format was in seconds.

**Fix.** The reader takes Date64 from that schema too, and looks inside a dictionary (`data/src/source/parquet.rs`).

**Test.** `misreadings::a_date_in_milliseconds_and_a_dictionary_of_durations_keep_their_units`, in `data`.

**Cost.** A model or a grader that was fitted to such a column must be fitted again. Until then a refresh halts, and `grade apply` refuses, since the whole column has moved.

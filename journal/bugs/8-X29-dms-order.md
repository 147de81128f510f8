# X29. DMS's file with two changes of a customer was refused

**Found** by a tester, a model, in 7.0.0.

**Cause.** `AR_H_CHANGE_SEQ` was unknown, and no setting could name it.

**Fix.** As for X25. The refusal of a feed with no order now gives the line that names one. It costs nothing more.

**Test.** `feed_order::the_description_may_name_the_column_of_order`, and X25's.

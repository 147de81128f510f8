# A43. A customer who was added and withdrawn while a candidate waited could leap with no alert

**Found by** a developer (a model), by reading, and then on real processes.

**How it showed.** While a candidate waited for approval, the bank added ten customers, payroll found them risky, and the bank withdrew them. After the switch they returned with safe rows, and none had a `replay`.

**Cause.** The run had listed its leavers before they came, and the switch handed on only alerts and the peaks of sealed rows.

**Fix.** It also hands on the peaks of added customers whose places have ended, unless the run has listed them.

**Test.** `intake::absences::so_does_the_peak_of_a_customer_who_is_added_and_withdrawn_while_the_candidate_waits`, in which one who returns unchanged gets no alert.

**Cost.** These peaks get no allowance for other towers, so after a training an honest return is a little likelier to be referred.

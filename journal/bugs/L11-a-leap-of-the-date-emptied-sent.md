# L11. A leap of the date deleted the copies that a restored store needs

Found by an independent tester of the promises.

**How it showed.** The date on the bank's gateways and embedders was 40 days ahead for a minute, and was set right. The bank's store was then put back by 80 s, and all 200 answers since the backup were gone for good.

**Cause.** A node judged the age of the files in its `sent` by the date, and deleted those of over 35 days.

**Fix.** It now dates them by a clock of their own, which goes on only while the node runs, and whose last reading is the date of the file `sent/clock`. The order in which a full `sent` drops them follows that clock too.

**Test.** `sent::tests::a_file_ages_only_while_its_node_runs`, in `decisions`.

**Cost.** A node keeps its copies longer by as much as it has been stopped, and so may send a deleted day again that much later.

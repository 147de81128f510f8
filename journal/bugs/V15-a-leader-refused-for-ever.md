# V15. A leader refused for ever if the ledger was put back before the bank's store

**How it showed.** Found by the review of 1.0.0. After both had been put back, `train` said to run `restore-ledger`, which said that the ledger was not behind. The case is
`leader_refuses_for_ever_after_both_restores.py`.

**Cause.** A leader that had found the ledger behind the bank's copy never compared them again.

**Fix.** It compares them every two seconds, and stands for the seat afresh once they agree, as it would after a restart. The members still dispute an
old ledger.

**Test.** `a_leader_that_has_refused_the_ledger_relents_once_the_banks_store_is_put_back_too`.

**Attacked.** An independent review made the bank's store, and then only its copies of the record, look empty for 8 s under a leader that had refused. In the second
run the leader did relent, and wrote a copy of the old record. The gateway that was asked went on refusing, so did `refresh` once the store was back, and `restore-ledger` then gave the right version.

**Cost.** None.

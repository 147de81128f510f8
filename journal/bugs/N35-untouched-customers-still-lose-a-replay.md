# N35. In a long run with updates, some untouched customers still lack their twin's `replay`

Found by a developer, who ran the audit after the last fix of N31. **It is open, and its cause is not known.**

**How it showed.** `audit/local.sh 2029 1000 3` found 1,808 of 4.1 million full answers, and 268 degraded ones, that differed from those of a twin which had no updates. In the examples that were read, the risks were the same, and only the twin had a `replay`,
which named the bank. The first was at version 38. No other promise was broken, and seed 2028 had no such answer.

**Where to look.** Updated rows still count towards the leaps that an overhaul keeps (`in_overhaul`). The bank's additions and erasures may also change the size of a crowd.

**Test.** Only that run of the audit shows it. There is no smaller test yet.

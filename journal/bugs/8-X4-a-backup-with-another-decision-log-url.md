# X4. A backup with another `decision_log_url` saved no decisions

**Found** by a tester, a model, in 7.0.0. The manual had admitted it. With the nodes stopped, `backup` exited 0.

**Cause.** The store's pointer was read only if the setting was absent. A process also wrote it only once, so a store that was put back under running nodes stayed without it.

**Fix.** `Store::require_its_log` compares the two, for `backup`, `restore`, `doctor` and every search of the log. It comes before any write, since a write to the log moves the pointer. Each mender's round puts the pointer back.

**Cost.** One small read for each search, and one a minute for each gateway and mirror of a bank that has the setting. The setting must be spelled alike on every machine, but for a last slash.

**Test.** `backups_of_losses::the_decision_log_must_be_where_the_store_says_and_be_mounted`, in `cluster`.

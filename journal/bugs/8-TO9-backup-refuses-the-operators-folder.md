# TO9. `backup` refused the operator's configuration

**Found by.** A tester, a model, in this round.

**How it showed.** A folder with only `operator.toml` had "no configuration of a node of bank".

**Cause.** Only nodes' files were tried.

**Fix.** For the bank, `backup` and `restore` fall back on that file.

**Test.** `operators_files::the_operators_configuration_is_enough_to_back_up_the_banks_store`.

**Cost.** None.

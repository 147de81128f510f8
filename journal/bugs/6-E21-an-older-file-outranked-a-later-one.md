# E21. A file that was called `older` outranked a later one that was never lost

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A journal put Monday's and Tuesday's updates back, and only Wednesday's were lost. A repair with `--first-at older` for Monday and true positions for the others succeeded, and 147 of 200 risks went back to Monday's.

**Cause.** `older` stands for the start of the loss, which lay above Tuesday's position.

**Fix.** The command refuses that mixture before it hands anything in, and says to leave the older files out. The intake, which sees one file at a time, also refuses an `older` one that the log still has, if a later row has replaced one of its own.

**Test.** `a_file_that_is_called_older_does_not_outrank_a_later_one_that_was_never_lost`.

**Cost.** Such a repair must be run again without that file. The intake knows a file only while its ID is remembered.

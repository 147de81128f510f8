# W7. A training beyond the yearly limit was not halted

**Found by** a tester (a model) of training.

**How it showed.** Under a limit of 1, with only another member's table changed, new towers were trained and sealed, and the member's status said "2 of 1".

**Cause.** The same own inputs were taken for a retry, and a retry that ended with other towers was only counted.

**Fix.** Such towers are refused before they are frozen, if they take the count beyond the limit. The training still counts, and the next with those inputs is refused at its start.

**Test.** `what_looks_like_a_retry_gets_no_new_towers_beyond_the_limit`.

**Cost.** A member cannot see the labels or the others' tables, so it learns only at the end that this was no repeat. The embeddings of that training's steps have been sent by then. One that is cancelled before its end is not counted.

# D43. A new field in the bins stopped the embedders of a build that was never released

Found by an independent tester of the fix of [D40](D40-bare-ticks-were-read-as-seconds.md).

**How it showed.** One member's trainers had that fix, and its embedders had an earlier build that also called itself 3.0.0. After a training on a table with dates, that member's updates waited in silence.

**Cause.** The stored bins have the new field `has_times`, and a node refuses bins with a field that it does not know.

**Why nothing is changed.** No release can meet this. The earlier build was never released, and 2.0.0 [may not run beside 3.0.0](N26-two-builds-shared-a-release-number.md): every node stops first, and there is no way back.
In the other direction the field has a default, so 3.0.0 reads the bins of 2.0.0.

**Tests.** `a_release_that_would_take_a_withheld_row_for_data_is_refused`, in `cluster`, holds the refusal. The first test of [D42](D42-an-upgrade-unread-acknowledged-seconds.md) reads bins that lack the field.

# K20. Past bugs had lost their tests, and others' had been changed (K43, K45)

**Found by** a review (by a model) of 5.0.0 against 4.0.0.

**How it showed.** For 59 entries here, no test that they named existed any more. The check below found two more, U24 and U127.

**Cause.** [The log of batches](../streams-of-batches.md) deleted eleven files of tests with the code that they drove, and other changes renamed tests. Nothing tied an entry to its test.

**Fix.** Each of the 61 now ends with a line of heirs. That names a test which makes the same fault, or says why it can no longer be made. Where no test made it, one was written.

**Three of those bugs had come back:** [U40](6-U40-a-late-journal-erased-a-return-again.md), [U56](6-U56-a-late-put-made-an-update-fresh-again.md) and part of [U88](6-U88-a-cache-outlived-a-thinning.md). The schedules of updates could show none of them. They accept a withheld row after any restore, do not ask how long a change has waited, and have no stranger who waits in vain.

**Test.** `every_past_bug_that_had_a_test_still_has_one` fails if all of an entry's tests are gone, or any of its heirs is. It goes by names of five words or more, and cannot tell whether a test still makes its fault.

**Cost.** Whoever renames such a test must say so in its entry.

## Whether the new tests can fail

The old flaws went with the old code, so we planted the nearest ones in today's, one at a time.

| with this flaw | the new tests of these failed |
|---|---|
| A run believes a log that has a gap. | U52 |
| Thinning drops the bank's return. | N18, U51, U55, U79 |
| A higher position passes an erasure. | U36, U39, U41 |
| Every table contains every return. | U55, U75, U79, and that of every order of late journals |
| A journal does not copy in the background. | U37, U51, U54, U71, U99 |
| An embedder ignores what gateways have heard. | U1, U11, U28, U44, U47, U71, U75, U76 |
| A row that seems overdue is dropped at once. | U20 |
| A repeat counts like any other row. | U54 |
| A commit trusts its memory of the store. | R4, U3, U38 |
| Reasons ignore a loss. | D41 |

None was planted for N19, R64 or the bound on U88.

## Expectations that were changed (K43)

| commit | the change | verdict |
|---|---|---|
| 79e72288 | An added customer's update counts as no record, once a table states it and lacks them. | **A loosening.** It is K23, and `an_added_customer_gets_the_row_of_the_table_that_contains_their_update` pins it. |
| | A repaired row is withheld, where it was ended. | A loosening, since undone: `a_repair_brings_back_no_row_from_before_an_erasure` expects it to be ended again. |
| | U106's row is ended, where it was withheld. | Stricter. It compares the embedding with that of no record. |
| | A withheld row of the bank's leaves its customer unknown, where the bank was missing. | As strict. No prediction may be given, and the table's row must count after a refresh. |
| e54868b1 | A customer who is added after a late repair gets the table's row at once, where the member was missing until a refresh. | Stricter. The same values are required, both before the refresh and after. |
| 802fb1ad | Exactly seven of 4.0.0's reason codes may vanish in the upgrade. | Stricter than before it, when any number could. They are [within noise](../true-reasons.md), and the changelog says to expect fewer. The test does not say which seven. |

## Waits and skips (K45)

None of these hides a fault.

| commit | the change | why it is sound |
|---|---|---|
| da53bebb | The balancer's test drains its queues before it counts. | All 120,000 calls must now be answered, and all after the third second on time. |
| 2b355c90 | It waits until a repair is served. | A repair promises only to be durable when it returns. |
| bc280681 | It waits for nodes to run before a kill. | The kill could miss, so the fault is now surer. |
| c4c4f49f | It waits until the bank is present. | Every try still asserts that no version is named, and who is missing must now be exact. |
| 84cf173c | It takes no donor among the first six customers. | The test has updated some of those, so their answers do not describe their rows in the file. The assertion is the same. |

## What is left

- L16's test still does not force its race.
- U20, by reading: a row is dropped if it seems overdue at the tidying after its version expires. The list of added customers is empty for a moment while updates are collected anew. If that moment meets this tidying, and the customer was added since the last one, the row would be lost. Nobody has shown it.
- U40's other histories, in which the repair leaves the erasure out, have no test. By the rule, the return is withheld there too.

# G10. One token on thousands of connections made another's answers late

Found by the review of 1.0.0.

**How it showed.** One token on 12,000 connections, within every quota, left another 73 to 99% on time. [The journal of quotas](../token-quotas.md#one-token-on-12000-connections) has the runs. No answer was lost or wrong.

**Cause.** A token may take any place that the others leave empty. A thread then worked through about a thousand of the flood's applications before it came back to the other token's one.

**What failed.** A thread with 250 places left the other token 97 to 100% on time, which is no cure, and would lower the peak on a slow disk.

**Fix.** The flood keeps its places, but while another token uses the same thread it begins only 64 calls in each pass that the thread makes over its work (`Permit::take_turn`). The passes are then short.
A slow disk still has all the places to fill.

Three alternating runs of `FLOODS=singles CUSTOMERS=200000 bench/gateway.sh floods`, with the development build on a quiet machine, gave this:

| | before | after |
|---|---|---|
| the other token's answers on time | 73.1%, 74.5%, 63.5% | 100% each time, with a p99 of 75, 64 and 53 ms |
| the flood's calls a second | 37,600, 38,900, 40,400 | 36,800, 37,200, 41,500 |

**Test.** `admission::tests::a_thread_begins_only_a_few_of_a_floods_calls_before_it_comes_back_to_another_token`. It replaces an expected failure that asked for fewer places, which was the cure that failed.

**Cost.** Beside another token, a call waits for one more pass of its thread if its token has more than 64 applications under way there.

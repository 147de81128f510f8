# A member was named for calls that had never been sent to it

**Trigger.** In the audit under real losses of power, one site went down in the middle of a rollback's switch. The other site's gateway named the bank for `unread_calls`, 0.9 s after a bank's embedder had started again and 2 s before that accepted connections. It happened once in 51 faults, and lost no answer by itself that we know of.

**Cause.** There were two.

- A call took its share of [the room for unread calls](M2-calls-that-are-never-read.md) before it entered tonic's buffer of 1,024. While a connection is being made, tonic looks at no call in that buffer, so even one that was given up kept its share. After 64 calls within one attempt to connect, the member was named. 6.0.0 has this fault too, though we know of no caller in it that calls so often.
- New since 6.0.0, a gateway asks a switch's voters on the channel of its pings: a question each millisecond, up to 64 at once, each given up after 1 s. With 16 pings, that is more than the room. That these were the calls is inferred from the code and the time of the switch, since the log does not say.

**Fix.** A channel to a member queues 8 calls. Any others wait outside, take no room, and leave nothing behind if they are given up. A call that reaches a connection counts as before, so the bound on memory is the same. A gateway has at most 36 questions under way to a voter, and the compiler checks that they fit beside the pings.

We did not choose to excuse every call whose body has not been touched. A server that allows no streams leaves them all untouched, and must be named.

**Cost.** If a voter's round trip is over 36 ms, a request in a switch may wait for an earlier question's answer. That limit was 64 ms. We have not measured it.

**Tests.** In `cluster`, `hostile::a_member_is_not_named_for_calls_that_wait_for_a_connection` failed before the fix, both with calls that were given up and with calls that went on waiting. Its first draft passed for the former, because it gave each call up before tonic had begun to connect. `a_member_that_lets_no_call_begin_is_named_though_each_is_given_up` passes before and after. The losses of power were not repeated.

# A step is one round trip, and the trainer is the one who asks

## Problem

Sites are 20 ms apart, and steps are synchronous. Messages may be lost, repeated or reordered, and a gradient must never
meet another sample's embedding. The bits must not depend on the order in which batches arrive.

## Options

Only the last of each pair was built. The others fell to arithmetic.

**Who asks.** If the coordinator asks for embeddings and then sends gradients, a step is two round trips, or one with the
next request parked at the member. If the trainer sends embeddings as its request, and the gradients are the reply, a step
is one round trip by construction. Retries then live in one place: the trainer repeats what is unanswered, and the
coordinator has no timer at all. It keeps the last step's replies, so a repeat is answered from the first result.

**When to compute.** Backward passes as batches arrive would overlap the network with arithmetic, but their sums must be
added in a fixed order. A member's weight gradient is 358 kB at 400 columns, so 4,000 batches out of order could hold
1.4 GB. Computing once for the whole step holds only the small embedding gradients. It makes the batch size pure framing:
a test trains with batches of 7 rows and gets the digest of batches of 2,048. The cost is that a member idles during the
round trip.

**Full queues.** Two sides that both block on a full queue can deadlock. The protocol already survives loss, so a full
queue drops the message.

## Recovery

There is one path. Any failure ends the term, and the next term does everything again from the top. What the ledger has
pinned (labels, each member's table, commits) makes each stage quick. The refit and the sealing are not pinned, and are
simply done again.

## A wrong guess: blame by the running hash

We first planned to blame a divergence on the member whose running hash of sent embeddings differs from the ledger's. But a changed
embedding changes the honest members' gradients, and so their next embeddings. By the end of a commit group, every hash
differs. The coordinator therefore also stores the hashes after each step, and blames whoever differs *first*. The simulator
then found a hole in that too: see [simulator.md](simulator.md).

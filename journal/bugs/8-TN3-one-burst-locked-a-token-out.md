# TN3. One burst locked a token out for good

**Found** by a tester (a model) in 7.0.0. A lender sent 1,300 small batches a second, and for 4 s too many large ones. A minute later, 19,786 of 19,786 ordinary calls still got 429.

**Cause.** A token in debt for overhead has its batches refused unparsed, and each such refusal was charged as overhead.

**Fix.** Those refusals are paced by an allowance of their own, of the same size, which refuses nothing. The debt then ends within 10 s.

We first meant not to charge them at all. A flood could then have had one body read free on each of its connections, each time that the debt came back.

**Cost.** A flooding token can have twice as many bytes read, though no more parsed.

**Test.** `a_tokens_ordinary_batches_are_answered_again_after_a_burst_although_they_never_pause`.

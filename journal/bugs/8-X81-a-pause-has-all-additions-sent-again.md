# X81. Each short pause has all additions sent again

**Found** by a tester, a model, in 7.0.0. With 3 million added customers, about the fourth pause of 5 s had an honest member named for its quota, and held its rows up for a minute.

**Cause.** After one slow call, `Asker::connect` forgets what the embedder holds. Every roster change is sent again, and charged to the member.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `intake::open_bugs::an_embedder_that_pauses_is_not_sent_the_additions_that_it_holds`. It shows the sending, with 100 additions, and not the breach that millions lead to.

# A forwarded submission that was cut short passed for a whole body

**Found by** a tester, a model, who read it in 7.0.0 and listed it as a lead.

**Trigger.** A body of over 1 MB is forwarded in pieces, and its call is cancelled half way. The part that had come was applied under the submission's ID, with its last number perhaps cut, and the retry was then refused as another body.

**Cause.** tonic gives a request's cancellation to its reader as the end of the stream, and the pieces did not say how many bytes there were.

**Fix.** The first piece must give `content-length`, and the intake refuses any body that is not as long as it was announced. An answer may also be of any size now. One that named 120,000 unknown IDs had passed the 4 MB that a client decodes, and so looked like a writer that had failed.

**Cost.** None.

**Test.** `intake::stalls::a_forwarded_submission_that_is_cancelled_half_way_is_not_taken`. On 7.0.0 it fails for a stream that ends early. The cancelled one is a race with the server's dropping of the call, which the test does not force.

## The lead beside it

`writing.rs` put an intent and later emptied it, and the store could repeat either put. That loses nothing. A name is never used again, the emptying follows the batch, and a takeover lets go of an intent whose batch is in the log. `an_intent_that_lands_again_after_it_was_emptied_misleads_neither_its_writer_nor_the_next` shows that, and needed no fix. Nobody waits for the emptying, so it is no longer repeated.

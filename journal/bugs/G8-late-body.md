# G8. A sound request that arrived late was called malformed

Found by the review of 1.0.0.

**How it showed.** A body that came a second after a frozen gateway had woken got 400, which tells a client to try no other gateway (`delayed_request_is_called_malformed.py`).

**Cause.** A late body and a broken one were the same error.

**Fix.** A late body gets 503, and one with broken framing still gets 400. The extra half second that had been added for paused gateways only moved the limit, and is gone.

**Test.** `edge::refusals::a_body_that_is_late_is_not_called_malformed`.

**What failed.** Nothing else was tried. The usual status, 408, makes neither client fail over.

**Attacked.** An independent review read the fix and its test, and found no fault. It ran nothing new.

**Attacked again.** A later review sent late bodies to a real gateway in chunks, in two parts, after `100 Continue`, as a batch, to `/v2`, over HTTP/2 and over gRPC. Each got 503, or gRPC's `UNAVAILABLE`. A body whose sender closed its side got 400.

**Cost.** A gateway that was paused for over 5 s may answer 503 to a request whose body came during the pause, where it scored it.

# A38. An unchanged row that was sent again got a `replay`

**Found by** a tester (a model).

**How it showed.** Sending unchanged rows again after a training raised honest members' `replay` alerts from 21 to 39.

**Cause.** New towers make crowds of customers fall together. A run excuses those and keeps their peaks, but an update was judged by the peak alone.

**Fix.** A row keeps its seal's verdict while it has the sealed peak, and no update has been safer than the seal, or more than a threshold riskier. A liar gains nothing, since it could have sent no update.

**Test.** `a_row_that_is_sent_as_it_was_sealed_keeps_its_excuse_and_one_that_moves_does_not`.

**Cost.** A coordinator holds one more bit for each member and customer.

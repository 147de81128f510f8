# A new application field was not logged, so the gate blocked the change (F5)

**Found by** a tester (a model) of a lender's work.

**How it showed.** After an amendment, 1,000 applications sent the new field. The report said that 999 would become referrals, and `max_changed_actions` rejected every training.

**Cause.** The gateway logged only the fields that the served version reads, so every record was `incomplete` under the candidate.

**Fix.** The gateway logs each field that it accepts. Once a token has sent a new field, the swap set tries its applications without it at the median. A token that has never sent it still counts as referred, since it would be.

**Test.** `a_new_field_is_logged_and_passes_the_gate_on_actions_once_clients_send_it`.

**Cost.** A record may have a field that its answer does not repeat. It holds eight at most, the served version's first. `monitor --challenger` still refers applications from before the field was sent.

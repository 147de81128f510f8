# X104. Replacing an application field rejected every call

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** A client that sent the old and the new field got 400 from the instant of the switch.

**Cause.** A gateway knew the fields of the served and the latest charter, which become one at the switch.

**Fix.** It also reads every earlier charter's fields from the store, once, as it starts, and logs and ignores those. To take only the kept versions' would bring the same sudden rejection some nights later.

**Test.** `application_fields::a_client_that_sends_the_old_and_the_new_fields_is_answered_on_both_sides_of_the_switch`.

**Cost.** One small read for each amendment at a gateway's start. Until those are answered, it rejects a former field.

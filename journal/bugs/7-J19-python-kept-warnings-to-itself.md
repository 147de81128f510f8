# J19. Python's `Intake` kept its warnings to itself

**Trigger.** The manual's own example, with salaries in cents or with padded IDs, printed a revision and nothing else.

**Cause.** The reply's warnings were only stored in the `Submission`.

**Fix.** All that the command warns of is an `IntakeWarning`, at the caller's line.

**Cost.** A program that turns warnings into errors gets one after the rows are durable.

**Test.** `test_what_the_command_would_warn_of_is_a_warning_at_the_callers_line`.

# G14. The clients sent batches that were too large for a gateway

Found by the review of 1.0.0.

**How it showed.** It was read from the code. A thousand applications with long IDs take more than a gateway's 512 KiB, and the whole call failed with 413.

**Cause.** Both clients cut their work into thousands of rows, whatever the size.

**Fix.** Each halves a batch until its body fits, and keeps the order.

**Tests.** `scoring::no_call_is_larger_than_a_gateway_takes` in `load`, and `test_a_thousand_long_applications_are_split_to_fit_a_gateway` for the Python client.

**Cost.** The Python client writes each batch as JSON twice, once to measure it.

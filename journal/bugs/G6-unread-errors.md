# G6. Unread errors filled a gateway's memory

Found by the review of 1.0.0.

**How it showed.** A token that may only score sent bad requests and never read the replies. The gateway held several times that token's quota of memory, and did not name it (`unread_errors_fill_a_gateways_memory.py`).

**Cause.** An error quoted the bad part of its request whole, at up to seven times its size, and only a batch's answers counted against the quota or timed out.

**Fix.** Every error, in JSON and in gRPC, is cut to 1,000 characters. Receipts and reports were held in the same way, so they now count against the token's `buffer_bytes` until they are sent, and a client that leaves one unread for 10 s loses its connection.

**Test.** `edge::refusals::an_error_quotes_only_a_little_of_its_request`. Receipts and reports use the mechanism that is tested for batches, and have no test of their own.

**What failed.** Nothing else was tried.

**Attacked.** An independent review asked for receipts and gave the gateway no window for them. It lost its connection, as it should, and that is now the test `edge::refusals::a_client_that_never_reads_its_receipt_loses_its_connection`. Reports were only read.

**Cost.** A very long error loses its end. A token whose memory is full gets 429 for a receipt or a report.

# Busy tokens took all of a gateway's buffers (C16)

**Found by** a tester (a model) of the clients.

**How it showed.** Beside six tokens with 15 large batches each under way, a seventh with one at a time had 14 of 18 refused.

**Cause.** The common 512 MiB was only twice one token's quota, and went to whoever came first.

**Fix.** A token must leave as much free as it already holds. Busy tokens then settle at even shares, and about one more share stays free. One that is alone still gets its 256 MiB.

**Test.** `busy_tokens_leave_room_for_another_and_one_alone_has_its_whole_quota`.

**Cost.** Two busy tokens get about 170 MiB each, and not 256.

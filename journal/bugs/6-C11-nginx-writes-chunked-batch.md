# nginx wrote a chunked batch to its disk (C11)

**Found by** a tester (a model) of the clients.

**How it showed.** A legal batch of 497,729 bytes, with a chunk for each application, went to a temporary file.

**Cause.** The buffer was as large as the largest body, but holds the chunks' framing too.

**Fix.** It has 4 MiB, which fits the largest body in chunks of one byte. A client that pads its framing with extensions or zeros can still exceed it, with its own data.

**Test.** `the_largest_batch_stays_off_the_disk_even_in_chunks_of_one_byte`.

**Cost.** Up to 4 MiB of nginx's memory for each streamed request.

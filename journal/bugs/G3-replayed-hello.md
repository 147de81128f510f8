# G3. One replayed hello locked every new client out

Found by the review of 1.0.0.

**How it showed.** A process with no token sent one recorded TLS hello over and over, and hung up. No new client was answered meanwhile, nor for many seconds after (`replayed_tls_hello_locks_out_new_clients.py`).

**Cause.** All handshakes queued on one thread, oldest first, and each cost a key exchange and a signature even if its peer had gone.

**Fix.** The listener reads the whole hello, which is cheap, and then waits for its address's turn before it answers (`cluster/src/net/handshakes.rs`). A peer that has hung up by then gets no answer.
Addresses are hashed to 4,096 queues, so there is no table to fill or to tidy, and IPv6 addresses count by their first 64 bits. Nobody is turned away. Clients that share an address with the flood, as behind a proxy, still share its queue.

**Test.** `handshakes::addresses_take_turns_and_a_caller_that_has_left_gets_no_answer`, in `cluster`. It turns the runtimes by hand, and counts the answers that come before a latecomer's.

**What failed.** We thought of taking the turn only for a handshake's first poll, and did not build it. A hello that came in two pieces would then be answered outside any turn.

**Attacked.** An independent review flooded a gateway for 5 s each with hellos that stay connected, that come in two pieces, that come from the lender's own address, and that come from 4,000 addresses, with 900 open at a time. Every new client was answered, the slowest in 0.38 s.

**Cost.** Each handshake yields to the others once more. We did not measure that.

# Quotas for tokens

**Problem.** An attack from the code showed that one token could stall a gateway. With 32 connections sending malformed batches of 512 KB, an honest client was 30% on time.
Long random IDs grew the decision log by 330 MB in 8 s, and requests for receipts started 521 threads. Yet one lender must still be able to use a whole gateway.

## What we chose
**The processor is shared, and not rationed.** Any fixed rate low enough to protect others would also stop a lender that is alone. So each token has its own queue in admission and can always
take an even share of the places. Whatever takes long, such as parsing a large body or making a receipt, runs on a few worker threads of that token's own.
We thought of charging measured processor time, and did not build it: a pause or a busy machine would then name an honest token.

**Requests that bring no decision are held back.** [A refusal costs nearly as much as an answer](overload.md), so refusing them at once would cure nothing. They are charged by their bytes, in one place that
every protocol passes, and the reply waits until the debt is paid.

**The log's quota counts only what the client chose.** Honest batches at full speed write about 14 MB a second, which is a third of what the attack wrote. What set the attack apart was its IDs.

## Figures

    CUSTOMERS=300000 RUN_SECONDS=3 bench/gateway.sh floods

The gateway had two cores of a quiet machine, and an honest client sent 10,000 requests a second. These are single runs, in which the honest client dialled 3 s after the flood had begun.

| flood | connections | before: on time, p99 | after | named for |
|---|---|---|---|---|
| malformed batches | 32 | 96%, 5 s | 100%, 2 ms | `overhead` |
| long IDs | 32 | 100%, 41 ms, and 325 MB of log in 7 s | 100%, 2 ms, and 14 MB | `log_bytes` |
| receipts | 1,000 | it could not connect | 100%, 9 ms | nothing: the burst had not run out |
| batches of 10,000 with explanations | 32 | not run | 100%, 4 ms | `buffer_bytes` |
| valid single requests | 12,000 | not run | **73%, 5 s** | nothing |
| no valid token | 12,000 | not run | 100%, 2 ms | `overhead` |

## One token on 12,000 connections
[G10](bugs/G10-one-token-on-many-connections.md) has the later fix for what follows. Three more runs (`FLOODS=singles`) left the honest client 85.7%, 97.9% and 98.8% on time. The flood is within every quota, so nobody is named.

We first blamed the accept queue, since a busy thread accepts only 16 connections in each pass. But accepting 256 gave 63.1%, 95.8% and 65.7%, each on a gateway that had just restarted. And in two runs
on a shared machine, `ss` showed that the queue was empty before the honest client dialled.

More of it lies in the thread's own queue. Admission gives the honest token a place at once, but the thread still works through the flood's thousand applications in every pass. So an honest request takes
over 30 ms, and its client needs about 900 connections, and sheds requests that find none. On the shared machine, `deadline_ms = 25` leaves a thread 250 places, and the two settings took turns:

| places | median, ms | on time |
|---|---|---|
| 1,000 | 37, 36, 40 | 99.3%, 91.0%, 98.1% |
| 250 | 11, 10, 11 | 100%, 97.4%, 100% |

That helps, and does not cure it. We kept 1,000, because fewer places would lower the peak on a slow disk, and we have not measured by how much.

## The log, and health checks
A second attack sent batches of known customers, and grew the log by 280 MB in 8 s within its quota. For its first 40 million decisions, that cannot be told from an honest lender that scores everyone again.
So a token is named once it has gone beyond an honest day, at 50 million, and refused only at 400 million. The lasting rate fell from 250,000 a second to 60,000.

We also took the first request on any connection for a health check, and never held it. So a stranger who dialled for each request went free, while a load balancer's second request waited 10 s for that stranger's debt.
A health check is now known by its path, and waits only for its own connection's excess.

## Wrong at first
We began by counting only requests. With a valid token, 64 connections then sent HTTP/2 frames of no known kind, which no handler ever sees. They took both of a gateway's threads, and an honest
client at 1,000 a second was 51% on time. Now each connection's bytes are set against its requests, and the same flood left it 100% on time. Both runs were of a development build on a busy machine.

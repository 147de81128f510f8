# What 7.0.0 knew of losses, and what became of each

These were read from 7.0.0's journal and manual. Others have files of their own: [J4 and O1](8-J4-what-a-stated-position-can-still-hide.md), [E80 and O21](8-E80-a-slow-clock-hid-a-retry.md), [E91b, J29 and J30](8-J30-a-repeat-in-another-format.md), [O2](8-X12-a-repair-erased-a-customer-who-was-returning.md) and [O3](8-X4-a-backup-with-another-decision-log-url.md).

## Open, with a test that is expected to fail

| | what happens | why it is open | test |
|---|---|---|---|
| O19 | A run's or a revision's number is used again if the ledger, the stores and every disk that can be reached go back to one moment. | The nodes then hold just what they would after a plain restart. Only a random leap at every start would help, and [a leap](8-X20-a-revision-was-used-again.md) has every update collected again. We did not build that. | `no_runs_number_is_used_again_after_every_disk_has_gone_back_to_one_moment` |
| O34 | A large addition that failed, and is not sent again, holds its room for a day or until the next version. | Its put may still land, and no store lets a successor forbid that. Readers would need a rule that ignores such a batch. Sending it again frees the room, and so does `refresh`. | `room_that_a_failed_addition_has_held_is_free_within_an_hour` |
| O5 | A first backup passes without an entry of the served updates. | See [TS4](8-TS4-a-first-backup-passes-a-log-with-a-lost-update.md), which with X3 to X6 fixed most of O5. | `a_first_backup_misses_an_entry_of_the_served_updates` |

## No fix is possible

| | what happens | why |
|---|---|---|
| O5 | An unmounted store passes for empty, in a first backup that no node contradicts. | It is byte for byte a store that has yet to be used. |
| O6 | An etcd server that is started from an old directory lets the ledger lose a write. | That server has broken a promise that it made to its peers, and their client cannot see it. What we can do is notice the loss, and no version goes back (V12). |
| O7 | `audit` lacks the last 10 s if the store is restored and the trainer's disk is lost too. | Those are both copies that an act waits for. To wait for a standby's as well would let it stop every run. |
| O8 | A stream that someone removes with its index goes unnoticed once the ledger is lost too. | Every record of its name is then gone. See [L10](L10-an-old-stream-can-vanish.md). |
| O34 | A killed backup holds up tidying for five minutes. | A dead holder looks like a slow one, so some wait is needed. A shorter one fails slow backups. |
| O34 | An idle embedder on a bucket notices a lost batch after 15 s, and a pack after 3 minutes. | A store wakes nobody, so this is the price of how often it is asked. The journal keeps the batch for days. |

## Neither fixed nor shown by a test

- **O4.** One run of the witness reported lost updates. Its record is gone, and 25 runs did not repeat it, so there is nothing to pin.
- **O7.** A decision on an update that the bank's store has lost gets no receipt. The entries would need a second copy.
- **O8.** More than 4,096 new streams in one outage of the store push the oldest out of the ledger.
- **J9, K7 and S50.** On a Garage with more servers than copies, an object's deletion might outlast the put that replaced it. That was reasoned, and never seen. A journal puts a batch of updates back, and the coordinator collects an entry again.

# S18. An object that had been seen was taken to be durable

**How it showed.** When Garage servers were killed, embedders [took stored batches for lost](../the-last-attempt-to-break-it.md), and put them back. We feared that a listing could lack an acknowledged object.

**Cause.** It cannot. Garage 2.2 merges the lists of two servers, and keeps only as many names as both have covered. But it drops a put when its client hangs up, perhaps after one server has written it.
A read that asks that server finds the object, and copies it nowhere. One that asks the other two does not find it, until the servers next compare their tables. In both cases that we could trace, the batch was the last that its stream ever put.

With no node of ours running, we made 800 puts, and hung up on 1,600 more within 100 ms. Sixty objects were listed, and were gone once that server was killed. No listing lacked an acknowledged one.
The earlier script had missed this by checking only acknowledged puts. So absence is sound, and it is presence that proves nothing.
Garage also lists an object that was deleted while one server was down, though a read finds nothing. Readers already allowed for that. A hold that is listed so puts tidying off for five minutes.

**Fix.** Whoever rests a promise on another's object first puts it again, mostly with `Store::secure`.

| who had only seen an object | what one server's loss could then do |
|---|---|
| A mirror deleted small files of decisions for another's joined file. | Lose decisions from the store and its backups, until a mirror's copy was sent again. |
| An embedder acknowledged a retry on its first attempt's batch. | Leave an acknowledged update in journals alone, and out of a backup. |
| `restore`, run again, passed over what the first run had half written. | Lose an object after a restore that had succeeded. |
| Tidying trusted a mark of dropped rows, a longer note of new customers, or a merged list of embedders. A trainer trusted a head of the chain. | Forget that mark, note, list or head. |

A writer also deleted its ballots once it had seen their object, so one revision could have gone to two entries. Ballots have been replaced, and a leader or gateway now puts an unannounced entry again before it believes it.

These needed nothing. A backup lists all that was acknowledged. Loose batches are deleted only by whoever put their pack.
Tables, checkpoints, draws and bundles are named by a digest that is handed on only after the put. A mirror that finds a gateway's file in the store keeps a copy, and looks for the file each minute.

**Not chosen.** Putting back everything that is read would double the store's work, and revive deleted objects. Doing so for a peer's batches alone would add a put to every update's path.

**What is left.** A batch that nobody acknowledged can still be served, and then vanish. The journals put it back, with a warning that now names this cause. If they are lost too, or a backup from that moment is restored without them, it is reported as a loss.

**Tests.** Three are marked S18, for the first three rows, in `decisions`, `updates` and `cluster`. Each was seen to fail without its fix. The last row has none of its own.

# S13. One dead etcd server under SeaweedFS stopped all updates

Found by an independent tester, with real etcd and SeaweedFS in three network namespaces.

**How it showed.** One of a store's three etcd servers was killed, and the SeaweedFS beside it stayed up. No `update` ended in 100 s, and 13 of 24 plain puts at the other two servers timed out. Once that SeaweedFS was killed too, all went on.

**Cause.** Each SeaweedFS uses only the etcd server beside it. Without that it hangs, but stays in the cluster, and its peers seem to send some writes through it. So passing over an endpoint cannot help.

**Fix.** The recipe's `start.sh` and `bench/servers.sh` already read their etcd every 5 s. They now kill the server when two reads in a row fail. It does not start again until a read succeeds, as [before](S5-a-server-started-from-an-old-folder.md).

**Tests.** `s13_the_recipe_runs_a_store_server_only_while_its_etcd_answers` and `s13_so_does_the_script`, in `servers`, use stand-ins for the programs. Both were seen to fail without the fix.
The tester's script was run again with the recipe's own lines. With one etcd dead, the first update took 18 s and 44 more followed within 70 s. With one frozen, the first took 36 s and 28 followed. All plain puts then passed, and the server came back by itself.

**Cost.** An etcd server that answers no read for 10 s now costs its SeaweedFS a restart. If the etcd loses its quorum, all three are killed, and they need an election after it is back.

# S5. A SeaweedFS server that started from an old folder never caught up, and said nothing

Found by the review of 1.0.0.

**How it showed.** With a second server down, the objects that had been written since the copy could not be read. A trial on real servers showed it again.

**Cause.** SeaweedFS counts a volume's copies, and never compares them.

**What failed.** `volume.check.disk -slow -apply` finds what the copy lacks, but declines to send it, since it "cannot prove they are missing writes vs vacuumed deletes".

**Fix.** The recipe's `start.sh` and `bench/servers.sh` keep a count in the folder, which they raise at each start and every 5 s, and then tell etcd. They refuse to start a server whose folder
has volumes and a lower count, and say to empty it. The repair of [S4](S4-the-repair-only-simulated.md) then fills it. The script does not empty the folder by itself, since after a wider fault it may hold the last copies.

**Test.** `neither_the_script_nor_the_recipe_starts_a_store_server_from_an_old_folder` runs both scripts with stand-ins for the programs.

**What remains.** A copy from the last 5 s before the server stopped passes, and so does a running machine that is put back to an image of its memory, until its next start.

**Cost.** A server does not start until its etcd answers a read. After all three folders are restored on purpose, the counts in etcd must be deleted.

# H1. One mirror under two addresses counted as two disks

**Found by** a tester (a model) of the serving core.

**How it showed.** An embedder came back under a new `advertise` address. With the gateway's disk full, 200 of 200 answers left from that one disk, and were lost with it.

**Cause.** A gateway keeps an address for as long as it replies, and opens a line to each. Every line got a seat.

**Fix.** A disk has a random name in `data_dir/disk-name`, which a mirror's first reply gives. The sequencer seats one line for each name, the gateway's own disk included. Another line stays open, and takes over when that one goes.
The name also depends on the file's inode, so a folder that was copied from another is a disk of its own.

**Test.** `two_lines_to_one_disk_are_one_copy_and_the_second_takes_over_from_the_first` was seen to fail. The model has a layout with two addresses, and a planted flaw that counts lines.

**Cost.** One field in a mirror's reply. Block-level clones of one disk count once, until that file is deleted from one and its node restarted.

# L19. Old days that were joined late pushed recent files out of what a mirror keeps

Read from the code by an independent tester.

**How it showed.** After an upgrade, or once a store allows deletes again, the mirrors join every old day. Each joined file entered `sent` as the newest, so at the bound the recent files went first, which are those that a restored store needs.

**Fix.** A joined file is the newest only until its small files have been deleted, and the store is seen to have it still. It then takes the date of the last of them on that disk. If the disk had none, it counts as 34 days old.

**Test.** `a_joined_file_is_kept_as_one_that_is_as_old_as_its_decisions`, in `decisions`, was seen to fail without the fix.

**Cost.** One more small read for each joined file. A mirror keeps one for only a day if it never had its decisions.

**Attacked.** After real joining and a loss of the store's decisions, an independent tester got all 560 back.

# S15. One crash of a SeaweedFS server left an acknowledged object out of every listing

Found by an independent tester of the clients and connectors.

**How it showed.** A server was killed during the first put into a folder. The retry was acknowledged, and the object could be read, but no listing had it. In `updates/packs`, that stopped the member's updates and every roll-out for good.
In `sealed/N/alert-history`, the next run compared with an older version, and a `replay` became a certified approval.

**Cause.** SeaweedFS 4.48 stores an object's name first and its folder second. The retry finds the name, takes it for an overwrite, and makes no folder.

**Fix.** A write returns only once its folder has been seen in a listing. If the listing is empty, the node puts a new name there, which makes the folder, and deletes it. A folder that was seen is trusted for 10 s, or until a put to it fails.
It does not go by its own failures alone, since the put that died may have been another process's.

**Test.** `late_puts::an_object_is_listed_although_an_earlier_put_of_it_died_before_it_made_the_folder`, in `cluster`, was seen to fail without the fix.

**Cost.** On S3, a write is followed by one page of a listing, at most once in 10 s for each folder. A node that dies as it mends a folder leaves an empty object, which listings pass over.

# S6. An object whose name has outlived its bytes is waited for

Found by the review of 1.0.0.

**How it shows.** Once both copies of an object's bytes are gone, SeaweedFS still lists it, and answers each read with `500 InternalError`. Nodes take that for an outage, and wait.

**Why no fix is possible.** It gives the same answer while the two servers that hold the bytes are down, after which they come back. A node that took it for a loss would, in such an outage,
mark acknowledged updates as lost, or pass over the newest copy of the ledger or the newest signature for an older one. No length of time tells the two apart. Only whoever runs the store knows that the disks are gone.

So a node waits, and its error names the object. The document says to delete it, which makes it a loss that the nodes mend or report. The README lists this among the limits.

**Test.** `s3_that_has_lost_an_objects_bytes_names_it_and_has_lost_it_once_it_is_deleted` does all that on real servers.

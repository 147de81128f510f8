# K22. A folder may stay out of SeaweedFS's listings

**Found by** a review (by a model) of the project's own leads. It has been shown only on a pretend server.

**How it shows.** SeaweedFS stores a name before its folder ([S15](S15-an-object-in-no-listing.md)). If the writer dies together with the server, nobody repeats the put, and the object can be read but is in no listing.

**What is sound.** That put was never acknowledged. Whoever puts the name again, or relies on it through `Store::secure`, makes the folder. `whoever_relies_on_an_object_that_is_in_no_listing_makes_its_folder` shows that, and needed no change.

**Cause of the rest.** A node trusted a folder for 10 s after it had seen it. If in that time the folder was emptied and removed, and another node's put died there, this node's put of the same name was acknowledged and unlisted, until a new name came beside it.

**Fix.** Nothing is trusted. Every put is followed by a listing of its folder, which asks for one key instead of a page of 1,000.

**Test.** `an_object_is_listed_although_its_folder_went_just_after_it_was_seen`, which was expected to fail.

**Cost.** One more round trip for each put to S3, on any service but [Garage](6-S40-garage-walks-deleted-names.md). That includes each commit of updates, and each answer that waits for the store while a site is away. On SeaweedFS, on a machine at a load of 130 to 190, the median listing took 11 to 16 ms, and a small put 12 to 24 ms.

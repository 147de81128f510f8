# K22. A folder may stay out of SeaweedFS's listings (partly open)

**Found by** a review (by a model) of the project's own leads. It has been shown only on a pretend server.

**How it shows.** SeaweedFS stores a name before its folder ([S15](S15-an-object-in-no-listing.md)). If the writer dies together with the server, nobody repeats the put, and the object can be read but is in no listing.

**What is sound.** That put was never acknowledged. Whoever puts the name again, or relies on it through `Store::secure`, makes the folder. `whoever_relies_on_an_object_that_is_in_no_listing_makes_its_folder` shows that, and needed no change.

**What is open.** A node trusts a folder for 10 s after it has seen it. If in that time the folder is emptied and removed, and another node's put dies there, this node's put of the same name is acknowledged and unlisted, until a new name comes beside it.

**Left to try.** List the folder after every put, which adds two listings to each commit of updates. It has not been built.

**Test.** `an_object_is_listed_although_its_folder_went_just_after_it_was_seen` is expected to fail.

# K24. A proxy's page passed for a put

**Found by** a developer (a model), as a limit of S17.

**How it showed.** A page with the status 200 and a tag was taken for a stored object, if its folder had lately been listed. An update could be acknowledged with nothing in the store.

**Cause.** The S3 client reads only the tag of a put's reply.

**Fix.** S3 answers a put with no body, so a reply that has one is an error, and the next server is asked.

**Test.** `a_page_with_the_status_200_and_a_tag_is_no_put`.

**Cost.** None. A proxy that sends a tag and no body still passes, since it then says exactly what S3 would.

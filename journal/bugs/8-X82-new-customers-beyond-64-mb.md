# X82. `export new-customers` failed beyond 64 MB

**Found** by a tester, a model, in 7.0.0. With 1,050,000 added customers whose IDs had 64 digits, it failed after a minute, and said that no embedder answers.

**Cause.** `GET /v1/new-customers` had no pages, and the client reads no reply of over 64 MB. It took that for a failed embedder, and had the list made again and again.

**Fix.** With `?from=0` the call gives a page of about 65,536 customers, and the `next`. A page is a range of keys, so it means the same at any embedder and after a switch. Places in the list of additions would not. A larger limit would have left one call that outlasts the client's patience, and holds up the member's updates meanwhile. The tester's list now takes 4 s.

**Tests.** `intake::quotas::new_customers_are_listed_although_their_ids_take_over_64_mb`, and `every_customer_is_on_one_short_page_although_the_list_grows_meanwhile`.

**Cost.** A list of several pages is no longer in the order of the additions. During a roll-out, each page waits up to 2 s to learn which version is served.

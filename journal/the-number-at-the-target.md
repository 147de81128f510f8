# The number at the target

## The question

Nothing in 5.0.0 had run above 8 million customers, and every figure for memory and disk at 250 million was a straight line from there. Nor had a build with two mirrors met a real loss of power, which drops unsynced writes.
One machine cannot answer this: the stores and caches of 250 million customers take over 300 GB, and a killed process keeps its page cache.

1. Does the brief's case still hold: the panels, 40 million customers and 30,000 applications a second, through a retrain, its switch and a gateway's loss of power?
2. What is the largest roster that machines of 8 cores and 32 GB train and serve, and what stops the next size?
3. At that size and 100,000 a second, is any answer late, wrong or missing from the log when a gateway, a mirror, an embedder or a site loses power?
4. Do four workers of 8 cores train a member of 40 million by 400 from Parquet within 180 s, and refit it within 100 s?

# Where the time goes

## The questions

Release 7.0.0 has run on one machine only, which cannot hold 250 million customers, drop unsynced writes, or give each role its own processors and disk. So its figures there do not say what to speed up.

1. At 100,000 applications a second, what does an answer wait for, when all is calm, in a retrain, at a switch and in a fault? How far is that from the limit?
2. The same for a changed row, among 5,000 a second, with Garage for a store and the members 20 ms away.
3. In each phase of a night, which machines compute, send, wait for a disk or wait for others? Which are last, and why?
4. At what rate does scoring break, and what breaks?
5. Does a real loss of power at a gateway, a mirror, a member's writer or a site lose anything acknowledged, or make an answer wrong?

[The earlier layout](the-number-at-the-target.md#the-machines) is the smallest that holds this size. It gains an embedder at the bank's third site.

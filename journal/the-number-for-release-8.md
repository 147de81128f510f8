# The number for release 8

## The questions

One machine cannot hold 250 million customers. Two rounds of fixes have come since [the last run at that size](the-number-for-release-7.md), and none was timed there. With the same 49 machines, 100,000 applications and 5,000 changed rows a second, before this release's work on speed:

1. Where does the time go now in a first night, in calm changed rows, in a retrain under load, at its switch and in a rollback?
2. Did a fix make anything slow, large or wrong at this size?
3. Which alerts make up the share referred? It rose from 0.1% to 4% as rows changed. Is that the load's rows, or a bug?

And on a smaller layout, since it has not been run for several releases:

4. Does the brief's own size hold: 40 million customers and 2,000 columns at 30,000 a second, through a retrain and a gateway's death?

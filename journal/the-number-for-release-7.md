# The number for release 7

## The questions

One machine cannot hold 250 million customers. [The last two visits](where-the-time-goes.md) ran earlier builds, and the second had no retrain, no switch under load and no lost site. With the same 49 machines, 100,000 applications and 5,000 changed rows a second:

1. Is the p99 under 25 ms?
2. Is any answer late through a retrain, its switch, and the loss of each site?
3. Is a changed row served within 1 s?
4. Is every answer right, and in the decision log? What share is referred?
5. Do the last visit's three faults recur? A standby unseated a healthy leader, embedders fetched the roster twice, and a returning gateway applied the overlay on one core.

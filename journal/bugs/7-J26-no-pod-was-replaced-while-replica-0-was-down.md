# J26: no pod was replaced while replica 0 was down

**Trigger.** Gateway 0's machine is lost, and gateway 1's pod is then evicted. No gateway was left, and `replicas: 3` added none.

**Cause.** `podManagementPolicy: OrderedReady`, which had been chosen so that an upgrade spares the last ready pod.

**Fix.** `Parallel`. The chart looks the pods up, and holds a role back with `partition` if the pod that would go first is its only ready one. See [the options](../operation.md#replacing-pods-and-sparing-the-last).

**Cost.** A held upgrade must be run again. `helm rollback` and `helm template` look nothing up, so they have no such guard. The policy cannot be changed in place, so release 6's StatefulSets must be deleted first.

**Tests.** `an_upgrade_holds_back_only_the_roles_whose_last_ready_pod_it_would_take`. Both behaviours were also seen against the API server and controller of Kubernetes 1.34.3, with no kubelet.

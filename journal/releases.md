# Releases

Five organisations never upgrade on the same day. Until 1.0 nothing said which builds could meet, and nothing stopped two that could not.

## The rule, and where it is checked

| option | outcome |
|---|---|
| Any two releases with the same major number | Rejected. Each release would have to be tried against all of its forerunners. |
| Neighbouring minor releases, as in etcd | Chosen. One pair is tried for each release. |
| A header on every call | Rejected. It costs something on every ping, and each service would have to check it. |
| The TLS handshake's application protocol | Chosen. It costs nothing, it covers every connection between nodes, and handshake probes already use it. |

A handshake with no protocol in common fails with an alert that names neither side. So every release also offers a last protocol, in which the
called node states its number and hangs up. The caller then rests for a second. Four nodes that retried ten times a second would use up their
member's 25 handshakes a second, and it would be named for flooding.

The rule is not checked through etcd or the stores. A release that changes what is kept there must refuse its forerunner's records itself.

There is no earlier release to test against, and a second build would double the time of CI. So the test rewrites the number in a copy of the program.
By hand, all 25 nodes of a trial went from 1.0.0 to such a 1.1.0 in 30 s, under 10,000 applications a second. All 450,000 got a full answer within 150 ms, and `check` recomputed them.

## Packaging

One compilation, by maturin, gives the program in the wheel, the archive and the image. It is linked dynamically, like the one that is benchmarked,
because a static glibc loads the host's name resolvers and can crash on another version. The image is `FROM scratch` with those libraries: 60 MB, or 23 MB compressed.
CI does not run `release/build`, which took six minutes, so the script tries what it has made.

The image ran the whole demo under podman and runc, with no capabilities. The tutorial ran under the real units, in five containers that each booted systemd 252.

## The chart

A node's file holds its name and its address, and the image has no shell to fill those in. So the chart renders a file for each pod, and Kubernetes
puts the pod's name in the arguments. Each trainer, embedder and coordinator has a Service of its own, because their callers choose among replicas.
Those Services publish pods that are not ready: an embedder is unready while the coordinators are away, and hiding it would stop all scoring.

`helm-sdkpy` needs Python 3.12 and has no call that only renders. `helm-python-sdk` wraps the same Helm library, and has neither limit.
No Kubernetes could be had, so the tests have a small stand-in, which mounts only what a manifest names. The chart says that it has never been installed.

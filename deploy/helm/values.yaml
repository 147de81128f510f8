# Each member installs this chart for itself. docs/installing.md shows how to make the objects that it refers to.
#
# The tests render it, check it against Kubernetes' schemas, and run real nodes from what it renders.
# IT HAS NEVER BEEN INSTALLED ON A REAL KUBERNETES CLUSTER, so try it on one that does not matter first.

# Required. Your name in the charter.
member: ""
# True for the bank, which also runs the coordinators and the gateways.
labelHolder: false
# Required of the other members. The bank's coordinators, each as host:port.
coordinators: []

image:
  # Required. Where you pushed the image that `release/build` made.
  repository: ""
  # The default is the chart's own release.
  tag: ""
  pullSecrets: []

# Required. The volume that holds your table, which is only ever read, as in
# {persistentVolumeClaim: {claimName: exports, readOnly: true}}.
data: {}

# What the bank's runs may do with that table, as in docs/disclosure.md. The bank itself needs no consent.
consent:
  # While this is false, only a graded table is taken. With true, a bank that cheats can read any column.
  rawColumns: false
  # How often towers may be trained on raw columns.
  trainingsAYear: 24
  # How many new IDs the bank may ask about, or "unlimited". By default a fiftieth of the roster, and at least 10,000.
  # newIdsAMonth: 100000

# A ConfigMap with charter.toml and charter.signatures. Restart the nodes after you amend it.
charter: tribunal-charter

# The names of Secrets. No key passes through Helm, and each pod gets only what its role needs.
# Each role's certificate is named below, under that role.
secrets:
  # secret.toml, for the trainers, the embedders and the coordinators.
  member: tribunal-secret
  # tokens.toml, for the gateways and the operator.
  tokens: tribunal-tokens
  # tls.crt and tls.key, which the gateways show their clients, and ca.crt, which vouches for them.
  https: tribunal-https
  # tls.crt and tls.key, for the operator's commands, which are run in a coordinator's pod.
  operator: tribunal-operator

# Give either `url` or `volume`.
store:
  # s3://bucket/prefix
  url: ""
  # Leave this empty for Amazon S3.
  endpoints: []
  region: ""
  # A Secret with key.toml. Without one, the pods use their service account's identity.
  credentials: ""
  # A ConfigMap with ca.crt, if no public authority vouches for the endpoints.
  authority: ""
  # At the bank, a bucket for the decision log alone, on the same servers and key. Only this one may keep old versions.
  decisionLogUrl: ""
  # If the servers run Garage, its release, such as "2.6". Before 2.6, or if this is empty, puts are slower.
  garageVersion: ""
  # In place of S3, a volume that all of your pods can write at once.
  volume: {}

# The bank's etcd, as in docs/etcd-and-s3.md. It must not be the one that Kubernetes itself uses.
# With no URLs, the chart runs the embedded ledger, of which there is only ever one.
etcd:
  # Each as etcd://host:port.
  urls: []
  # A Secret with ca.crt, tls.crt and tls.key.
  certificate: tribunal-etcd

# A bank with two sites installs the chart at each, as in docs/two-sites.md, and lists the other's under `coordinators`.
sites:
  # The name of this one.
  own: ""
  # Install it at the third site too, with this set and both others' `coordinators`. It then runs only embedders,
  # which take the second copy of each decision while one of the two sites is away.
  third: false
  # For `tribunal doctor`, the site of each of `etcd.urls` and `store.endpoints`, as in {"etcd://10.0.1.9:2379": north}.
  servers: {}
  # And the other sites' nodes, each as {name: ..., role: gateway, metrics: "http://HOST:9700/metrics"}.
  otherNodes: []

# Your own systems hand changed rows to your embedders on port 7006, as in docs/updates.md.
updates:
  # A Secret with tokens.toml, tls.crt, tls.key and ca.crt. Without one, no updates are taken.
  secret: ""
  # How much of the newest updates each embedder's disk keeps, to put back after a restore. See docs/recovery.md.
  journalMegabytes: 512
  # The name in that certificate. The default is that of the Service.
  host: ""
  # No other organisation should be able to reach it.
  service: {type: ClusterIP}

serviceAccountName: ""
clusterDomain: cluster.local
# The bank's gateways and embedders hold the two copies of each decision, so they never share a machine, and two of
# each need four machines. Set this only for a trial: the loss of a shared machine's disks loses decisions.
# It saves two of those machines. That was not measured, since the chart has never run on a real cluster. See
# journal/bugs/L1-a-lost-disk-lost-answers.md.
shareMachines: false

# The sizes below suit a trial of a million customers. docs/performance.md has the figures for larger books.
# Every role also takes `nodeSelector`, `tolerations` and `podAnnotations`.
trainer:
  replicas: 2
  # A Secret with tls.crt and tls.key, from `tribunal keys issue`.
  certificate: tribunal-trainer
  threads: 4
  resources: {requests: {cpu: 4, memory: 4Gi, ephemeral-storage: 10Gi}, limits: {memory: 8Gi}}
  # Other organisations call each replica by itself, so each has a Service. List here, in order, the names or
  # addresses by which they reach those. Without any, they are reachable only within this cluster.
  hosts: []
  # For those Services: `type`, `annotations` and `loadBalancerSourceRanges`.
  service: {type: ClusterIP}

# Workers share the trainers' work, and at the bank the coordinators'. They mount `data` and the store too.
# There are none by default, since one trainer does a million customers in seconds. Add some if the night is too long.
# journal/workers.md has the figures.
worker:
  replicas: 0
  certificate: tribunal-worker
  threads: 4
  resources: {requests: {cpu: 4, memory: 4Gi, ephemeral-storage: 10Gi}, limits: {memory: 8Gi}}

embedder:
  replicas: 2
  certificate: tribunal-embedder
  threads: 1
  resources: {requests: {cpu: 1, memory: 512Mi}, limits: {memory: 4Gi}}
  hosts: []
  service: {type: ClusterIP}
  # It holds a journal of updates, so it outlives its pod, and `helm uninstall` too. At the bank it also holds a
  # second copy of every gateway's newest decisions, and each answer waits for it, so it must be quick.
  disk: {size: 20Gi}

coordinator:
  replicas: 2
  certificate: tribunal-coordinator
  threads: 4
  resources: {requests: {cpu: 4, memory: 4Gi, ephemeral-storage: 16Gi}, limits: {memory: 12Gi}}
  hosts: []
  service: {type: ClusterIP}

gateway:
  replicas: 2
  certificate: tribunal-gateway
  threads: 2
  resources: {requests: {cpu: 2, memory: 2Gi}, limits: {memory: 8Gi}}
  # The name in the HTTPS certificate. The default is that of the one Service in front of all the gateways.
  host: ""
  service: {type: ClusterIP}
  # As in a gateway's configuration, such as {max_connections: 65536}.
  limits: {}
  # It holds decisions that the store has yet to take, so it outlives its pod, and `helm uninstall` too.
  disk: {size: 20Gi}

ledger:
  certificate: tribunal-ledger
  threads: 1
  resources: {requests: {cpu: 500m, memory: 256Mi}, limits: {memory: 1Gi}}
  # This and the other disks also take `storageClassName`.
  disk: {size: 1Gi}

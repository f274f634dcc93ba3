# docs/deployment.md has the steps: the image, the two secrets and `qcommit init`.

# Required: the image in your registry, from deploy/Dockerfile.
image: ""
imagePullSecrets: []

# Required: three values of zoneLabel. Their order must never change. With fewer zones, repeat a name.
zones: []
zoneLabel: topology.kubernetes.io/zone
# Lowering it decommissions one node at a time. Each node needs a host of its own.
nodesPerZone: 1

# The files ca.crt, node.crt, node.key and tokens.json.
credentialsSecret: qcommit-credentials
# The nodes' environment: QCOMMIT_STORE, and the AWS variables unless the service account has a role.
storeSecret: qcommit-store
serviceAccountAnnotations: {}

# Kubernetes refuses a later change of these two.
storageSize: 1Ti
# Empty selects the default class.
storageClassName: ""

# No CPU limit: throttling shows directly in commit latency.
resources:
  requests: {cpu: "4", memory: 4Gi}
  limits: {memory: 4Gi}
# Leaves time for the removal of a terminating pod from the service. Keep it below 20s.
shutdownDelay: 5s
# The addresses of an existing cluster outside this release, which the pods then join.
join: []
# Further flags of `qcommit node`, such as --flush-interval=5s.
extraArgs: []
podAnnotations: {}
nodeSelector: {}
tolerations: []
priorityClassName: ""
clusterDomain: cluster.local

# How long a replaced pod must be ready before a rollout continues.
minReadySeconds: 10
# Refuses `kubectl scale`, which would stop nodes that still vote. It needs the right to create cluster-scoped objects.
admissionPolicy: true

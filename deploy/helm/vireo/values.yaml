# Required: the image that the repository's Dockerfile builds, with its tag.
image: ""
imagePullSecrets: []
clusterDomain: cluster.local

# Required: the keys of these names in a cluster file; see docs/configuration.md.
# `helm upgrade` applies a change to the running cluster. Quote a name or a version that
# looks like a number or a boolean, such as "2027.10" or "no". Workers with a handlerURL follow the keys
# that describe the service, such as option_headers; handler_url, ready_url and headers belong in workers.
stages: []
streams: []
# The cluster file's object_store; see docs/uploads.md. The log nodes, the gateways
# and the workers need its credentials.
objectStore: {}

# Makes the first install continue from a backup; see docs/backup.md.
restore:
  # A pod's volume without its name, which every log node can mount at once.
  volume: {}
  # The backup's directory in that volume.
  path: ""
  # As `vireo restore --rerun-unfinished`.
  rerunUnfinished: false
  # As `vireo restore --without-objects`.
  withoutObjects: false
  # As `vireo restore --keep-tokens`.
  keepTokens: false

# Each role below also takes
#   args                       further flags of its vireo command
#   env, envFrom               further variables of that command or of a Go stage, as in a container
#   pod                        further fields of its pod spec, such as nodeSelector, tolerations or volumes
#   podLabels, podAnnotations  further metadata of its pods

log:
  # `helm upgrade` adds cells under load. They cannot be removed, and the other two cannot change.
  cells: 1
  # Each partition has its own dispatchers and workers, and should have about 400 slots or more; see docs/partitions.md.
  cellsPerPartition: 4
  members: 5
  # Turn this off only for a trial: a cell's majority can then fail with one node.
  requireSeparateNodes: true
  storage:
    size: 100Gi
    # Empty means the default class. It must have a fast fsync.
    className: ""
  # The memory limit bounds the retained outcomes; see docs/storage.md.
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
  # The longest that a stopping pod waits for its cell to be able to spare it. The chart
  # raises it to 15 s above that of any worker.
  terminationGracePeriodSeconds: 1800
  args: []
  env: []
  envFrom: []
  pod: {}
  podLabels: {}
  podAnnotations: {}

gateway:
  replicas: 2
  # Names for the certificate, besides the Service's. Only the first install reads them.
  hosts: []
  service:
    type: ClusterIP
    annotations: {}
  resources:
    requests: {cpu: "1", memory: 1Gi}
  args: []
  env: []
  envFrom: []
  pod: {}
  podLabels: {}
  podAnnotations: {}

dispatcher:
  # For each partition. With 0, the log nodes dispatch the stages. At high load, run one for each stage and a spare, or on shared hosts at least two for each.
  replicas: 0
  resources:
    requests: {cpu: "2", memory: 2Gi}
  args: []
  env: []
  envFrom: []
  pod: {}
  podLabels: {}
  podAnnotations: {}

# The jobs "init", "apply" and "cells", also in a rollback.
hooks:
  resources:
    requests: {cpu: 50m, memory: 64Mi}
  # nodeSelector, tolerations and securityContext default to the gateways'.
  pod: {}
  podLabels: {}
  podAnnotations: {}

# For the Prometheus Operator.
podMonitor:
  enabled: false
  # The labels that your Prometheus selects PodMonitors by.
  labels: {}
  interval: 5s

# One Deployment for each key. Each entry overrides workerDefaults.
workers: {}

workerDefaults:
  # The stage or group. Empty means the entry's key.
  stage: ""
  # In a group, by stage: its own version, container, handlerURL, protocol, send, headers, sharedService or args.
  # A member with another container or host than the group's handlerURL does not get the group's headers.
  members: {}
  # Each version has its own cost model. Empty means the image and a hash of the container.
  version: ""
  # The team's container, as in a pod spec, without a name. Required unless handlerURL is outside the pod.
  container: {}
  # With a URL, `vireo worker` runs beside the container and calls it. Without one, the
  # container is a program built on the Go stage SDK. In a group, $MEMBER is each stage's name.
  handlerURL: ""
  # batch, document or inference; see docs/stages.md. Empty means batch.
  protocol: ""
  # What document and inference send: payload or input. Empty means the payload at the first stage of a request's route, and the input at the others.
  send: ""
  # Added to every call. ${NAME} is replaced from env or envFrom, which can read a Secret.
  headers: {}
  # The batches that one pod runs at once. A Go stage needs stage.RunSlots. With $PORT in handlerURL, the pod has one
  # copy of the container per slot, each with its own PORT from 8000 on.
  slots: 1
  # All slots call one container, which must run that many batches at a time. A URL outside the pod is always shared.
  sharedService: false
  # The number of pods. With maxReplicas, this is the minimum.
  replicas: 2
  # Above 0, a HorizontalPodAutoscaler follows vireo_stage_desired_replicas, divided by slots, up to this many pods.
  maxReplicas: 0
  # Twice the stage's timeout, and a margin: a worker finishes the two batches that it holds.
  terminationGracePeriodSeconds: 130
  # Of `vireo worker`.
  resources:
    requests: {cpu: 50m, memory: 64Mi}
  args: []
  env: []
  envFrom: []
  pod: {}
  podLabels: {}
  podAnnotations: {}

# A small cluster with two example stages. It fits on one node, so it survives
# the loss of a pod but not that of the node. docs/kubernetes.md sets the images.
stages:
  - {name: redact, effect: transactional}
  - {name: uppercase, effect: none}
streams:
  - {name: mail, deadline: 2s}

log:
  members: 3
  requireSeparateNodes: false
  storage: {size: 10Gi}
  resources: {requests: {cpu: 250m, memory: 1Gi}, limits: {memory: 1Gi}}
gateway:
  resources: {requests: {cpu: 100m, memory: 128Mi}}

workers:
  # A program that is built on the Go stage SDK is its own worker.
  redact:
    container: {command: [/go-stage]}
  # An HTTP service gets a worker beside it.
  uppercase:
    handlerURL: http://127.0.0.1:8000/batch
    container:
      command: [/http-stage]
      env: [{name: PORT, value: "8000"}]

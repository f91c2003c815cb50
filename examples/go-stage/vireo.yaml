# Build the stage first: go build -o examples/go-stage/ ./examples/go-stage
stages:
  - name: redact
    effect: transactional
    replicas: 2
    command: [./go-stage]
streams:
  - name: mail
    deadline: 2s

apiVersion: v2
name: vireo
description: A durable deadline scheduler for a shared chain of batched stages
version: 0.1.0
# Handlers run as sidecar containers, which outlast their worker's drain.
kubeVersion: ">=1.29.0-0"

# ./run builds vireo-pdf, puts it on PATH and sets PDF_DIRECTORY and VIREO_DATABASE_URL.
stages:
  - name: extract
    effect: none
    # One worker runs both stages, so a batch passes from one to the other without a network trip.
    group: clean
    replicas: 4
    # Each document starts a process, so a batch saves little.
    max_batch: 8
    timeout: 60s
    command: [vireo-pdf, stage]
  - name: redact
    effect: transactional
    group: clean
    command: [vireo-pdf, stage]
  - name: index
    effect: idempotent
    command: [vireo-pdf, stage]
streams:
  - name: documents
    deadline: 10s

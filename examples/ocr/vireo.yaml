# docs/sizing-guide.md takes this chain from sample files to a running fleet.
object_store: {url: local}
stages:
  - name: extract
    effect: none
    replicas: 1
    # The largest PDFs take over ten seconds.
    timeout: 90s
    split: {max_parts: 500}
    command: [python3, stages.py]
    handler_url: http://127.0.0.1:$PORT/extract
  - name: ocr
    effect: none
    replicas: 1
    # Each image starts a process, so a batch would save nothing.
    max_batch: 1
    command: [python3, stages.py]
    handler_url: http://127.0.0.1:$PORT/ocr
  - name: redact
    effect: none
    join: {from: extract}
    replicas: 1
    command: [python3, stages.py]
    handler_url: http://127.0.0.1:$PORT/redact
streams:
  - {name: previews, deadline: 4s, reserved_rate: 3, route: [extract, redact]}
  - {name: contracts, deadline: 8s, reserved_rate: 2, route: [extract, redact]}
  - {name: mail, deadline: 15s, reserved_rate: 2}
  # A request can name another language that Tesseract has: vireo submit --option language=deu
  - {name: claims, deadline: 15s, reserved_rate: 0.6, options: {language: eng}}
  - {name: receipts, deadline: 10s, reserved_rate: 0.4}
  - {name: archive, deadline: 60s, reserved_rate: 2}

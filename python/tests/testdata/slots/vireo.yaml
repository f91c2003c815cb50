stages:
  - name: meet
    effect: at_most_once
    max_batch: 1
    replicas: 2
    slots: 2
    command: [python, serve_slot.py]
    handler_url: http://127.0.0.1:$PORT/
streams:
  - {name: team, deadline: 60s, reserved_rate: 10}

object_store: {url: local, max_payload_mib: 100}
stages:
  - name: reverse
    effect: none
    command: [python3, reverse.py]
    handler_url: http://127.0.0.1:$PORT/
streams:
  - {name: team, deadline: 1m}
  - {name: paused, deadline: 1m, paused: true}

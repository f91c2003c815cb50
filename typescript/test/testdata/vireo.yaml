object_store: { url: local, max_payload_mib: 100 }
stages:
  - name: reverse
    effect: none
    replicas: 2
    command: [node, ../../dist/test/stage.js]
    handler_url: http://127.0.0.1:$PORT/
streams:
  - { name: team, deadline: 1m, min_deadline: 1ms, reserved_rate: 200, outcome_feed: true, keep_failed: 1d }
  - { name: brief, deadline: 1m, retention: 5s, outcome_feed: true }
  - { name: paused, deadline: 1m, paused: true }

stages:
  - name: first
    effect: none
    command: [python3, scripted_stage.py, first]
    handler_url: http://127.0.0.1:$PORT/
streams:
  - {name: team, deadline: 10m, keep_failed: 1d}

stages:
  - name: first
    effect: none
    timeout: 3s
    max_attempts: 2
    replicas: 2
    command: [python3, scripted_stage.py, first]
    handler_url: http://127.0.0.1:$PORT/
  - name: second
    effect: at_most_once
    replicas: 2
    concurrency: 4
    command: [python3, scripted_stage.py, second]
    handler_url: http://127.0.0.1:$PORT/
streams:
  - name: team
    deadline: 20s
    min_deadline: 1ms
    reserved_rate: 10

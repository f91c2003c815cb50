stages:
  - name: strip
    effect: none
    group: clean
    command: &serve [python, serve_group.py]
    handler_url: http://127.0.0.1:$PORT/strip
  - name: upper
    effect: transactional
    group: clean
    command: *serve
    handler_url: http://127.0.0.1:$PORT/upper
streams:
  - name: team
    deadline: 30s

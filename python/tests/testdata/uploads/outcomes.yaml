object_store: {url: local}
stages:
  - name: reverse
    effect: none
    command: [python3, reverse.py]
    handler_url: http://127.0.0.1:$PORT/
streams:
  - {name: team, deadline: 1m, min_deadline: 1s, outcome_feed: true}
  - {name: brief, deadline: 1m, retention: 5s, outcome_feed: true}
  - {name: lost-blocking, deadline: 1m, outcome_feed: true}
  - {name: lost-asyncio, deadline: 1m, outcome_feed: true}

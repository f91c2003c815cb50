# pip install ./python
# vireo up --config examples/python-stage/vireo.yaml --data-dir data
stages:
  - name: count-words
    effect: none
    replicas: 2
    command: [python3, count_words.py]
    handler_url: http://127.0.0.1:$PORT/
streams:
  - name: texts
    deadline: 2s

# A production cluster file: one cell of five log nodes.
stages:
  - {name: decode, effect: none}
  - {name: scan, effect: transactional}
  - {name: extract, effect: none, timeout: 60s}
  - {name: classify, effect: none}
  - {name: redact, effect: transactional}
  - {name: index, effect: idempotent}

streams:
  - {name: previews, deadline: 150ms, reserved_rate: 3000, retention: 1h} # below 24h, HTTP clients must send Vireo-First-Sent
  - {name: imports, deadline: 2s, reserved_rate: 10000, max_rate: 30000}

cells:
  - members:
      - {name: log-1, address: "log-1.example.com:7400"}
      - {name: log-2, address: "log-2.example.com:7400"}
      - {name: log-3, address: "log-3.example.com:7400"}
      - {name: log-4, address: "log-4.example.com:7400"}
      - {name: log-5, address: "log-5.example.com:7400"}

gateways:
  hosts: [vireo.example.com]

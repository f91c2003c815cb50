# CF1: behind nginx, a slow gRPC download never completes (open)

**Found.** By the tester of clients and connectors. A result of 10.5 MB at 2 Mbit/s is closed every 24 s; 4 Mbit/s passes.

**Cause.** The gateway's keepalive ping waits behind megabytes in the socket to nginx. nginx sends the SDK's empty streams on other connections.

**Why it is open.** No fix was attempted. A longer keepalive timeout keeps vanished clients longer and widens [H4](H4-delayed-attempt-runs-again.md).
A timeout on TCP progress would have to replace gRPC's keepalive.

**Test.** `clients/nginx_download_never_completes.py`, an expected failure.

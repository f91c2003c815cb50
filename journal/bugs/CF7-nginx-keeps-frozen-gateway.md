# CF7: nginx keeps using a frozen gateway (open)

**Found.** By the tester of clients and connectors. Python calls took 10 s, and webhooks fell behind, beside a healthy gateway.

**Cause.** The SDKs cancel an attempt after 5 to 6 s, which nginx does not count as a failure.

**Why it is open.** No fix was attempted. A short read timeout brings back [C14](C14-long-wait-blocks-nginx.md), and open-source nginx has no active health checks.

**Test.** `clients/nginx_keeps_frozen_gateway.py`, an expected failure.

The script passed once on a busy machine, probably because its calls ended before SIGSTOP took effect. It now waits for the stop, and is marked `race` because that cause is unconfirmed.

# CF7: nginx keeps using a frozen gateway (open)

**Found.** By the tester of clients and connectors. Python calls took 10 s, and webhooks fell behind, beside a healthy gateway.

**Cause.** The SDKs cancel an attempt after 5 to 6 s, which nginx does not count as a failure.

**Why it is open.** A short read timeout brings back [C14](C14-long-wait-blocks-nginx.md), and open-source nginx has no active health checks.

**Failed attempt.** With `least_conn` and `proxy_ignore_client_abort on`, abandoned calls count against the frozen gateway, and 1 of the script's 8 calls timed out.
It is not in the example: every abandoned wait would then hold one of nginx's connections until its outcome, for up to 25 h, and gRPC has no such setting, so sinks would still fall behind.

**Test.** `clients/nginx_keeps_frozen_gateway.py`, an expected failure.

The script passed once on a busy machine, probably because its calls ended before SIGSTOP took effect. It now waits for the stop, and is marked `race` because that cause is unconfirmed.

# SL1: slow links get a reserved stream with a longer route refused (open)

**Found.** By an independent test of [slow zones](../slow-zones.md), with 25 ms added to all three. A reserved stream with a deadline of 2 s fell to 20% on time, on workers that were 95% idle.

**Cause.** `admission/platform.go` keeps one base delay for all routes, so the longer route's transit looks like a queue. It also happens without the avoidance of slow hosts, and with four times the replicas.

**Test.** The expected failure `admission/slow_links_refuse_longer_route.py`. With `--control`, which has one route, it passes.

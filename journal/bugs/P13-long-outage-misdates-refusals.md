# P13: `vireo explain` showed no refusals after 300 s of an outage

**Found.** By the deployment tester.

**Cause.** The gateway put all later refusals in its last bucket.

**Fix.** It keeps a compact count per second, stream and reason, up to 524,288 of them, and reports them in portions.

**Cost.** Up to 20 MiB per cell during an outage. Beyond that the timeline loses the oldest counts; the metrics keep them.

**Tests.** `TestRefusalsOfALongOutageKeepTheirSeconds`.

# GC3: a steady gRPC download at 40 KB/s was closed every 20 s

**Found.** By the tester of the CC9 fix: `vireo get` of 3 MB failed in three set-ups.

**Cause.** A gateway closes a gRPC connection from which it has read nothing for 20 s. Its ping waited behind the data, and the
client's first window update comes after 1 MiB.

**Fix.** While bulk data arrives on its connection for transfers, the Go SDK opens and cancels an empty stream every 3 s.
That needs no change in the gateway. Both of the tester's scripts then finish in 76 s.

**Rejected.** gRPC's client keepalive, which sends nothing while data arrives. A longer timeout in the gateway, which keeps vanished clients longer.
A smaller window, which slows distant clients.

**Cost.** Two small frames every 3 s. The documented limit of 60 s for flow control remains, which is about 17 KB/s.

**Test.** `TestSlowDownloadOutlastsTheKeepaliveTimeoutOfItsGateway`.

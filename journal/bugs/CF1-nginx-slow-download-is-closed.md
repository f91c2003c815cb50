# CF1: behind nginx, a slow gRPC download never completed

**Found.** By the tester of clients and connectors. A result of 10.5 MB at 2 Mbit/s was closed every 24 s; 4 Mbit/s passed.

**Cause.** The gateway's keepalive ping waited behind megabytes in its socket to nginx. nginx sends the SDK's empty streams on other connections.

**Fix.** A gRPC socket of the gateway holds at most 64 KiB that are unsent (`TCP_NOTSENT_LOWAT`), so a ping overtakes the rest of a download.

**Rejected.** A longer keepalive timeout keeps vanished clients longer and widens [H4](H4-delayed-attempt-runs-again.md).

**Test.** `TestGRPCSocketHoldsLittleDataAheadOfAPing`. The tester's script passes, also after six fast downloads through the same nginx.

**Cost.** More writes while a client reads slowly; not measured. The bytes in flight are not limited.

**Remains.** A ping still waits behind the proxy's own receive buffer, which its client must read within 10 s.

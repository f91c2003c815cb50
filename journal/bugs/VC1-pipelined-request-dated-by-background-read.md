# VC1: a pipelined request got `late: false` 2 s into a deadline of 500 ms

**Found.** By the tester of the lateness fixes: three requests in one write, and a fourth while the first ran. The fix of K5b had caused it.

**Cause.** A pipelined request was dated by the socket's last read before the previous request started. That can be the HTTP server's
background read of one byte, which belongs to a later request than those in its buffer.

**Fix.** Only a read into that buffer counts. The server makes one only when the buffer lacks a part of the current request.

**Cost.** None.

**Tests.** `TestBufferedRequestIsNotDatedByABackgroundRead`.

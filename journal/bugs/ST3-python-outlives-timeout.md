# ST3: a blocked Python stage outlived its timeout

- **Found by:** the stages tester (`stages/python_stage_outlives_timeout`).
- **Symptom:** One backtracking regular expression stopped both replicas for good.
- **Cause:** The timeout and the exit were callbacks of the event loop, which needs the interpreter lock.
- **Fix:** `faulthandler`'s native thread prints the stacks and exits 2 s after the earliest timeout. SIGALRM was rejected, because process
  1 of a container ignores it.
- **Cost:** One native thread is started per batch. A handler cannot use `faulthandler.dump_traceback_later` itself.
- **Test:** `test_blocked_process_exits_after_its_timeout`.

# GC4: the documented `Expect: 100-continue` did not stop libcurl's repeat of an empty POST

**Found.** By the tester of the CC3 fix: after a gateway's crash, a request without a key or payload ran twice.

**Cause.** The header helps only through the `100 Continue` response, which Go's HTTP server omits for an empty body.

**Fix.** The manual advises `CURLOPT_FRESH_CONNECT`, since libcurl repeats nothing on a new connection. `Connection: close` and
`CURLOPT_FORBID_REUSE` would have to be set on every earlier request too.

**Cost.** A connection for each POST.

**Test.** `test_empty_post_is_not_repeated_after_a_crash` follows the manual with libcurl, against a scripted server. The tester's case, with libcurl called directly and no `User-Agent`,
gave one run with the option and two without. `clients/libcurl_repeats_post.py` shows the repeat without it.

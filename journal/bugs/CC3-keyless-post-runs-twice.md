# CC3: a POST without a key ran twice after a gateway's crash

**Found.** By the clients tester, with curl, in 3 of 3 runs.

**Cause.** libcurl and wget repeat a request whose connection fails before the response, and nothing tells that repeat from a second submission.

**Fix.** The gateway closes libcurl's connections after each response. wget, proxies and changed headers remain. [CC2](CC2-libcurl-repeats-post.md) has the attempts and the cost.

**Test.** `TestConnectionOfLibcurlIsNotReused`; the expected failure `clients/libcurl_repeats_post.py`.

**Now.** Fixed: a submission without a key gets 400. `TestSubmissionWithoutAKeyIsInvalid` replaces the script.

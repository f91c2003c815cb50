# SDK1: the Python iterator yielded a proxy's page as a result

**Found by** the tester of the clients and connectors. Behind an nginx that answered 200 during a gateway's restart, 4 of 5 large results were `<h1>Back soon</h1>`.

**Cause.** The download took the body of any response with status 200.

**Fix.** It checks the content type and `result_bytes`, as TypeScript does, and otherwise repeats the call. Go and the commands download over gRPC and check the size. Python's other calls decode a document with required fields.

**Cost.** None.

**Test.** `test_proxy_page_is_not_taken_for_a_result`.

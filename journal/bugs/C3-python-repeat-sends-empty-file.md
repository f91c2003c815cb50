# C3: Python sent an empty document when a call was repeated with the same file

**Found.** By the clients tester. After `refused` or `unknown`, the repeat succeeded with 0 of 50,004 bytes (`clients/python_resend_of_file_is_empty`).

**Cause.** A call left the file at its end.

**Fix.** A call restores the position when it ends. A reader thread of `AsyncClient` cannot use the file once its call has ended.

**Test.** `test_repeat_with_the_same_file_sends_the_same_document`.

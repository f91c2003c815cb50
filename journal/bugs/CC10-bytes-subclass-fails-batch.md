# CC10: a subclass of `bytes` failed its batch

- **Found by:** the clients tester (`bytes_subclass_fails_batch`).
- **Symptom:** One such output of a Python stage made ten other `at_most_once` requests `effect_unknown`.
- **Cause:** The check of a result accepts subclasses, and msgspec does not encode them, so the response had status 500.
- **Fix:** The encoder converts subclasses of `bytes` and `str`. A subclass of `Result` loses its added fields, which the worker would refuse.
- **Cost:** None.
- **Test:** `test_subclasses_of_bytes_and_str_are_encoded`.

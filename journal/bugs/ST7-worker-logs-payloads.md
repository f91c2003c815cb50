# ST7: a worker logged payloads

- **Found by:** the stages tester (`stages/inference_error_logs_payload`).
- **Symptom:** The worker's log held a model server's error, which quoted the input.
- **Cause:** One error served both the log and the item.
- **Fix:** The server's text is added after the error is logged. net/http had two such leaks: its errors quote a malformed response, and it
  logs the bytes that follow a response. The worker now drops both.
- **Cost:** None.
- **Test:** `TestServersErrorIsNotLogged`, `TestMalformedResponseIsNotQuoted`, `TestBytesAfterAResponseAreNotLogged`.

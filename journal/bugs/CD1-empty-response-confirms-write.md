# CD1: a proxy's empty 2xx confirmed a write

- **Found by** the clients tester, and by a developer from the limit that the fix of LC3 had left.
- **Symptom:** A proxy answered a PUT with an empty 200 or 204. The upload was accepted, and failed later because its payload was missing.
- **Cause:** S3's own confirmation is empty too. Only its `ETag` differs, which nothing checked.
- **Fix:** After a response without one, the write succeeds only if a read finds an object of its size. Anything else is an outage.
- **Rejected:** Requiring the header, which would stop a cluster whose server omits it or whose proxy removes it.
- **Cost:** With such a server, one GET per write, and writes fail while reads do.
- **Elsewhere:** A discarded DELETE or generation marker is repeated by the next sweep, which lists first. An empty response to a GET has the wrong size.
  A proxy that invents an `ETag` is still believed.
- **Tests:** `TestWriteWithoutAnETagIsConfirmedOnlyByARead`, `TestWriteThatAProxyDiscardsIsAnOutage`. Four mock servers of other tests now send the header.

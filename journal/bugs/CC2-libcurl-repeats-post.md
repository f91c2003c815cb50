# CC2, CC3: curl repeated a POST by itself after a gateway's crash

**Found.** By the clients tester, in 3 of 3 runs each. Without a key the request ran twice (CC3). With one, the call returned `refused` for a request that succeeded (CC2).

**Cause.** libcurl repeats a request if a reused connection fails before a complete header line, so the `HTTP/1.` of K6 does not stop it.
A submission without a key did not get those bytes at all.

**Experiment.** A mock server sent some early bytes on a reused connection, and then either finished the response or closed. The POST had no key.

| Early bytes | curl 7.88 | Java 17 `HttpURLConnection` | wget | Clients that fail without a crash |
| --- | --- | --- | --- | --- |
| none | repeats | repeats | repeats | none |
| `HTTP/1.` or `HTTP/1.1 ` | repeats | does not | repeats | none |
| `100 Continue` | does not | repeats | repeats | Node.js 20 `fetch`; curl and Go hang behind nginx 1.22 |
| `102 Processing` | does not | does not | repeats | urllib3, `HttpURLConnection`; curl and Go hang behind nginx |
| an empty line | does not | repeats | does not | all but Node.js |

curl does not repeat either if it has sent `Expect: 100-continue`. Go, urllib3, Node.js, Java's `HttpClient` and nginx never repeated.

**Fix.** Every first attempt gets `HTTP/1.`. A response to a `User-Agent` with `curl/` closes its connection, since libcurl repeats nothing on a new one.
So does one to libcurl's default headers, `Accept: */*` without `Accept-Encoding` or `Connection`. That covers callers that set their own `User-Agent` or none, as PHP does.

**Rejected.** A 1xx response only for curl: nginx passes the `User-Agent` on and adds no header of its own. The final status line, which is not known yet.
A key derived from the content, which would merge two deliberate submissions. Closing every connection that has no `User-Agent`: Node.js's `http` and Python's `http.client` send none.

**Cost.** One more write for a submission without a key. A connection, and a TLS handshake inside the deadline, for each call of libcurl,
and of any other client with its default headers, which can send `Connection: keep-alive`.

**Remains.** libcurl with both another `User-Agent` and other headers, wget, and the crash of an HTTP proxy, whose connections the gateway does not control.

- Such a libcurl cannot be told from a client that never repeats. Closing every client's connection would stop it, at a TLS handshake inside every deadline.
- wget repeats on a new connection too, and the only early bytes that stopped it also broke its normal calls (see the table).
- Once a repeat is sent, no gateway can help. "One call, repeated" and "a call that failed, then a deliberate second one" deliver the same bytes at the
  same times. Without a key, the first must run once and the second twice. With a key, a gateway without a leader cannot tell the repeat from a first call,
  which it must refuse at once.

**Tests.** `TestResponseToAKeylessSubmissionStartsBeforeItsAccept`, `TestConnectionOfLibcurlIsNotReused`. `clients/libcurl_repeats_post.py` shows what remains, and the fix with `--control`.

**Now.** A key is required, so nothing runs twice. The refusal of a repeat is an exact limit in docs/guarantees.md, and says `key_checked: false`. `TestRefusalSaysThatItsKeyWasNotChecked` replaces the script.

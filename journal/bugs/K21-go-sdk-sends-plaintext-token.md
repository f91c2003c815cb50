# K21: the Go SDK sent tokens in plaintext outside loopback

**Found.** In the documents; the tester of known bugs reproduced it (`known/go_sdk_sends_token_in_plaintext`).

**Cause.** The scheme `http://` was taken as consent, unlike in the Python SDK.

**Fix.** `Dial` fails without `Config.AllowPlaintext`. The commands' flag is `--allow-plaintext-token`, because `sink webhook --allow-plaintext` concerns the
receiver.

**Cost.** An upgrade step for clients of a plaintext proxy.

**Test.** `TestPlaintextOutsideLoopbackNeedsAnOptIn`.

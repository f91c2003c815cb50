# P6: a gateway replaced a valid certificate by an expired or truncated one

**Found.** By the deployment tester. Every handshake failed while the gateway was ready.

**Cause.** A reload checked only that the key and the leaf match.

**Fix.** It also refuses a leaf outside its validity, and a damaged PEM block. One that is not valid yet is tried again.

**Remains.** A file that ends exactly between two blocks looks complete.

**Tests.** `TestServerCertificateIsNotReplacedByAnExpiredOrTruncatedOne`.

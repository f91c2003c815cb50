# P6b: a reload accepted a chain with an expired intermediate

**Found.** As a tester's lead, which a developer reproduced in a unit test. Clients cannot verify such a chain.

**Cause.** P6's check covered only the leaf.

**Fix.** A reload also refuses a file in which every copy of the leaf's issuer is outside its validity. It does not if the chain in use has that defect too:
its clients then have their own copy, and need the renewed leaf.

**Rejected.** Checking every certificate of the file. Authorities have shipped chains with an expired cross-signature of their root, which clients ignore. Refusing
those would let the leaf in use expire.

**Limit.** So an expired certificate above the issuer is not detected. Whether it matters depends on the clients' roots, which the gateway does not know.

**Test.** `TestServerCertificateIsNotReplacedByOneWithAnExpiredIssuer`.

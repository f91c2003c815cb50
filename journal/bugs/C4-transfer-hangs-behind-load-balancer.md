# C4, F4: behind a load balancer, one silent gateway hung a Go client's transfers

**Found.** By the clients and connectors testers. Uploads and downloads hung until their contexts ended, and the webhook sink stopped.

**Cause.** Only the first of a session's two connections was monitored, and a load balancer gives them to different gateways.

**Fix.** A transfer without progress for 12 s fails, and later ones use a new connection. The gateway sends a heartbeat each second of an upload, so a
slow link or store is progress. Keepalives would not do, since a gRPC proxy answers them itself.

**Cost.** A new field, `UploadPart.wants_heartbeats`. An older gateway sends none, so it must store an upload within 12 s of its last part.

**Also.** A drain aborted the SDK's transfers, and refused an upload that it had just stored.

**Tests.** `TestStalledTransferIsRepeatedOnANewConnection`, `TestHeartbeatsKeepASlowUploadOpen`, `TestUploadOutlastsTheSessionOfADrainingGateway`,
`TestStoppingGatewayStartsOnlyCallsWithAStoredUpload`.

// Package operations tests the vireo binary as an operator and a team use it:
// through its commands, cluster.json and the gateways' HTTP and gRPC APIs.
package operations

// Package vireov1 holds the protobuf messages and gRPC services of the public
// API, with the limits and error codes that they share.
package vireov1

// Package wire holds the protobuf messages that nodes exchange and log.
//
// A message is immutable once it has been sent, proposed or received: other
// goroutines encode it later, and decoded fields alias the receive buffer.
package wire

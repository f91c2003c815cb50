// Package transport connects the nodes of a cluster.
//
// Every connection is mutual TLS 1.3 and ends at a log node's single port. ALPN
// selects a Channel and the wire version, and the handshake checks that the
// caller's role may use that channel, so code above this package never sees an
// unauthenticated connection. A Link carries protobuf frames on a connection
// and detects a silent peer; a PeerSet keeps a Link to each log node.
package transport

import (
	"fmt"
	"time"

	"example.com/vireo/internal/protocol/pki"
)

// WireVersion changes whenever nodes of two releases cannot talk to each other.
const WireVersion = 2

const (
	handshakeTimeout = 5 * time.Second

	// A TLS 1.3 client finishes its handshake before the server has checked the
	// client's certificate. The server therefore sends this byte once it has,
	// and a rejection is an error of Dial and not of some later read.
	handshakeAccepted byte = 1
)

// Channel names one protocol that a log node serves.
type Channel string

// The channels of a log node.
const (
	ChannelRaft     Channel = "raft"
	ChannelSnapshot Channel = "snapshot"
	ChannelGateway  Channel = "gateway"
	ChannelControl  Channel = "control"
	ChannelWorker   Channel = "worker"
)

func listChannels() []Channel {
	return []Channel{ChannelRaft, ChannelSnapshot, ChannelGateway, ChannelControl, ChannelWorker}
}

// formatProtocol returns the channel's ALPN identifier.
func (channel Channel) formatProtocol() string {
	return fmt.Sprintf("vireo/%d/%s", WireVersion, channel)
}

// getCallerRole returns the only role that may open the channel.
func (channel Channel) getCallerRole() pki.Role {
	switch channel {
	case ChannelGateway, ChannelControl:
		return pki.RoleGateway
	case ChannelWorker:
		return pki.RoleWorker
	default:
		return pki.RoleLog
	}
}

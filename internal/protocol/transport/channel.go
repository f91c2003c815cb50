// Package transport connects the nodes of a cluster.
//
// Every connection is mutual TLS 1.3 and ends at the single port of a log node or a
// dispatcher. ALPN selects a Channel and the wire version, and the handshake checks that the
// caller's role may use that channel, so code above this package never sees an
// unauthenticated connection, nor a caller below the required feature level. A Link carries protobuf frames on a connection
// and detects a silent peer; a PeerSet keeps a Link to each of several nodes.
package transport

import (
	"fmt"
	"time"

	"example.com/vireo/internal/protocol/pki"
)

// WireVersion changes whenever nodes of two releases cannot talk to each other, which
// costs users a full stop. Package feature introduces changes without one.
const WireVersion = 5

const handshakeTimeout = 5 * time.Second

// Channel names one protocol between nodes.
type Channel string

// A log node serves every channel, and a dispatcher those of workers and transfers.
const (
	ChannelRaft     Channel = "raft"
	ChannelSnapshot Channel = "snapshot"
	ChannelGateway  Channel = "gateway"
	ChannelControl  Channel = "control"
	ChannelWorker   Channel = "worker"
	// ChannelDispatch leads from a dispatcher to a log node, and ChannelTransfer to another dispatcher.
	ChannelDispatch Channel = "dispatch"
	ChannelTransfer Channel = "transfer"
	// ChannelSpare leads from a spare to a log node.
	ChannelSpare Channel = "spare"
)

func listChannels() []Channel {
	return []Channel{ChannelRaft, ChannelSnapshot, ChannelGateway, ChannelControl, ChannelWorker, ChannelDispatch, ChannelTransfer, ChannelSpare}
}

// formatProtocol returns the channel's ALPN identifier.
func (channel Channel) formatProtocol() string {
	return fmt.Sprintf("vireo/%d/%s", WireVersion, channel)
}

// allowsCaller reports whether role may open the channel.
func (channel Channel) allowsCaller(role pki.Role) bool {
	switch channel {
	case ChannelGateway, ChannelControl:
		return role == pki.RoleGateway
	case ChannelWorker:
		return role == pki.RoleWorker
	case ChannelDispatch, ChannelTransfer:
		return role == pki.RoleLog || role == pki.RoleDispatcher
	default:
		return role == pki.RoleLog
	}
}

// allowsServer reports whether role may serve the channel.
func (channel Channel) allowsServer(role pki.Role) bool {
	return role == pki.RoleLog || (role == pki.RoleDispatcher && (channel == ChannelWorker || channel == ChannelTransfer))
}

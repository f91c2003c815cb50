package fault

import (
	"encoding/binary"
	"errors"
	"io"
	"net/netip"

	"example.com/vireo/internal/protocol/secret"
)

// The subset of SOCKS5 (RFC 1928 and 1929) that nodes use: a user name and
// password, and a CONNECT to an IPv4 address.
const (
	socksVersion           = 5
	socksMethodPassword    = 2
	socksPasswordVersion   = 1
	socksCommandConnect    = 1
	socksAddressIPv4       = 1
	socksSucceeded         = 0
	socksFailed            = 1
	socksConnectionRefused = 5
)

type socksRequest struct {
	user, destination string
}

// socksStream keeps the first error, so that the exchange reads as a script.
type socksStream struct {
	connection io.ReadWriter
	err        error
}

func (stream *socksStream) read(count int) []byte {
	buffer := make([]byte, count)
	if stream.err == nil {
		_, stream.err = io.ReadFull(stream.connection, buffer)
	}
	return buffer
}

func (stream *socksStream) readLengthPrefixed() []byte { return stream.read(int(stream.read(1)[0])) }

func (stream *socksStream) write(bytes ...byte) {
	if stream.err == nil {
		_, stream.err = stream.connection.Write(bytes)
	}
}

func readSOCKSRequest(connection io.ReadWriter, password secret.Token) (socksRequest, error) {
	stream := socksStream{connection: connection}
	stream.read(1)              // version
	stream.readLengthPrefixed() // methods
	stream.write(socksVersion, socksMethodPassword)
	stream.read(1) // version
	user := stream.readLengthPrefixed()
	if !password.Matches(string(stream.readLengthPrefixed())) {
		stream.write(socksPasswordVersion, socksFailed)
		return socksRequest{}, errors.New("the password is wrong")
	}
	stream.write(socksPasswordVersion, socksSucceeded)
	request := stream.read(10) // version, command, reserved, address type, address, port
	if stream.err != nil {
		return socksRequest{}, stream.err
	}
	destination := netip.AddrPortFrom(netip.AddrFrom4([4]byte(request[4:8])), binary.BigEndian.Uint16(request[8:]))
	if request[1] != socksCommandConnect || request[3] != socksAddressIPv4 || !destination.Addr().IsLoopback() {
		return socksRequest{}, errors.New("expected a CONNECT to an IPv4 loopback address")
	}
	return socksRequest{user: string(user), destination: destination.String()}, nil
}

func writeSOCKSReply(connection io.Writer, isConnected bool) {
	reply := []byte{socksVersion, socksSucceeded, 0, socksAddressIPv4, 0, 0, 0, 0, 0, 0}
	if !isConnected {
		reply[1] = socksConnectionRefused
	}
	_, _ = connection.Write(reply) // a caller that has gone fails the next read
}

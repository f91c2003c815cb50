package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/wire"
)

const maxGreetingBytes = 4 << 10

// unbufferedReader leaves the bytes that follow a greeting to the channel's protocol.
type unbufferedReader struct{ io.Reader }

func (r unbufferedReader) ReadByte() (byte, error) {
	var buffer [1]byte
	_, err := io.ReadFull(r, buffer[:])
	return buffer[0], err
}

func readGreeting(connection net.Conn, message proto.Message) error {
	return protodelim.UnmarshalOptions{MaxSize: maxGreetingBytes}.UnmarshalFrom(unbufferedReader{connection}, message)
}

// greetServer reads before it writes. A TLS 1.3 client finishes its handshake before the server
// has checked the client's certificate, so only that read reports a rejection.
func greetServer(connection net.Conn, self *wire.NodeInfo) (*wire.ServerGreeting, error) {
	greeting := &wire.ServerGreeting{}
	if err := readGreeting(connection, greeting); err != nil {
		return nil, err
	}
	// A refused caller answers too, so that the server can log its name.
	_, err := protodelim.MarshalTo(connection, self)
	return greeting, errors.Join(err, CheckFeatureLevel(self, greeting.RequiredLevel))
}

// CheckFeatureLevel returns an error that names node if it does not support level.
func CheckFeatureLevel(node *wire.NodeInfo, level uint32) error {
	return feature.CheckSupport(fmt.Sprintf("node %q", node.GetName()), node.GetFeatureLevel(), level)
}

// callerTable holds the open connections of a Mux. Each one's caller supports requiredLevel.
type callerTable struct {
	mutex sync.Mutex
	// callers is keyed by the socket beneath TLS.
	callers map[net.Conn]identifiedCaller
	// requiredLevel changes only under mutex, and never falls.
	requiredLevel atomic.Uint32
}

// identifiedCaller is a caller's description of itself, and the role in its certificate.
type identifiedCaller struct {
	*wire.NodeInfo
	role pki.Role
}

// greetCaller adds the caller of secure, which runs on socket, unless its feature level is too low.
func (t *callerTable) greetCaller(secure *tls.Conn, socket net.Conn, greeting *wire.ServerGreeting) error {
	if _, err := protodelim.MarshalTo(secure, greeting); err != nil {
		return err
	}
	caller := &wire.NodeInfo{}
	if err := readGreeting(secure, caller); err != nil {
		return fmt.Errorf("read the caller's greeting: %w", err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := CheckFeatureLevel(caller, t.requiredLevel.Load()); err != nil {
		return err
	}
	t.callers[socket] = identifiedCaller{caller, pki.ReadRole(secure.ConnectionState().PeerCertificates[0])}
	return nil
}

func (t *callerTable) findOldestNode() *wire.NodeInfo {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	oldest := &wire.NodeInfo{FeatureLevel: feature.Supported}
	for _, caller := range t.callers {
		if caller.FeatureLevel < oldest.FeatureLevel {
			oldest = caller.NodeInfo
		}
	}
	return oldest
}

func (t *callerTable) removeCaller(socket net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.callers, socket)
}

// BuildGreeting returns what a caller would hear now.
func (mux *Mux) BuildGreeting() *wire.ServerGreeting {
	return &wire.ServerGreeting{
		RequiredLevel: mux.callers.requiredLevel.Load(), OldestNode: mux.callers.findOldestNode(), LogNode: mux.logNode, IsStopping: mux.isStopping.Load(),
	}
}

// AnnounceStop tells every later caller that the node is about to exit.
func (mux *Mux) AnnounceStop() { mux.isStopping.Store(true) }

// ListCallers describes the caller of each open connection. If roles is not empty, it omits those with another role.
func (mux *Mux) ListCallers(roles ...pki.Role) (callers []*wire.NodeInfo) {
	mux.callers.mutex.Lock()
	defer mux.callers.mutex.Unlock()
	for _, caller := range mux.callers.callers {
		if len(roles) == 0 || slices.Contains(roles, caller.role) {
			callers = append(callers, caller.NodeInfo)
		}
	}
	return callers
}

// IdentifyCaller describes the caller of a connection that a Listener of mux has returned. It returns nil once that is closed.
func (mux *Mux) IdentifyCaller(connection net.Conn) *wire.NodeInfo {
	socket := connection.(*tls.Conn).NetConn().(*corkedConnection).Conn
	mux.callers.mutex.Lock()
	defer mux.callers.mutex.Unlock()
	return mux.callers.callers[socket].NodeInfo
}

// RequireFeatureLevel closes the connections of callers below level, and refuses such
// callers from then on. It costs one atomic load unless level rises.
func (mux *Mux) RequireFeatureLevel(level uint32) {
	t := &mux.callers
	if level <= t.requiredLevel.Load() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requiredLevel.Store(max(level, t.requiredLevel.Load()))
	for socket, caller := range t.callers {
		if caller.FeatureLevel < level {
			_ = socket.Close() // the caller dials again, and is told the reason
			delete(t.callers, socket)
		}
	}
}

package simulation

import (
	"bytes"
	"slices"
	"time"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

// maxRedialDelay is shorter than the transport's, which keeps the runs short.
const maxRedialDelay = 200 * time.Millisecond

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVTUnsafe([]byte) error
}

// endpoint is one end of a connection. Like TCP, it delivers a prefix of what was sent.
type endpoint struct {
	process *process
	id      dispatch.LinkID
	peer    *endpoint
	// inbox holds the encoded messages in transit to this end. The last one is nil once the peer has closed.
	inbox     [][]byte
	arrivesAt time.Duration
	// unwrittenCount messages were sent at sentAt. A close at that time discards them.
	unwrittenCount int
	sentAt         time.Duration
	isClosed       bool
	hasTimedOut    bool

	handleMessage func(encoded []byte)
	handleClose   func()
}

// listen sets the handlers of end, whose peer sends messages of type T.
func listen[T any, Pointer interface {
	*T
	message
}](end *endpoint, handleMessage func(Pointer), handleClose func()) {
	end.handleClose = handleClose
	end.handleMessage = func(encoded []byte) {
		decoded := Pointer(new(T))
		if err := decoded.UnmarshalVTUnsafe(encoded); err != nil {
			panic(err)
		}
		end.process.world.traceMessage(end, decoded)
		handleMessage(decoded)
	}
}

// send accepts a nil endpoint.
func (e *endpoint) send(sent message) {
	if e == nil || e.isClosed {
		return
	}
	encoded, err := sent.MarshalVT()
	if err != nil {
		panic(err)
	}
	if now := e.process.world.now; e.sentAt != now {
		e.sentAt, e.unwrittenCount = now, 0
	}
	e.unwrittenCount++
	e.transmit(append([]byte{}, encoded...), 0)
	if dispatched, isDispatch := sent.(*wire.DispatchMessage); !isDispatch || dispatched.Transfer != nil {
		e.checkUnmodified(sent, encoded)
	}
}

// checkUnmodified covers the longest time for which a real link could put off encoding sent.
func (e *endpoint) checkUnmodified(sent message, encoded []byte) {
	w := e.process.world
	w.schedule(time.Second, func() {
		if later, _ := sent.MarshalVT(); !bytes.Equal(later, encoded) {
			w.reportViolation("modified_message", "%s has changed a message after sending it: %v", e.process.name, sent)
		}
	})
}

func (e *endpoint) transmit(encoded []byte, delay time.Duration) {
	w, receiver := e.process.world, e.peer
	delay += w.drawDuration(w.networkDelay, w.networkDelay*3/2)
	for _, p := range []*process{e.process, receiver.process} {
		if w.now < p.slowUntil {
			delay += w.drawDuration(0, p.extraDelay)
		}
	}
	receiver.inbox, receiver.arrivesAt = append(receiver.inbox, encoded), max(receiver.arrivesAt, w.now+delay)
	receiver.process.post(receiver.arrivesAt-w.now, receiver.receive)
}

func (e *endpoint) receive() {
	w := e.process.world
	if e.isClosed || len(e.inbox) == 0 {
		return
	}
	if blockedUntil := e.peer.process.blockedUntil[e.process.machine]; w.now < blockedUntil {
		e.process.post(blockedUntil-w.now+w.drawDuration(0, 20*time.Millisecond), e.receive)
		return
	}
	encoded := e.inbox[0]
	if e.inbox = e.inbox[1:]; encoded == nil {
		e.close(0)
	} else {
		e.handleMessage(encoded)
	}
}

// close discards what has not been written. The peer learns of it after delay.
func (e *endpoint) close(delay time.Duration) {
	if e.isClosed {
		return
	}
	if e.sentAt == e.process.world.now {
		e.peer.inbox = e.peer.inbox[:max(len(e.peer.inbox)-e.unwrittenCount, 0)]
	}
	e.isClosed, e.process.endpoints = true, slices.DeleteFunc(e.process.endpoints, func(other *endpoint) bool { return other == e })
	e.transmit(nil, delay)
	if !e.process.hasExited {
		e.handleClose()
	}
}

// loseMessages discards a random suffix of what is in transit from e.
func (e *endpoint) loseMessages() {
	if !e.isClosed {
		e.peer.inbox, e.unwrittenCount = e.peer.inbox[:e.process.world.random.IntN(len(e.peer.inbox)+1)], 0
	}
}

// peerSet models transport.PeerSet.
type peerSet struct {
	process *process
	// serve sets the handlers of both ends. It is not called for a node that is down.
	serve func(target *node, local, remote *endpoint)
	peers []*peer
}

type peer struct {
	address     string
	end         *endpoint
	isCancelled bool
}

// setAddresses ignores an empty list.
func (s *peerSet) setAddresses(addresses []string) {
	if len(addresses) == 0 {
		return
	}
	for _, known := range slices.Clone(s.peers) {
		if known.isCancelled = !slices.Contains(addresses, known.address); known.isCancelled && known.end != nil {
			s.process.post(0, func() { known.end.close(0) })
		}
	}
	s.peers = slices.DeleteFunc(s.peers, func(known *peer) bool { return known.isCancelled })
	for _, address := range addresses {
		if !slices.ContainsFunc(s.peers, func(known *peer) bool { return known.address == address }) {
			s.peers = append(s.peers, &peer{address: address})
			s.dial(s.peers[len(s.peers)-1], 10*time.Millisecond)
		}
	}
}

func (s *peerSet) dial(dialled *peer, delay time.Duration) {
	w, source := s.process.world, s.process
	source.post(w.drawDuration(delay/2, delay), func() {
		if dialled.isCancelled {
			return
		}
		target := w.findNode(dialled.address)
		if target.host == nil || w.now < max(target.pausedUntil, source.blockedUntil[target.machine], target.blockedUntil[source.machine]) {
			s.dial(dialled, min(2*delay, maxRedialDelay))
			return
		}
		w.lastLinkID += 2
		local, remote := &endpoint{process: source, id: w.lastLinkID - 1}, &endpoint{process: target.host.process, id: w.lastLinkID}
		local.peer, remote.peer, dialled.end = remote, local, local
		source.endpoints, remote.process.endpoints = append(source.endpoints, local), append(remote.process.endpoints, remote)
		w.connections = append(w.connections, local)
		s.serve(target, local, remote)
		handleClose := local.handleClose
		local.handleClose = func() {
			w.trace("%s closes its link to %s", source.name, target.name)
			handleClose()
			s.dial(dialled, 20*time.Millisecond)
		}
	})
}

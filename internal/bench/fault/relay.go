package fault

import (
	"context"
	"errors"
	"net"
	"net/url"
	"slices"
	"sync"
	"time"

	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/secret"
)

const relayBufferBytes, maxDelayedChunks = 16 << 10, 2048

// Relay is a SOCKS5 proxy that can hold or delay a node's traffic. A node names itself in
// the SOCKS user name, presents the relay's password, and is recognized as a
// destination by its address. While either end is isolated nothing passes: no
// data, connect or close.
type Relay struct {
	listener   net.Listener
	password   secret.Token
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.RWMutex
	// conditions is indexed by a node's name, and by its address.
	conditions map[string]*condition
}

// condition applies between the nodes that share it and all others.
type condition struct {
	delay      time.Duration
	isIsolated bool
	// changed is closed and replaced when a node loses the condition.
	changed chan struct{}
}

// StartRelay listens on loopback. Set localcluster.Options.FormatProxyURL to its FormatURL.
// It adds two system calls to every message.
func StartRelay() (*Relay, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	relay := &Relay{listener: listener, password: secret.Generate(), cancel: cancel, conditions: map[string]*condition{}}
	relay.goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err == nil {
				relay.goroutines.Go(func() { relay.serveConnection(ctx, connection) })
			}
		}
	})
	return relay, nil
}

// FormatURL returns the SOCKS5 URL, with its password, through which the node called name connects.
func (relay *Relay) FormatURL(name string) string {
	return (&url.URL{Scheme: "socks5", User: url.UserPassword(name, string(relay.password)), Host: relay.listener.Addr().String()}).String()
}

// Close ends every connection.
func (relay *Relay) Close() {
	relay.cancel()
	_ = relay.listener.Close()
	relay.goroutines.Wait()
}

// Partition silently holds all traffic between nodes and the other nodes. Clients
// still reach a partitioned gateway.
func (relay *Relay) Partition(nodes ...*localcluster.Node) {
	relay.setCondition(&condition{changed: make(chan struct{}), isIsolated: true}, nodes)
}

// Delay adds delay in each direction between nodes and the other nodes, but not to the traffic of clients.
func (relay *Relay) Delay(delay time.Duration, nodes ...*localcluster.Node) {
	relay.setCondition(&condition{changed: make(chan struct{}), delay: delay}, nodes)
}

// Heal undoes Partition and Delay. Held traffic is delivered, as TCP would retransmit it.
func (relay *Relay) Heal(nodes ...*localcluster.Node) { relay.setCondition(nil, nodes) }

func (relay *Relay) setCondition(added *condition, nodes []*localcluster.Node) {
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	for _, node := range nodes {
		if previous := relay.conditions[node.Name]; previous != nil {
			close(previous.changed)
			previous.changed = make(chan struct{})
		}
		relay.conditions[node.Name] = added
		if node.Address != "" {
			relay.conditions[node.Address] = added
		}
	}
}

// readRoute returns the delay of route. If route is isolated, it also returns a channel that is closed when that may have changed.
func (relay *Relay) readRoute(route socksRequest) (delay time.Duration, changed <-chan struct{}) {
	relay.mutex.RLock()
	defer relay.mutex.RUnlock()
	ends := [2]*condition{relay.conditions[route.user], relay.conditions[route.destination]}
	for _, end := range ends {
		if end == nil || ends[0] == ends[1] {
			continue
		}
		delay += end.delay
		if end.isIsolated {
			changed = end.changed
		}
	}
	return delay, changed
}

// waitForRoute blocks while route is isolated, and returns its delay.
func (relay *Relay) waitForRoute(ctx context.Context, route socksRequest) time.Duration {
	for {
		delay, changed := relay.readRoute(route)
		if changed == nil || ctx.Err() != nil {
			return delay
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (relay *Relay) serveConnection(ctx context.Context, caller net.Conn) {
	defer caller.Close()
	defer context.AfterFunc(ctx, func() { _ = caller.Close() })()
	route, err := readSOCKSRequest(caller, relay.password)
	if err != nil {
		return
	}
	relay.waitForRoute(ctx, route)
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", route.destination)
	writeSOCKSReply(caller, err == nil)
	if err != nil {
		return
	}
	defer callee.Close()
	defer context.AfterFunc(ctx, func() { _ = callee.Close() })()
	var directions sync.WaitGroup
	directions.Go(func() { relay.forward(ctx, route, callee, caller) })
	relay.forward(ctx, route, caller, callee)
	directions.Wait()
}

// forward copies one direction. When source ends it closes target, which ends
// the other direction too.
func (relay *Relay) forward(ctx context.Context, route socksRequest, source, target net.Conn) {
	buffer := make([]byte, relayBufferBytes)
	// line is nil until the route has had a delay. From then on it keeps the bytes in order.
	var line *delayLine
	for {
		count, err := source.Read(buffer)
		delay := relay.waitForRoute(ctx, route)
		if delay > 0 && line == nil {
			line = startDelayLine(target)
		}
		switch {
		case err != nil:
			line.drain()
			_ = target.Close()
			return
		case line != nil:
			line.chunks <- chunk{slices.Clone(buffer[:count]), time.Now().Add(delay)}
		default:
			// After a failed write, the other direction delivers what target had sent.
			if _, err := target.Write(buffer[:count]); err != nil {
				return
			}
		}
	}
}

type chunk struct {
	bytes []byte
	dueAt time.Time
}

// delayLine writes each chunk at its time.
type delayLine struct {
	chunks chan chunk
	writer sync.WaitGroup
}

func startDelayLine(target net.Conn) *delayLine {
	line := &delayLine{chunks: make(chan chunk, maxDelayedChunks)}
	line.writer.Go(func() {
		for next := range line.chunks {
			time.Sleep(time.Until(next.dueAt))
			_, _ = target.Write(next.bytes) // the other direction finds that target has closed
		}
	})
	return line
}

// drain writes the remaining chunks. line may be nil.
func (line *delayLine) drain() {
	if line != nil {
		close(line.chunks)
		line.writer.Wait()
	}
}

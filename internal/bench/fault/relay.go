package fault

import (
	"context"
	"errors"
	"net"
	"net/url"
	"sync"

	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/secret"
)

const relayBufferBytes = 16 << 10

// Relay is a SOCKS5 proxy that can hold a node's traffic. A node names itself in
// the SOCKS user name, presents the relay's password, and is recognized as a
// destination by its address. While either end is isolated nothing passes: no
// data, connect or close.
type Relay struct {
	listener   net.Listener
	password   secret.Token
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.RWMutex
	// isolated maps a node's name, and its address, to a channel that is closed
	// when the node is reconnected.
	isolated map[string]chan struct{}
}

// StartRelay listens on loopback. Set localcluster.Options.FormatProxyURL to its FormatURL.
// It adds two system calls to every message.
func StartRelay() (*Relay, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	relay := &Relay{listener: listener, password: secret.Generate(), cancel: cancel, isolated: make(map[string]chan struct{})}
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

// Partition silently holds all traffic between node and the other nodes. Clients
// still reach a partitioned gateway.
func (relay *Relay) Partition(node *localcluster.Node) {
	name, address := node.Name, node.Address
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	if relay.isolated[name] == nil {
		reconnected := make(chan struct{})
		relay.isolated[name] = reconnected
		if address != "" {
			relay.isolated[address] = reconnected
		}
	}
}

// Heal undoes Partition. Held traffic is delivered, as TCP would retransmit it.
func (relay *Relay) Heal(node *localcluster.Node) {
	name, address := node.Name, node.Address
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	if reconnected := relay.isolated[name]; reconnected != nil {
		close(reconnected)
		delete(relay.isolated, name)
		delete(relay.isolated, address)
	}
}

// waitForRoute blocks while either end of route is isolated.
func (relay *Relay) waitForRoute(ctx context.Context, route socksRequest) {
	for ctx.Err() == nil {
		relay.mutex.RLock()
		reconnected := relay.isolated[route.user]
		if reconnected == nil {
			reconnected = relay.isolated[route.destination]
		}
		relay.mutex.RUnlock()
		if reconnected == nil {
			return
		}
		select {
		case <-reconnected:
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
	for {
		count, err := source.Read(buffer)
		relay.waitForRoute(ctx, route)
		if err != nil {
			_ = target.Close()
			return
		}
		// After a failed write, the other direction delivers what target had sent.
		if _, err := target.Write(buffer[:count]); err != nil {
			return
		}
	}
}

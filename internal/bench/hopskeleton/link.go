package main

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/vireo/internal/sys/rawio"
)

// writeCount counts this process's socket writes. Its other TCP segments are pure ACKs.
var writeCount atomic.Int64

// corkedConnection sends all TLS records of one flush in one system call, as the product does.
type corkedConnection struct {
	net.Conn
	isCorked bool
	records  []byte
}

func (connection *corkedConnection) Write(record []byte) (int, error) {
	if !connection.isCorked {
		return connection.Conn.Write(record)
	}
	connection.records = append(connection.records, record...)
	return len(record), nil
}

// link is a TLS connection with one reading and one writing goroutine.
type link struct {
	socket     net.Conn
	hasPending chan struct{}
	congestion atomic.Uint32

	mutex         sync.Mutex
	pending       []byte
	writeInterval time.Duration
}

type frameHandler func(source *link, message frame)

func startLink(socket net.Conn, addTLS func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, handleFrame frameHandler) *link {
	peer := &link{socket: socket, hasPending: make(chan struct{}, 1)}
	corked := &corkedConnection{Conn: rawio.Wrap(socket)}
	config.DynamicRecordSizingDisabled = true
	secure := addTLS(corked, config)
	go func() {
		defer socket.Close()
		if secure.HandshakeContext(context.Background()) != nil {
			return
		}
		corked.isCorked = true
		closed := make(chan struct{})
		defer close(closed)
		go peer.writeFrames(secure, corked, closed)
		peer.readFrames(secure, handleFrame)
	}()
	return peer
}

func (peer *link) applyCongestionControl(options socketOptions) {
	if index := uint32(options.Congestion); index != 0 && peer.congestion.Swap(index) != index {
		setCongestionControl(peer.socket, congestionAlgorithms[index])
	}
}

// sendFrame queues message. The link writes at most once per writeInterval.
func (peer *link) sendFrame(message frame, writeInterval time.Duration) {
	peer.applyCongestionControl(message.options)
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	wasEmpty := len(peer.pending) == 0
	peer.pending, peer.writeInterval = appendFrame(peer.pending, message), writeInterval
	if wasEmpty {
		peer.hasPending <- struct{}{}
	}
}

func (peer *link) writeFrames(secure *tls.Conn, corked *corkedConnection, closed <-chan struct{}) {
	timer, err := rawio.NewTimer()
	exitOnError(err)
	defer timer.Close()
	var frames []byte
	var nextWriteAt time.Time
	for {
		select {
		case <-closed:
			return
		case <-peer.hasPending:
		}
		exitOnError(timer.SleepUntil(nextWriteAt))
		peer.mutex.Lock()
		frames, peer.pending = peer.pending, frames[:0]
		nextWriteAt = time.Now().Add(peer.writeInterval)
		peer.mutex.Unlock()
		// A failed write also ends readFrames, which closes the link.
		corked.records = corked.records[:0]
		_, _ = secure.Write(frames)
		_, _ = corked.Conn.Write(corked.records)
		writeCount.Add(1)
	}
}

func (peer *link) readFrames(secure *tls.Conn, handleFrame frameHandler) {
	reader := bufio.NewReaderSize(secure, 32<<10)
	var encoded []byte
	for {
		prefix, err := reader.Peek(4)
		if err != nil {
			return
		}
		length := int(binary.LittleEndian.Uint32(prefix))
		encoded = slices.Grow(encoded[:0], length)[:length]
		if _, err := io.ReadFull(reader, encoded); err != nil {
			return
		}
		message := decodeFrame(encoded)
		peer.applyCongestionControl(message.options)
		if message.options.DelaysAck {
			disableQuickAck(peer.socket)
		}
		handleFrame(peer, message)
	}
}

// dialLink retries until address accepts the connection.
func dialLink(address string, handleFrame frameHandler) *link {
	for {
		if socket, err := new(net.Dialer).DialContext(context.Background(), "tcp", address); err == nil {
			return startLink(socket, tls.Client, &tls.Config{InsecureSkipVerify: true}, handleFrame) //nolint:gosec // Only the cost of encryption matters.
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func dialLinks(addresses []string, handleFrame frameHandler) (links []*link) {
	for _, address := range addresses {
		links = append(links, dialLink(address, handleFrame))
	}
	return links
}

func serveLinks(address string, handleFrame frameHandler) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	exitOnError(err)
	certificate, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), publicKey, privateKey)
	exitOnError(err)
	certificates := []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	exitOnError(err)
	for {
		socket, err := listener.Accept()
		exitOnError(err)
		startLink(socket, tls.Server, &tls.Config{Certificates: certificates}, handleFrame)
	}
}

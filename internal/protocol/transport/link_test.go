package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// rawMessage is its own encoding.
type rawMessage []byte

func (message rawMessage) SizeVT() int { return len(message) }

func (message rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, message), nil
}

func (message *rawMessage) UnmarshalVTUnsafe(buffer []byte) error {
	*message = buffer
	return nil
}

func newLinkPair(t *testing.T) (*Link, *Link) {
	left, right := newLinkAndConnection(t)
	link := NewLink(right)
	t.Cleanup(func() { _ = link.Close() })
	return left, link
}

func newLinkAndConnection(t *testing.T) (*Link, net.Conn) {
	left, right := net.Pipe()
	link := NewLink(left)
	t.Cleanup(func() { _, _ = link.Close(), right.Close() })
	return link, right
}

func TestLinkKeepsEachSendersOrder(t *testing.T) {
	sender, receiver := newLinkPair(t)
	go func() { _ = sender.Receive(new(rawMessage)) }() // consumes keepalives
	const senderCount, messageCount = 4, 60
	sizes := []int{2, 100, 5000, 2*writeChunkBytes + 1, 17}
	buildMessage := func(senderIndex, sequence int) rawMessage {
		message := bytes.Repeat([]byte{byte(sequence)}, sizes[sequence%len(sizes)])
		message[0] = byte(senderIndex)
		return message
	}
	var senders sync.WaitGroup
	defer senders.Wait()
	for senderIndex := range senderCount {
		senders.Go(func() {
			for sequence := range messageCount {
				send := []func(Message) error{sender.Send, sender.Send, sender.Write}[sequence%3]
				if err := send(buildMessage(senderIndex, sequence)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	var nextSequences [senderCount]int
	for range senderCount * messageCount {
		var message rawMessage
		require.NoError(t, receiver.Receive(&message))
		senderIndex := int(message[0])
		if !bytes.Equal(message, buildMessage(senderIndex, nextSequences[senderIndex])) {
			t.Errorf("sender %d: message %d is wrong", senderIndex, nextSequences[senderIndex])
		}
		nextSequences[senderIndex]++
	}
}

func TestIdleLinkStaysOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		left, right := newLinkPair(t)
		go func() { _ = left.Receive(new(rawMessage)) }()
		time.AfterFunc(time.Hour, func() { _ = left.Send(rawMessage{}) })
		message := rawMessage("stale")
		if err := right.Receive(&message); err != nil || len(message) != 0 {
			t.Errorf("Receive = %q, %v; expected the empty message", message, err)
		}
	})
}

func TestLinkClosesOnASilentPeer(t *testing.T) {
	calls := map[string]func(*Link, net.Conn) error{
		"while receiving": func(link *Link, peer net.Conn) error {
			go func() { _, _ = io.Copy(io.Discard, peer) }()
			return link.Receive(new(rawMessage))
		},
		"while writing": func(link *Link, _ net.Conn) error {
			_ = link.Send(rawMessage("x"))
			<-link.closed
			return link.Send(rawMessage("x"))
		},
	}
	for name, call := range calls {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			if err := call(newLinkAndConnection(t)); !errors.Is(err, ErrPeerSilent) || time.Since(startTime) != 5*time.Second {
				t.Errorf("%s: error = %v after %v, expected ErrPeerSilent after 5s", name, err, time.Since(startTime))
			}
		})
	}
}

func TestSlowFrameIsNotSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, peer := newLinkAndConnection(t)
		go func() { _, _ = io.Copy(io.Discard, peer) }()
		go func() {
			for _, value := range []byte("\x00\x00\x00\x03abc") {
				time.Sleep(3 * time.Second)
				_, _ = peer.Write([]byte{value})
			}
		}()
		var message rawMessage
		if err := link.Receive(&message); err != nil || string(message) != "abc" {
			t.Errorf("Receive = %q, %v", message, err)
		}
	})
}

func TestQueueOverflowClosesTheLinkWithoutBlocking(t *testing.T) {
	for _, message := range []rawMessage{make([]byte, 1), make([]byte, 1<<20)} {
		link, _ := newLinkAndConnection(t)
		var err error
		// The writer may hold one full queue while the next fills.
		limit := 2*min(maxQueuedMessages, maxQueuedBytes/len(message)) + 1
		for count := 0; err == nil && count < limit; count++ {
			err = link.Send(message)
		}
		if !errors.Is(err, ErrQueueOverflow) || !errors.Is(link.Receive(new(rawMessage)), ErrQueueOverflow) {
			t.Errorf("%d-byte messages: Send = %v, expected ErrQueueOverflow from every call", len(message), err)
		}
	}
}

func TestEachSenderHasRoomForAFullQueue(t *testing.T) {
	const senderCount = 3
	link, _ := newLinkAndConnection(t)
	link.SetSenderCount(senderCount)
	message := rawMessage(make([]byte, 1<<20))
	for range senderCount * maxQueuedBytes / len(message) {
		require.NoError(t, link.Queue(message))
	}
	require.ErrorIs(t, link.Queue(message), ErrQueueOverflow)
}

func TestFlushWaitsForQueuedMessages(t *testing.T) {
	link, peer := newLinkAndConnection(t)
	received := make(chan []byte)
	go func() { received <- mustSucceed(io.ReadAll(peer)) }()
	require.NoError(t, errors.Join(link.Send(rawMessage("ab")), link.Flush(t.Context()), link.Close()))
	if data := <-received; string(data) != "\x00\x00\x00\x02ab" {
		t.Errorf("received %q", data)
	}
}

func TestOversizedFrameIsRefusedBeforeAllocation(t *testing.T) {
	link, peer := newLinkAndConnection(t)
	go func() { _, _ = peer.Write(binary.BigEndian.AppendUint32(nil, MaxFrameBytes+1)) }()
	if err := link.Receive(new(rawMessage)); err == nil || !strings.Contains(err.Error(), "limit") {
		t.Errorf("Receive = %v", err)
	}
}

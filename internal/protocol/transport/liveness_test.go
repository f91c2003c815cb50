package transport

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowMessage takes a minute to encode.
type slowMessage struct{ rawMessage }

func (message slowMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	time.Sleep(time.Minute)
	return message.rawMessage.MarshalToSizedBufferVT(buffer)
}

func TestEncodingOfALargeFrameIsNotSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, receiver := newLinkPair(t)
		go func() { _ = sender.Receive(new(rawMessage)) }() // consumes keepalives
		small, large := rawMessage("first"), make(rawMessage, largeFrameBytes)
		require.NoError(t, errors.Join(sender.Queue(small), sender.Send(slowMessage{large})))
		defer time.Sleep(time.Minute) // for the encoder, after a failure
		for _, expected := range []rawMessage{small, large} {
			var received rawMessage
			require.NoError(t, receiver.Receive(&received))
			require.Len(t, received, len(expected))
		}
	})
}

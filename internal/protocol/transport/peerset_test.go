package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"example.com/vireo/internal/protocol/pki"
)

func TestWorkerDialsItsSeedsInTurnUntilOneFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int32
		failures := make(chan error)
		dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
			dialCount.Add(1)
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case err := <-failures:
				return nil, err
			}
		}
		set := NewPeerSet(Dialer{DialSocket: dial}, ChannelWorker, []string{"a", "b", "c"}, nil, slog.New(slog.DiscardHandler))
		go set.Run(t.Context())
		time.Sleep(seedInterval / 2)
		require.EqualValues(t, 1, dialCount.Load())
		time.Sleep(seedInterval)
		require.EqualValues(t, 2, dialCount.Load())
		failures <- errors.New("no route")
		synctest.Wait()
		require.EqualValues(t, 3, dialCount.Load())
	})
}

func TestWorkerDialsASeedBeforeItsTurnOnceThatIsAShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int32
		var hasDirectory atomic.Bool
		dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
			dialCount.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		set := NewPeerSet(Dialer{DialSocket: dial}, ChannelWorker, []string{"a", "b", "c"}, nil, slog.New(slog.DiscardHandler))
		set.IsShard = func(string) bool { return hasDirectory.Load() }
		go set.Run(t.Context())
		time.Sleep(seedInterval / 2)
		require.EqualValues(t, 1, dialCount.Load())
		hasDirectory.Store(true)
		time.Sleep(maxAdditionDelay)
		synctest.Wait()
		require.EqualValues(t, 3, dialCount.Load())
	})
}

func TestOnlyHandshakesOfWorkersAreLimited(t *testing.T) {
	authority := mustSucceed(pki.NewAuthority())
	mux := startMux(t, authority, "127.0.0.1:0")
	mux.workerHandshakes.SetLimit(rate.Every(time.Hour))
	require.True(t, mux.workerHandshakes.AllowN(time.Now(), workerHandshakeBurst))

	_, err := Dialer{Credentials: mustSucceed(authority.Issue(pki.RoleWorker))}.Dial(t.Context(), mux.Addr().String(), ChannelWorker)
	require.Error(t, err)
	connection, err := Dialer{Credentials: mustSucceed(authority.Issue(pki.RoleLog))}.Dial(t.Context(), mux.Addr().String(), ChannelRaft)
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}

package gateway

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"

	"example.com/vireo/internal/sys/rawio"
)

// finalReplyTimeout is how long a drain that has timed out waits for its
// last replies to be written.
const finalReplyTimeout = 500 * time.Millisecond

// drain moves the clients away, and then waits for the open calls. A proxy cannot repeat
// a POST that it has written to a connection that then closes. So each response
// now ends its connection, and the others close only once no request has come for DrainDelay.
func (g *Gateway) drain(ctx context.Context, listener net.Listener, httpServer *http.Server, grpcServer *grpc.Server) {
	g.options.Logger.Info("draining")
	g.isDraining.Store(true)
	time.Sleep(g.options.DrainDelay)

	expiry := time.AfterFunc(g.options.DrainTimeout, func() {
		g.options.Logger.Warn("the drain timed out; clients read the remaining outcomes from another gateway")
		close(g.expired)
	})
	defer expiry.Stop()
	ctx, cancel := context.WithTimeout(ctx, g.options.DrainTimeout+finalReplyTimeout)
	defer cancel()
	if rawio.RefuseConnections(listener) != nil {
		_ = listener.Close()
	}
	g.waitForLastRequest()
	close(g.closing)
	_ = listener.Close()

	defer context.AfterFunc(ctx, grpcServer.Stop)()
	var servers sync.WaitGroup
	servers.Go(grpcServer.GracefulStop)
	if errors.Is(httpServer.Shutdown(ctx), context.DeadlineExceeded) {
		_ = httpServer.Close()
	}
	servers.Wait()
}

func (g *Gateway) waitForLastRequest() {
	for g.hasRecentRequest.Swap(false) {
		select {
		case <-time.After(g.options.DrainDelay):
		case <-g.expired:
			return
		}
	}
}

// closeIfDraining makes response the last of its connection during a drain.
func (g *Gateway) closeIfDraining(response http.ResponseWriter) {
	if g.isDraining.Load() {
		response.Header().Set("Connection", "close")
	}
}

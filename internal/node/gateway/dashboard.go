package gateway

import (
	"context"
	"embed"
	"net/http"
	"sync"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/timeline"
)

const (
	// timelineDelay is how long after its end a second has been stored.
	timelineDelay       = 200 * time.Millisecond
	timelineReadTimeout = time.Second
)

//go:embed dashboard
var dashboardFiles embed.FS

// timelineCache makes all viewers together cost each leader one read a second.
type timelineCache struct {
	mutex     sync.Mutex
	toSecond  int64
	intervals []*pb.Interval
	failure   error
}

// serveDashboardFile needs no token, because the files hold no data.
func serveDashboardFile(response http.ResponseWriter, request *http.Request) {
	response.Header().Set("Content-Security-Policy", "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'")
	response.Header().Set("X-Content-Type-Options", "nosniff")
	http.FileServerFS(dashboardFiles).ServeHTTP(response, request)
}

func (g *Gateway) serveOverview(response http.ResponseWriter, request *http.Request) {
	token, cause := g.catalogs.authenticate(request.Header.Get("Authorization"))
	if cause != nil {
		g.writeError(response, getErrorStatusCode(cause), cause)
		return
	}
	toSecond := time.Now().Add(-timelineDelay).Unix()
	intervals, failure := g.readRecentIntervals(request.Context(), toSecond)
	view := timeline.NewView(g.catalogs.current.Load().chain, token, intervals, toSecond)
	if failure != nil {
		view.Warning = failure.Error()
	}
	g.writeBody(response, http.StatusOK, encodeJSON(view))
}

// readRecentIntervals keeps the previous intervals if no cell answers.
func (g *Gateway) readRecentIntervals(ctx context.Context, toSecond int64) ([]*pb.Interval, error) {
	cache := &g.timeline
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if toSecond == cache.toSecond {
		return cache.intervals, cache.failure
	}
	// Other viewers share the result, so this one's departure must not cancel it.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timelineReadTimeout)
	defer cancel()
	intervals, err := timeline.Read(ctx, func(cell int) (pb.TimelineClient, error) {
		conn, err := g.findControlConn(uint64(cell))
		return pb.NewTimelineClient(conn), err
	}, len(g.routes), toSecond-timeline.ViewSeconds, toSecond)
	if cache.toSecond, cache.failure = toSecond, err; err == nil || len(intervals) > 0 {
		cache.intervals = intervals
	}
	return cache.intervals, cache.failure
}

package gateway

import (
	"context"
	"embed"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/timeline"
)

const (
	// timelineDelay is how long after its end a second has been stored.
	timelineDelay   = 200 * time.Millisecond
	cellReadTimeout = time.Second
	// snapshotLifetime starts when a reading ends, so that viewers who waited for a slow one share it.
	snapshotLifetime = 500 * time.Millisecond
	// After maxSnapshotGap seconds without a viewer, a cell's last status no longer describes the start of its outage.
	maxSnapshotGap = 5
	maxUTCOffset   = 24 * 60 * 60
)

// The query parameters of an explanation.
const streamParameter, utcOffsetParameter = "stream", "utc_offset_s"

//go:embed dashboard
var dashboardFiles embed.FS

// snapshotCache makes all viewers together cost each leader at most two readings a second.
type snapshotCache struct {
	mutex     sync.Mutex
	expiresAt time.Time
	toSecond  int64
	// cells is replaced, never modified.
	cells []timeline.CellReading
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
	cells, toSecond := g.takeSnapshot(request.Context())
	g.writeBody(response, http.StatusOK, encodeJSON(timeline.NewView(g.catalogs.current.Load().chain, token, cells, toSecond)))
}

func (g *Gateway) serveExplanation(response http.ResponseWriter, request *http.Request) {
	text, cause := g.explainStream(request)
	if cause != nil {
		g.writeError(response, getErrorStatusCode(cause), cause)
		return
	}
	g.writeBody(response, http.StatusOK, encodeJSON(map[string]string{"text": text}))
}

// explainStream returns what `vireo explain` prints for the last minute, or for one request.
func (g *Gateway) explainStream(request *http.Request) (string, *pb.Error) {
	token, cause := g.catalogs.authenticate(request.Header.Get("Authorization"))
	if cause != nil {
		return "", cause
	}
	if request.URL.Query().Has(keyParameter) {
		return g.explainRequest(request, token)
	}
	query, location := request.URL.Query(), time.UTC
	if text := query.Get(utcOffsetParameter); text != "" {
		offset, err := strconv.Atoi(text)
		if err != nil || offset < -maxUTCOffset || offset > maxUTCOffset {
			return "", newInvalidError("utc_offset_s is %q; expected an integer from %d to %d", text, -maxUTCOffset, maxUTCOffset)
		}
		location = time.FixedZone("", offset)
	}
	cells, toSecond := g.takeSnapshot(request.Context())
	history := timeline.NewHistory(g.catalogs.current.Load().chain, token, cells)
	stream := slices.IndexFunc(history.Chain.Streams, func(stream *pb.Stream) bool { return stream.Name == query.Get(streamParameter) })
	if !history.IsVisible(stream) {
		return "", &pb.Error{Code: pb.CodeUnknownStream, Message: fmt.Sprintf("token %q sees no stream %q", token.Name, query.Get(streamParameter))}
	}
	var text strings.Builder
	explanation := history.Explain(stream, toSecond-timeline.ViewSeconds+timeline.BaselineSeconds, toSecond)
	_ = explanation.WriteText(&text, location) // a strings.Builder does not fail
	return text.String(), nil
}

// takeSnapshot returns each cell's status, and its intervals of the ViewSeconds before toSecond.
func (g *Gateway) takeSnapshot(ctx context.Context) (cells []timeline.CellReading, toSecond int64) {
	cache := &g.snapshots
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Now().Before(cache.expiresAt) {
		return cache.cells, cache.toSecond
	}
	// Other viewers share the result, so this one's departure must not cancel it.
	ctx = context.WithoutCancel(ctx)
	cells, toSecond = make([]timeline.CellReading, len(g.listActiveRoutes())), time.Now().Add(-timelineDelay).Unix()
	copy(cells, cache.cells)
	var reads sync.WaitGroup
	for cell := range cells {
		reads.Go(func() {
			reading, err := g.readLeader(ctx, cell, toSecond)
			if err != nil {
				states := control.AskMembers(ctx, g.options.Dialer, g.listMembers(uint32(cell)), &pb.GetMemberStatesRequest{Cell: uint32(cell)})
				reading = timeline.CellReading{Members: states.Members, Intervals: cells[cell].Intervals}
			}
			if reading.LastStatus = reading.Status; reading.Status == nil && toSecond-cache.toSecond <= maxSnapshotGap {
				reading.LastStatus = cells[cell].LastStatus
			}
			reading.IsServing = g.listRoutes()[cell].isLive.Load()
			cells[cell] = reading
		})
	}
	reads.Wait()
	cache.cells, cache.toSecond, cache.expiresAt = cells, toSecond, time.Now().Add(snapshotLifetime)
	return cells, toSecond
}

func (g *Gateway) readLeader(ctx context.Context, cell int, toSecond int64) (reading timeline.CellReading, err error) {
	ctx, cancel := context.WithTimeout(ctx, cellReadTimeout)
	defer cancel()
	conn, err := g.findControlConn(uint64(cell))
	if err != nil {
		return reading, err
	}
	if reading.Status, err = pb.NewAdminClient(conn).GetStatus(ctx, &pb.GetStatusRequest{Cell: uint32(cell), ListsWorkers: true}); err != nil {
		return reading, err
	}
	reading.Intervals, err = timeline.ReadCell(ctx, pb.NewTimelineClient(conn), cell, toSecond-timeline.ViewSeconds, toSecond)
	return reading, err
}

package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/protocol/wire"
)

const (
	defaultOutcomeLimit, maxOutcomeLimit = 1000, 10_000
	defaultFeedWait, maxFeedWait         = 20 * time.Second, 60 * time.Second
	// maxOutcomePageBytes ends a page with the record that reaches it.
	maxOutcomePageBytes = 1 << 20
	// feedPollInterval is how soon a waiting call notices a new cell, a new leader or a revoked token.
	feedPollInterval = 500 * time.Millisecond
	// maxBacklogReads bounds the memory of the reads that can return a full page of every cell.
	maxBacklogReads = 32
)

func listOutcomeParameters() []string {
	return []string{"cursor", "start", "rewind_ms", "limit", "wait_ms"}
}

// outcomeQuery is a parsed call of GET /v1/streams/{stream}/outcomes.
type outcomeQuery struct {
	stream, authorization string
	// cursor is nil in a reader's first call.
	cursor      *wire.OutcomeCursor
	startsAtEnd bool
	// rewind is how far to move a cursor of start=now back.
	rewind     time.Duration
	limit      int
	wait       time.Duration
	receivedAt time.Duration
}

// feedOutcome is one outcome of a page.
type feedOutcome struct {
	*answerjson.Document
	// ResultURL replaces a result that is in the object store.
	ResultURL   string `json:"result_url,omitempty"`
	ResultBytes int64  `json:"result_bytes,omitempty"`
	// DueInMs counts from the sending of the call. It is absent without a proof.
	DueInMs float64 `json:"due_in_ms,omitempty"`
	// Cursor continues after this outcome.
	Cursor string `json:"cursor"`
}

type outcomePage struct {
	Outcomes []feedOutcome `json:"outcomes"`
	Cursor   string        `json:"cursor"`
}

// lossDocument tells a reader that it has missed outcomes, and where it can continue.
type lossDocument struct {
	Error  answerjson.Error `json:"error"`
	Cursor string           `json:"cursor"`
}

type outcomeService struct {
	gateway      *Gateway
	backlogReads *semaphore.Weighted
}

func newOutcomeService(g *Gateway) outcomeService {
	return outcomeService{gateway: g, backlogReads: semaphore.NewWeighted(maxBacklogReads)}
}

func parseOutcomeQuery(request *http.Request) (outcomeQuery, *pb.Error) {
	query := outcomeQuery{stream: request.PathValue("stream"), authorization: request.Header.Get("Authorization"), limit: defaultOutcomeLimit, wait: defaultFeedWait}
	values, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return query, newInvalidError("the query is malformed: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if len(values[name]) > 1 {
			return query, newInvalidError("the parameter %.64q occurs %d times; expected once", name, len(values[name]))
		}
		if cause := query.setParameter(name, values.Get(name)); cause != nil {
			return query, cause
		}
	}
	hasClock := func(position *wire.FeedPosition) bool { return position.ClockUs != 0 }
	if values.Has("rewind_ms") && !slices.ContainsFunc(query.cursor.GetPositions(), hasClock) {
		return query, newInvalidError("rewind_ms needs the cursor that start=now has returned")
	}
	return query, nil
}

func (q *outcomeQuery) setParameter(name, value string) (cause *pb.Error) {
	switch name {
	case "cursor":
		if value != "" {
			q.cursor, cause = decodeCursor(q.stream, value)
		}
	case "start":
		q.startsAtEnd = value == "now"
		if !q.startsAtEnd && value != "oldest" {
			cause = newInvalidError(`start is %.64q; expected "oldest" or "now"`, value)
		}
	case "rewind_ms":
		rewindUS, isValid := parseMilliseconds(value)
		q.rewind = wire.FromMicroseconds(rewindUS)
		if !isValid || rewindUS > pb.MaxElapsed.Microseconds() {
			cause = newInvalidError("rewind_ms is %.64q; expected a number from 0 to %d", value, pb.MaxElapsed.Milliseconds())
		}
	case "limit":
		q.limit, _ = strconv.Atoi(value) // an error gives a value out of range
		if q.limit < 1 || q.limit > maxOutcomeLimit {
			cause = newInvalidError("limit is %.64q; expected an integer from 1 to %d", value, maxOutcomeLimit)
		}
	case "wait_ms":
		waitUS, isValid := parseMilliseconds(value)
		q.wait = wire.FromMicroseconds(waitUS)
		if !isValid || waitUS > maxFeedWait.Microseconds() {
			cause = newInvalidError("wait_ms is %.64q; expected a number from 0 to %d", value, maxFeedWait.Milliseconds())
		}
	default:
		cause = newInvalidError("the parameter %.64q is unknown; expected one of %q", name, listOutcomeParameters())
	}
	return cause
}

func (s outcomeService) serveOutcomes(response http.ResponseWriter, request *http.Request) {
	g := s.gateway
	query, parseError := parseOutcomeQuery(request)
	query.receivedAt = g.getTime()
	var pages []cellPage
	cause := cmp.Or(g.checkReadAccess(query.authorization, query.stream), parseError)
	if cause == nil {
		pages, cause = s.pollCells(request.Context(), &query)
	}
	if cause == nil {
		// A paused gateway may not have read a revocation yet.
		g.waitForChainConfirmation()
		cause = g.checkReadAccess(query.authorization, query.stream)
	}
	if cause != nil {
		g.writeFeedError(response, cause)
		return
	}
	if loss := takeLoss(query.cursor, pages); loss != nil {
		document := lossDocument{answerjson.Error{Code: loss.Code, Message: loss.Message}, encodeCursor(query.stream, query.cursor)}
		g.writeBody(response, http.StatusGone, encodeJSON(document))
		return
	}
	g.writeOutcomePage(response, getConnection(request), query, pages)
}

func (g *Gateway) writeFeedError(response http.ResponseWriter, cause *pb.Error) {
	statusCode := getErrorStatusCode(cause)
	if cause.Code == pb.CodeNoOutcomeFeed {
		statusCode = http.StatusNotFound
	} else if statusCode == http.StatusServiceUnavailable {
		response.Header().Set("Retry-After", "1")
	}
	g.writeError(response, statusCode, cause)
}

// pollCells sets query.cursor, and reads until a cell has a final page or the wait ends.
// It fails if it has nothing to return and a cell has not answered, so that an empty page means that there is no outcome.
func (s outcomeService) pollCells(ctx context.Context, query *outcomeQuery) (pages []cellPage, cause *pb.Error) {
	g, reader := s.gateway, s.gateway.newOutcomeReader(query.stream)
	if query.cursor == nil {
		query.cursor, cause = reader.createCursor(ctx, query.startsAtEnd)
		// If the response is lost, a repeated call starts later. So the cursor is returned at once.
		if cause != nil || query.startsAtEnd {
			return nil, cause
		}
		reader.skipsExpired = true
	} else if query.rewind > 0 {
		if cause := reader.rewindCursor(ctx, query.cursor, query.rewind); cause != nil {
			return nil, cause
		}
	}
	if s.backlogReads.Acquire(ctx, 1) != nil {
		return nil, &pb.Error{Code: pb.CodeUnavailable, Message: "the client has closed the connection"}
	}
	pages = reader.readCells(ctx, query.cursor, 0)
	s.backlogReads.Release(1)
	reader.skipsExpired = false
	for !slices.ContainsFunc(pages, cellPage.isFinal) && !g.isDraining.Load() && ctx.Err() == nil {
		startedAt := g.getTime()
		wait := min(query.receivedAt+query.wait-startedAt, feedPollInterval)
		if wait <= 0 || g.checkReadAccess(query.authorization, query.stream) != nil {
			break
		}
		pages = reader.readCells(ctx, query.cursor, wait)
		if !slices.ContainsFunc(pages, cellPage.isFinal) {
			time.Sleep(startedAt + wait - g.getTime()) // a cell without a leader fails at once
		}
	}
	if !slices.ContainsFunc(pages, cellPage.isFinal) && findPollError(pages) == nil {
		reader.isLinearizable = true
		pages = reader.readCells(ctx, query.cursor, 0)
	}
	return pages, findPollError(pages)
}

func findPollError(pages []cellPage) *pb.Error {
	hasFinalPage := slices.ContainsFunc(pages, cellPage.isFinal)
	for _, page := range pages {
		if code := page.cause.GetCode(); code == pb.CodeInvalidRequest || code == pb.CodeNoOutcomeFeed || code == pb.CodeUnavailable && !hasFinalPage {
			return page.cause
		}
	}
	return nil
}

// mergePages takes one record of each cell in turn, and advances query.cursor.
func (g *Gateway) mergePages(query outcomeQuery, pages []cellPage) []feedOutcome {
	outcomes, positions := []feedOutcome{}, query.cursor.Positions
	recordCount := 0
	for _, page := range pages {
		recordCount += len(page.page.GetEffects())
	}
	cells, byteCount := rand.Perm(len(pages)), 0
	isFull := func() bool { return len(outcomes) == min(query.limit, recordCount) || byteCount >= maxOutcomePageBytes }
	for index := 0; !isFull(); index++ {
		for _, cell := range cells {
			records := pages[cell].page.GetEffects()
			if index >= len(records) || isFull() {
				continue
			}
			record := records[index]
			positions[cell] = advancePosition(positions[cell], record.HistoryId, record.Offset+1)
			outcomes = append(outcomes, g.convertRecord(query, pages[cell], record))
			byteCount += record.SizeVT()
		}
	}
	return outcomes
}

func (g *Gateway) convertRecord(query outcomeQuery, source cellPage, record *pb.Effect) feedOutcome {
	outcome := feedOutcome{
		Document: answerjson.NewFeedDocument(query.stream, record, g.catalogs.current.Load().stageNames),
		Cursor:   encodeCursor(query.stream, query.cursor),
	}
	outcome.Late = true
	if object := record.Completion.GetOutcome().GetResultObject(); object != nil {
		reference, _ := object.MarshalVT() // it fails for no value
		outcome.Result, outcome.ResultBytes = nil, object.SizeBytes
		outcome.ResultURL = "/v1/streams/" + url.PathEscape(query.stream) + "/results/" + base64.RawURLEncoding.EncodeToString(reference)
	}
	if timeLeft, isProven := source.page.ComputeTimeLeft(record); isProven {
		dueIn := source.requestedAt + timeLeft - g.options.LateMargin - query.receivedAt
		outcome.DueInMs = float64(max(dueIn.Microseconds(), 0)) / 1000
	}
	return outcome
}

// writeOutcomePage clears "late" only in a page that takes one write, because the verdict is given in that write.
func (g *Gateway) writeOutcomePage(response http.ResponseWriter, connection *clientConn, query outcomeQuery, pages []cellPage) {
	page := outcomePage{Outcomes: g.mergePages(query, pages)}
	page.Cursor = encodeCursor(query.stream, query.cursor)
	body := encodeJSON(page)
	// Each false takes one byte more.
	if len(body)+len(page.Outcomes) > maxSingleWriteBytes {
		g.writeBody(response, http.StatusOK, body)
		return
	}
	earliest := &verdict{dueAt: math.MaxInt64, margin: g.options.LateMargin}
	for _, outcome := range page.Outcomes {
		own := verdict{dueAt: query.receivedAt + time.Duration(outcome.DueInMs*float64(time.Millisecond)) + earliest.margin, margin: earliest.margin}
		if outcome.DueInMs > 0 && outcome.ResultURL == "" && !own.isLate(g.getTime()) {
			outcome.Late, earliest.dueAt = false, min(earliest.dueAt, own.dueAt)
			connection.verdict = earliest
		}
	}
	g.writeBody(response, http.StatusOK, encodeJSON(page))
}

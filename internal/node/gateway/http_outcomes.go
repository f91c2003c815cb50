package gateway

import (
	"cmp"
	"encoding/base64"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/bytebudget"
)

const (
	defaultOutcomeLimit, maxOutcomeLimit = 1000, 10_000
	defaultFeedWait, maxFeedWait         = 20 * time.Second, 60 * time.Second
)

func listOutcomeParameters() []string {
	return []string{"cursor", "start", "limit", "wait_ms"}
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
	// reservation covers the pages that have been read.
	reservation *bytebudget.Reservation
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
	return query, nil
}

// setCursor takes CURSOR or CURSOR~MILLISECONDS. The rewind is part of the cursor, so that a reader has one value to save.
func (q *outcomeQuery) setCursor(value string) (cause *pb.Error) {
	encoded, rewindText, hasRewind := strings.Cut(value, "~")
	if q.cursor, cause = decodeCursor(q.stream, encoded); cause != nil || !hasRewind {
		return cause
	}
	rewindUS, isValid := parseMilliseconds(rewindText)
	q.rewind = wire.FromMicroseconds(rewindUS)
	hasClock := func(position *wire.FeedPosition) bool { return position.ClockUs != 0 }
	if !isValid || rewindUS > pb.MaxElapsed.Microseconds() || !slices.ContainsFunc(q.cursor.Positions, hasClock) {
		return newInvalidError("the cursor ends in ~%.64s; expected 0 to %d milliseconds, after the cursor that start=now has returned", rewindText, pb.MaxElapsed.Milliseconds())
	}
	return nil
}

func (q *outcomeQuery) setParameter(name, value string) (cause *pb.Error) {
	switch name {
	case "cursor":
		if value != "" {
			cause = q.setCursor(value)
		}
	case "start":
		q.startsAtEnd = value == "now"
		if !q.startsAtEnd && value != "oldest" {
			cause = newInvalidError(`start is %.64q; expected "oldest" or "now"`, value)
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

func (g *Gateway) serveOutcomes(response http.ResponseWriter, request *http.Request) {
	query, parseError := parseOutcomeQuery(request)
	query.receivedAt = g.getTime()
	var pages []cellPage
	defer func() { query.reservation.Release() }()
	cause := cmp.Or(g.checkReadAccess(query.authorization, query.stream), parseError)
	if cause == nil {
		pages, cause = g.pollCells(request.Context(), &query)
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

// mergePages takes one record of each cell in turn, and advances query.cursor.
func (g *Gateway) mergePages(query outcomeQuery, pages []cellPage) []feedOutcome {
	outcomes, positions := []feedOutcome{}, query.cursor.Positions
	recordCount := 0
	for _, page := range pages {
		recordCount += len(page.page.GetEffects())
	}
	cells, byteCount := rand.Perm(len(pages)), 0
	isFull := func() bool { return len(outcomes) == min(query.limit, recordCount) || byteCount >= feedPageBytes }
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
	query.reservation.Resize(int64(cap(body)))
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

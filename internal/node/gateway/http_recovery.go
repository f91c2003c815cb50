package gateway

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/answerjson"
)

// queryParameter returns "", or a description of the values that it accepts.
type queryParameter func(value string) (expected string)

func bindText(target *string) queryParameter {
	return func(value string) string {
		*target = value
		return describeUnless(value != "", "a value")
	}
}

func bindCount(target *uint32) queryParameter {
	return func(value string) string {
		count, err := strconv.ParseUint(value, 10, 32)
		*target = uint32(count)
		return describeUnless(err == nil && count > 0, "a positive whole number")
	}
}

func bindTime(targetUnixMs *int64) queryParameter {
	return func(value string) string {
		parsed, err := time.Parse(time.RFC3339, value)
		*targetUnixMs = max(parsed.UnixMilli(), 1)
		return describeUnless(err == nil, "an RFC 3339 time, such as 2027-01-09T18:20:00Z")
	}
}

func bindFlag(target *bool) queryParameter {
	return func(value string) string {
		*target = value == "true"
		return describeUnless(*target || value == "false", "true or false")
	}
}

func describeUnless(isValid bool, expected string) string {
	if isValid {
		return ""
	}
	return expected
}

func bindFailureQuery(filter *pb.FailureFilter, pageSize *uint32, pageToken *string) map[string]queryParameter {
	return map[string]queryParameter{
		"stage": bindText(&filter.Stage), "error_code": bindText(&filter.ErrorCode), "worker_version": bindText(&filter.WorkerVersion),
		"since": bindTime(&filter.SinceUnixMs), "until": bindTime(&filter.UntilUnixMs),
		"key": bindKey(&filter.Key), "key_prefix": bindText(&filter.KeyPrefix), "generation": bindCount(&filter.Generation),
		"page_size": bindCount(pageSize), "page_token": bindText(pageToken),
	}
}

// bindKey rejects an empty pair of quotes, which would select every key.
func bindKey(target *string) queryParameter {
	return func(value string) string { return bindText(target)(unquoteKey(value)) }
}

func bindRetryQuery(query *pb.RetryFailuresRequest) map[string]queryParameter {
	parameters := bindFailureQuery(query.Filter, &query.PageSize, &query.PageToken)
	parameters["dry_run"], parameters["repeat_at_most_once"] = bindFlag(&query.DryRun), bindFlag(&query.RepeatAtMostOnce)
	parameters["call_id"] = func(value string) string {
		var err error
		query.CallId, err = strconv.ParseUint(value, 10, 64)
		return describeUnless(err == nil && query.CallId > 0, "a positive whole number below 2^64")
	}
	parameters["rate"] = func(value string) string {
		var err error
		query.Rate, err = strconv.ParseFloat(value, 64)
		return describeUnless(err == nil, "a number of retries per second")
	}
	parameters["deadline_ms"] = func(value string) string {
		var isValid bool
		query.DeadlineUs, isValid = parseMilliseconds(value)
		return describeUnless(isValid && query.DeadlineUs > 0, "a positive number of milliseconds")
	}
	return parameters
}

// parseQuery refuses what it does not know, because a filter that is ignored would select too much.
func parseQuery(request *http.Request, parameters map[string]queryParameter) *pb.Error {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return newInvalidError("the query is malformed: %v", err)
	}
	if request.ContentLength != 0 {
		return newInvalidError("the request has a body; expected only query parameters")
	}
	for name, values := range query {
		switch {
		case parameters[name] == nil:
			return newInvalidError("unknown query parameter %.60q; expected one of %s", name, strings.Join(slices.Sorted(maps.Keys(parameters)), ", "))
		case len(values) > 1:
			return newInvalidError("query parameter %s is given %d times", name, len(values))
		}
		if expected := parameters[name](values[0]); expected != "" {
			return newInvalidError("%s is %.60q; expected %s", name, values[0], expected)
		}
	}
	return nil
}

// parseAuthenticatedQuery reports a missing or wrong token before any error in the query, as other calls do.
func (g *Gateway) parseAuthenticatedQuery(request *http.Request, parameters map[string]queryParameter) *pb.Error {
	if _, cause := g.catalogs.authenticate(request.Header.Get("Authorization")); cause != nil {
		return cause
	}
	return parseQuery(request, parameters)
}

func (g *Gateway) serveFailures(response http.ResponseWriter, request *http.Request) {
	query := &pb.ListFailuresRequest{Filter: &pb.FailureFilter{Stream: request.PathValue("stream")}}
	var page *pb.ListFailuresResponse
	cause := g.parseAuthenticatedQuery(request, bindFailureQuery(query.Filter, &query.PageSize, &query.PageToken))
	if cause == nil {
		page, cause = g.listFailures(request.Context(), request.Header.Get("Authorization"), query)
	}
	g.writeDocument(response, answerjson.NewFailurePage(page), cause)
}

func (g *Gateway) serveRetries(response http.ResponseWriter, request *http.Request) {
	query := &pb.RetryFailuresRequest{Filter: &pb.FailureFilter{Stream: request.PathValue("stream")}}
	var page *pb.RetryFailuresResponse
	cause := g.parseAuthenticatedQuery(request, bindRetryQuery(query))
	if cause == nil {
		page, cause = g.retryFailures(request.Context(), request.Header.Get("Authorization"), query)
	}
	g.writeDocument(response, answerjson.NewRetryPage(page), cause)
}

func bindHoldQuery(change *pb.SetStageHoldRequest) map[string]queryParameter {
	return map[string]queryParameter{"hold_version": func(value string) string {
		version, err := strconv.ParseUint(value, 10, 64)
		change.HoldVersion = &version
		return describeUnless(err == nil, "the hold_version of a GET")
	}}
}

func (g *Gateway) serveStageHoldState(response http.ResponseWriter, request *http.Request) {
	stage := request.PathValue("stage")
	state, cause := g.getStageHold(request.Context(), request.Header.Get("Authorization"), stage)
	g.writeDocument(response, map[string]any{"stage": stage, "held": state.GetHeld(), "hold_version": state.GetHoldVersion()}, cause)
}

func (g *Gateway) serveStageHold(response http.ResponseWriter, request *http.Request) {
	change := &pb.SetStageHoldRequest{Stage: request.PathValue("stage"), Held: request.Method == http.MethodPut}
	var result *pb.SetStageHoldResponse
	cause := g.authorizeAdmin(request.Header.Get("Authorization"))
	if cause == nil {
		cause = parseQuery(request, bindHoldQuery(change))
	}
	if cause == nil {
		result, cause = g.setStageHold(request.Context(), request.Header.Get("Authorization"), change)
	}
	g.writeDocument(response, map[string]any{"stage": change.Stage, "held": change.Held, "chain_version": result.GetChainVersion()}, cause)
}

// writeDocument writes cause instead of document, unless it is nil.
func (g *Gateway) writeDocument(response http.ResponseWriter, document any, cause *pb.Error) {
	if cause != nil {
		g.writeError(response, getErrorStatusCode(cause), cause)
		return
	}
	g.writeBody(response, http.StatusOK, encodeJSON(document))
}

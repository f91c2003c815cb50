package gateway

import (
	"net/http"
	"path"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/metrics"
)

// httpRoute is one operation of api/openapi.yaml.
type httpRoute struct {
	method, path string
	handler      http.HandlerFunc
}

func (g *Gateway) listHTTPRoutes() []httpRoute {
	return []httpRoute{
		{http.MethodPost, "/v1/streams/{stream}/requests", g.serveSubmit},
		{http.MethodPost, "/v1/streams/{stream}/bulk", g.serveBulk},
		{http.MethodGet, "/v1/streams/{stream}/requests/{key...}", g.serveGet},
		{http.MethodDelete, "/v1/streams/{stream}/requests/{key...}", g.serveGet},
		{http.MethodGet, "/v1/streams/{stream}/outcomes", g.serveOutcomes},
		{http.MethodGet, "/v1/streams/{stream}/results/{reference}", g.serveResult},
		{http.MethodGet, "/v1/streams/{stream}/failures", g.serveFailures},
		{http.MethodPost, "/v1/streams/{stream}/retries", g.serveRetries},
		{http.MethodGet, "/v1/stages/{stage}/hold", g.serveStageHoldState},
		{http.MethodPut, "/v1/stages/{stage}/hold", g.serveStageHold},
		{http.MethodDelete, "/v1/stages/{stage}/hold", g.serveStageHold},
		{http.MethodGet, "/v1/overview", g.serveOverview},
		{http.MethodGet, "/v1/explanation", g.serveExplanation},
		{http.MethodGet, "/healthz", metrics.ServeHealth},
		{http.MethodGet, "/readyz", metrics.ReadinessCheck(g.CheckReadiness).ServeHTTP},
	}
}

func (g *Gateway) newHTTPHandler() http.Handler {
	mux := http.NewServeMux()
	routesByPath := map[string][]httpRoute{}
	for _, route := range g.listHTTPRoutes() {
		routesByPath[route.path] = append(routesByPath[route.path], route)
	}
	for pattern, routes := range routesByPath {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			var methods []string
			for _, route := range routes {
				if request.Method == route.method || request.Method == http.MethodHead && route.method == http.MethodGet {
					route.handler(response, request)
					return
				}
				methods = append(methods, route.method)
			}
			response.Header().Set("Allow", strings.Join(methods, ", "))
			g.writeError(response, http.StatusMethodNotAllowed, newInvalidError("the method is %s; expected %s", request.Method, strings.Join(methods, " or ")))
		})
	}
	mux.HandleFunc("GET /dashboard/", serveDashboardFile)
	mux.Handle("GET /{$}", http.RedirectHandler("/dashboard/", http.StatusFound))
	mux.HandleFunc("/", func(response http.ResponseWriter, _ *http.Request) {
		// The code differs from not_found, which proves that a key is absent.
		g.writeError(response, http.StatusNotFound, newInvalidError("no such endpoint; submit with POST /v1/streams/{stream}/requests"))
	})
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if g.isDraining.Load() {
			g.hasRecentRequest.Store(true)
		}
		g.closeIfDraining(response)
		closeIfRepeatable(response, request)
		// The server reads a body even if the handler does not.
		if request.ContentLength != 0 {
			_ = http.NewResponseController(response).SetReadDeadline(time.Now().Add(clientTimeout))
		}
		// The mux would redirect the key "s3://a" to the key "s3:/a".
		if escaped := request.URL.EscapedPath(); strings.HasPrefix(escaped, "/v1/") && path.Clean(escaped) != strings.TrimSuffix(escaped, "/") {
			g.writeError(response, http.StatusBadRequest, newInvalidError(`the path has an empty, "." or ".." segment; percent-encode "/" and "." in the key`))
			return
		}
		mux.ServeHTTP(response, request)
	})
}

// CheckReadiness reports ready while any cell is live: if one cell has no
// leader, removing every gateway from service would stop the others too.
func (g *Gateway) CheckReadiness() (stateName string, isReady bool) {
	state := g.getState()
	for _, route := range g.listActiveRoutes() {
		isReady = isReady || route.isLive.Load()
	}
	return strings.ToLower(strings.TrimPrefix(state.String(), "GATEWAY_STATE_")), isReady && state != pb.GatewayState_GATEWAY_STATE_DRAINING
}

package gateway

import (
	"net/http"
	"slices"
	"strings"
	"time"
)

// maxElectionTime exceeds a usual failover, during which new connections would only add load.
const maxElectionTime = time.Second

// closeIfRepeatable makes response the last of its connection if the client is libcurl. That repeats a POST if a reused
// connection fails before a complete header line. Only a 1xx response could provide one, and nginx and Node.js fail on those.
func closeIfRepeatable(response http.ResponseWriter, request *http.Request) {
	if isLibcurl(request) {
		response.Header().Set("Connection", "close")
	}
}

// isLibcurl also recognizes libcurl by its default headers, because its callers choose the User-Agent.
// Most other libraries that send "Accept: */*" add Accept-Encoding or Connection.
func isLibcurl(request *http.Request) bool {
	header := request.Header
	return strings.Contains(request.UserAgent(), "curl/") ||
		header.Get("Accept") == "*/*" && header.Get("Accept-Encoding") == "" && header.Get("Connection") == ""
}

// closeIfLeaderless makes response the last of its connection if a cell has granted no credit
// for maxElectionTime. A load balancer can then give the client another gateway.
func (g *Gateway) closeIfLeaderless(response http.ResponseWriter) {
	now := g.getTime()
	if slices.ContainsFunc(g.listActiveRoutes(), func(r *route) bool { return now-time.Duration(r.lastGrantAt.Load()) >= maxElectionTime }) {
		response.Header().Set("Connection", "close")
	}
}

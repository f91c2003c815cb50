package objectstore

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// resultElementPattern matches the root of a listing, and of the responses that begin and complete a multipart upload.
var resultElementPattern = regexp.MustCompile(`<[\w:]*(ListBucket|ListObjects|ListVersions|MultipartUpload)`)

// errorPageClient fails a call that a proxy has answered with a 2xx status and a page of its own. The
// driver would take that page for a confirmed write, or for an empty listing.
type errorPageClient struct{ s3.HTTPClient }

func (c errorPageClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.HTTPClient.Do(request)
	query := request.URL.Query()
	hasResult := request.Method == http.MethodPost || query.Has("list-type") || query.Has("versions")
	if err != nil || response.StatusCode/100 != 2 || !hasResult && request.Method != http.MethodPut {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	if hasResult && !resultElementPattern.Match(body) || !hasResult && len(bytes.TrimSpace(body)) > 0 {
		return nil, fmt.Errorf("the response has status %d, but is no S3 result: %.100q", response.StatusCode, body)
	}
	if w, hasWatchdog := request.Context().Value(watchdogKey{}).(*watchdog); hasWatchdog && !hasResult && response.Header.Get("ETag") == "" {
		w.lacksETag.Store(true)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

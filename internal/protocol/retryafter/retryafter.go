// Package retryafter reads the Retry-After header of HTTP responses.
package retryafter

import (
	"net/http"
	"strconv"
	"time"
)

// Parse returns at most 0 without a valid Retry-After header.
func Parse(header http.Header) time.Duration {
	value := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	retryTime, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	if serviceTime, err := http.ParseTime(header.Get("Date")); err == nil {
		return retryTime.Sub(serviceTime)
	}
	return time.Until(retryTime)
}

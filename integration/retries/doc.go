// Package retries tests the listing and retrying of failed requests, and held stages, on real clusters.
package retries

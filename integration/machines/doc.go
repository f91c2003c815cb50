// Package machines tests workers that host several stages, on real processes. Its checks use only what the clients
// sent and received, what the handlers were called with, and the effect feed.
package machines

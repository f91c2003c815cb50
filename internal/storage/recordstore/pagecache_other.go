//go:build !linux

package recordstore

import "github.com/cockroachdb/pebble/v2/vfs"

// evictFromPageCache has an effect only on Linux.
func evictFromPageCache(vfs.File) error { return nil }

// startWriteback has an effect only on Linux.
func startWriteback(vfs.File, int64, int64) {}

//go:build gcs

package objectstore

// The build tag gcs adds this driver. It is off by default because every process pays
// for it in start-up time and memory; see journal/uploads.md.
import _ "gocloud.dev/blob/gcsblob" // registers its URL scheme

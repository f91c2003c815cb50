//go:build azure

package objectstore

// The build tag azure adds this driver. It is off by default because every process pays
// for it in start-up time and memory; see journal/uploads.md.
import _ "gocloud.dev/blob/azureblob" // registers its URL scheme

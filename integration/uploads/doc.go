// Package uploads tests large payloads, outputs and results on real clusters, with a
// directory and with SeaweedFS as the object store.
package uploads

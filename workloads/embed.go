// Package workloads embeds the standard workload files in the binary, so that
// commands can use them outside a checkout.
package workloads

import "embed"

// Files holds each workload as NAME.json.
//
//go:embed *.json
var Files embed.FS

// Package options tests the options of requests, and reads of their progress, on real clusters.
package options

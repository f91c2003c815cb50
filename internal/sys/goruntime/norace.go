//go:build !race

package goruntime

const hasRaceDetector = false

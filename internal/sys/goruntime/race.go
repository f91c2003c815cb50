//go:build race

package goruntime

const hasRaceDetector = true

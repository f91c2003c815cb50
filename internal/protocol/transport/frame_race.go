//go:build race

package transport

const poisonsFrames = true

//go:build !race

package transport

const poisonsFrames = false

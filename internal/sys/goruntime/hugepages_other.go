//go:build !linux

package goruntime

// AdviseHugePages has an effect only on Linux.
func AdviseHugePages([]byte) {}

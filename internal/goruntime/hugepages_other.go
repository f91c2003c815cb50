//go:build !linux

package goruntime

func adviseHugePages([]byte) {}

//go:build !linux

package stall

func readAffinity() func(index int) bool { return func(int) bool { return true } }

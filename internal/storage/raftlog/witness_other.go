//go:build !linux

package raftlog

import "errors"

// DefaultWitnessDirectory is empty, because only Linux has a memory-backed one by default.
const DefaultWitnessDirectory = ""

func checkMemoryBacked(string) error { return errors.New("a witness needs Linux") }

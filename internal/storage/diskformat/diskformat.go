// Package diskformat numbers the format of everything that a cell stores.
//
// The Raft log's segments, the ledger's state file and a backup's manifest each carry the version of the
// build that wrote them, and a build refuses a higher one. Any of the three can be the first file to hold
// a record that an earlier build would misread, so they share one number.
package diskformat

import (
	"errors"
	"fmt"
)

// Version changes whenever an earlier release could misread stored data. Every lower version stays readable.
const Version = 4

// ErrUnknown means that this build cannot read a file.
var ErrUnknown = errors.New("unknown disk format")

// Check returns ErrUnknown unless this build reads version, which subject carries.
func Check(subject string, version int) error {
	if version >= 1 && version <= Version {
		return nil
	}
	return fmt.Errorf("%w: %s has format version %d, and this build reads versions 1 to %d; use the release that wrote it, or a later one",
		ErrUnknown, subject, version, Version)
}

package ledger

import "math/rand/v2"

// sequenceMargin is more than one term can use: 2^56 requests take 2,000 years at
// a million per second.
const sequenceMargin = 1 << 56

// DrawFirstSequence returns the number from which a new leader counts the
// sequences of its request IDs.
//
// The term alone does not make an ID unique: a cell that is restored from a copy
// repeats the terms that followed the copy, and no stored counter can detect
// that. Two leaders of one term that number n requests together share an ID with
// a probability of about n / 2^63. Every sequence fits an int64, and is above
// those of releases that counted from 1.
func DrawFirstSequence() uint64 {
	// The operating system seeds the global generator of each process.
	return sequenceMargin + rand.Uint64N(1<<63-2*sequenceMargin)
}

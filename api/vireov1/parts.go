package vireov1

// Limits of a split.
const (
	// MaxPartCount limits Split.MaxParts.
	MaxPartCount     = 2000
	MaxPartNameBytes = 256
	// MaxInlinePartBytes limits the payloads of one request's parts outside the object store, and likewise their results.
	MaxInlinePartBytes = 4 << 20
)

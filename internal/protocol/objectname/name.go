// Package objectname defines the names of a cluster's objects, which are part of the disk format:
//
//	CLUSTER_ID/RESTORE_ID/CELL/STREAM_DIGEST/KEY_DIGEST-TERM-SEQUENCE-NONCE
//
// A name says which cell may remove the object, which stream may read it, and which
// request's state decides whether it is needed. The random nonce makes it unique, so
// nothing is ever overwritten. It holds no text of a client.
package objectname

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"example.com/vireo/internal/protocol/slot"
)

// Owner is the cell that may remove an object.
type Owner struct {
	ClusterID string
	RestoreID uint64
	Cell      uint32
}

// FormatPrefix returns what the names of the owner's objects, and no others, begin with.
func (o Owner) FormatPrefix() string {
	return fmt.Sprintf("%s/%d/%d/", o.ClusterID, o.RestoreID, o.Cell)
}

// Name identifies one object.
type Name struct {
	Owner
	Stream, Key slot.Digest
	// Term and Sequence are those of the request's ID. They are 0 for a payload, which is
	// written before the request has one.
	Term, Sequence uint64
	Nonce          uint64
}

// New returns an unused name for a payload.
func New(owner Owner, stream, key string) Name {
	return Name{Owner: owner, Stream: slot.Hash(stream, ""), Key: slot.Hash(stream, key), Nonce: rand.Uint64()}
}

// IsPayload is false for a stage's output.
func (n Name) IsPayload() bool { return n.Term == 0 }

// BelongsTo reports whether the object is one of stream's.
func (n Name) BelongsTo(clusterID, stream string) bool {
	return n.ClusterID == clusterID && n.Stream == slot.Hash(stream, "")
}

func (n Name) String() string {
	return fmt.Sprintf("%s%x/%x-%d-%d-%d", n.FormatPrefix(), n.Stream[:], n.Key[:], n.Term, n.Sequence, n.Nonce)
}

// Parse accepts only what String returns.
func Parse(text string) (name Name, isValid bool) {
	clusterID, rest, _ := strings.Cut(text, "/")
	fields := strings.Split(strings.ReplaceAll(rest, "-", "/"), "/")
	if len(fields) != 7 {
		return Name{}, false
	}
	// A field that does not parse fails the comparison at the end.
	parseNumber := func(field string) uint64 {
		number, _ := strconv.ParseUint(field, 10, 64)
		return number
	}
	parseDigest := func(field string) (digest slot.Digest) {
		decoded, _ := hex.DecodeString(field)
		copy(digest[:], decoded)
		return digest
	}
	name = Name{
		Owner:  Owner{ClusterID: clusterID, RestoreID: parseNumber(fields[0]), Cell: uint32(parseNumber(fields[1]))},
		Stream: parseDigest(fields[2]), Key: parseDigest(fields[3]),
		Term: parseNumber(fields[4]), Sequence: parseNumber(fields[5]), Nonce: parseNumber(fields[6]),
	}
	return name, name.String() == text
}

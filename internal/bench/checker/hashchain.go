package checker

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/vireo/internal/bench/history"
)

const wordBytes = 8

// hashChain rebuilds the outputs of the simulated stages from a document ID and
// one nonce per stage. It deliberately repeats the format that package simstage
// documents, so that a fault in that package cannot hide itself.
//
// It keeps the last execution that it built, because a request's effects are
// normally prefixes of its result.
type hashChain struct {
	payloadBytes int
	outputBytes  []uint32 // by stage

	documentID uint64
	// route has bit i set if the document passes stage i.
	route   uint32
	nonces  []byte
	digests []uint64 // one for each nonce
	input   []byte   // the payload, followed by the last stage's output
	output  []byte   // the suffix of input
}

func newHashChain(header *history.Header) *hashChain {
	h := &hashChain{payloadBytes: int(header.PayloadBytes), outputBytes: header.OutputBytes}
	h.route = 1<<len(header.Stages) - 1
	if len(h.outputBytes) == 0 {
		h.outputBytes = slices.Repeat([]uint32{header.PayloadBytes}, len(header.Stages))
	}
	return h
}

// selectRoute applies to the later calls.
func (h *hashChain) selectRoute(route uint32) {
	if route != h.route {
		h.route, h.nonces = route, nil
	}
}

func (h *hashChain) isOnRoute(stage int) bool { return h.route&(1<<stage) != 0 }

// isRightResult reports whether the result with this header and XXH64 digest is
// the output of some execution of the whole route on the document.
func (h *hashChain) isRightResult(documentID uint64, header []byte, digest uint64) bool {
	return h.isRightHeader(documentID, bits.Len32(h.route)-1, header) && xxhash.Sum64(h.output) == digest
}

// isRightHeader reports whether header starts the stage's output in some execution.
func (h *hashChain) isRightHeader(documentID uint64, stage int, header []byte) bool {
	if len(header) != wordBytes*(stage+2) || !h.isOnRoute(stage) {
		return false
	}
	for earlier := range stage {
		if !h.isOnRoute(earlier) && binary.LittleEndian.Uint64(header[wordBytes*(earlier+1):]) != 0 {
			return false
		}
	}
	if nonces := header[wordBytes:]; documentID != h.documentID || !bytes.HasPrefix(h.nonces, nonces) {
		h.execute(documentID, nonces)
	}
	return h.digests[stage] == binary.LittleEndian.Uint64(header)
}

func (h *hashChain) execute(documentID uint64, nonces []byte) {
	h.documentID, h.nonces, h.digests = documentID, nonces, h.digests[:0]
	h.input = binary.LittleEndian.AppendUint64(h.input[:0], documentID)
	h.input = appendPadding(h.input, h.payloadBytes, documentID)
	payloadEnd := len(h.input)
	for end := wordBytes; end <= len(nonces); end += wordBytes {
		digest := xxhash.Sum64(h.input)
		if h.digests = append(h.digests, digest); !h.isOnRoute(len(h.digests) - 1) {
			continue
		}
		h.input = binary.LittleEndian.AppendUint64(h.input[:payloadEnd], digest)
		h.input = append(h.input, nonces[:end]...)
		h.input = appendPadding(h.input, payloadEnd+int(h.outputBytes[len(h.digests)-1]), digest^binary.LittleEndian.Uint64(nonces[end-wordBytes:]))
	}
	h.output = h.input[payloadEnd:]
}

// appendPadding extends prefix to length with the SplitMix64 words of state.
func appendPadding(prefix []byte, length int, state uint64) []byte {
	length = max(length, len(prefix))
	for len(prefix) < length {
		state += 0x9e3779b97f4a7c15
		word := (state ^ state>>30) * 0xbf58476d1ce4e5b9
		word = (word ^ word>>27) * 0x94d049bb133111eb
		prefix = binary.LittleEndian.AppendUint64(prefix, word^word>>31)
	}
	return prefix[:length]
}

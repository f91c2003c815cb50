package checker

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "example.com/vireo/api/vireov1"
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
	// route has bit i set if the document passes stage i. order lists those stages, and may list others.
	route   uint32
	order   []uint32
	nonces  []byte
	digests [pb.MaxStageCount]uint64 // by stage
	input   []byte                   // the payload, followed by the last stage's output
	output  []byte                   // the suffix of input
}

func newHashChain(header *history.Header) *hashChain {
	h := &hashChain{payloadBytes: int(header.PayloadBytes), outputBytes: header.OutputBytes}
	h.selectRoute(math.MaxUint32, listAllStages(header))
	if len(h.outputBytes) == 0 {
		h.outputBytes = slices.Repeat([]uint32{header.PayloadBytes}, len(header.Stages))
	}
	return h
}

// selectRoute makes the later calls use those stages of route that order lists.
func (h *hashChain) selectRoute(route uint32, order []uint32) {
	var listed uint32
	for _, stage := range order {
		listed |= 1 << stage
	}
	if route&listed != h.route || !slices.Equal(order, h.order) {
		h.route, h.order, h.nonces = route&listed, order, nil
	}
}

func (h *hashChain) isOnRoute(stage int) bool { return h.route&(1<<stage) != 0 }

// isRightResult reports whether the result with this header and XXH64 digest is
// the output of some execution of the whole route on the document.
func (h *hashChain) isRightResult(documentID uint64, header []byte, digest uint64) bool {
	for _, stage := range slices.Backward(h.order) {
		if h.isOnRoute(int(stage)) {
			return h.isRightHeader(documentID, int(stage), header) && xxhash.Sum64(h.output) == digest
		}
	}
	return false
}

// isRightHeader reports whether header starts the stage's output in some execution.
func (h *hashChain) isRightHeader(documentID uint64, stage int, header []byte) bool {
	var executed uint32
	for _, earlier := range h.order[:slices.Index(h.order, uint32(stage))+1] {
		executed |= h.route & (1 << earlier)
	}
	nonceCount := bits.Len32(executed)
	if len(header) != wordBytes*(nonceCount+1) || !h.isOnRoute(stage) {
		return false
	}
	for other := range nonceCount {
		if executed&(1<<other) == 0 && binary.LittleEndian.Uint64(header[wordBytes*(other+1):]) != 0 {
			return false
		}
	}
	if nonces := header[wordBytes:]; documentID != h.documentID || !bytes.HasPrefix(h.nonces, nonces) {
		h.execute(documentID, nonces)
	}
	return h.digests[stage] == binary.LittleEndian.Uint64(header)
}

// execute follows the route up to the first stage that has no nonce.
func (h *hashChain) execute(documentID uint64, nonces []byte) {
	h.documentID, h.nonces = documentID, nonces
	h.input = binary.LittleEndian.AppendUint64(h.input[:0], documentID)
	h.input = appendPadding(h.input, h.payloadBytes, documentID)
	payloadEnd, end := len(h.input), 0
	var executedNonces [wordBytes * pb.MaxStageCount]byte
	for _, stage := range h.order {
		start := wordBytes * int(stage)
		if !h.isOnRoute(int(stage)) {
			continue
		} else if start >= len(nonces) {
			break
		}
		copy(executedNonces[start:][:wordBytes], nonces[start:])
		end = max(end, start+wordBytes)
		digest := xxhash.Sum64(h.input)
		h.digests[stage] = digest
		h.input = binary.LittleEndian.AppendUint64(h.input[:payloadEnd], digest)
		h.input = append(h.input, executedNonces[:end]...)
		h.input = appendPadding(h.input, payloadEnd+int(h.outputBytes[stage]), digest^binary.LittleEndian.Uint64(nonces[end-wordBytes:]))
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

package predictor

import (
	"math"
	"math/bits"
	"slices"
	"strings"
)

const (
	// knotCount sizes carry a cost: 0 bytes, then 1 KiB to 1 GiB in factors of 4.
	knotCount     = 12
	firstKnotBits = 10
	maxSizeBytes  = 1 << (firstKnotBits + 2*(knotCount-2))

	// inputOffsetBytes keeps differences between short inputs from looking large.
	inputOffsetBytes = 256

	// typeSlotCount includes slot 0, which all types without a slot share.
	typeSlotCount    = 12
	maxTypeNameBytes = 255
	// typeEpochUses is the number of documents over which type frequencies are compared.
	typeEpochUses = 4096
	// maxTypeCandidates bounds the types without a slot that are counted in one epoch.
	maxTypeCandidates = 256
	// minTypeUses is the count in one epoch from which a type can take a slot.
	minTypeUses = 4
)

// Document is a size, a type and a stream, reduced to table indexes.
type Document struct {
	// weight in [0, 1] interpolates between knot and knot+1.
	weight float64
	// sizeRank is knot + weight - centerKnot.
	sizeRank float64
	// inputLog is about the logarithm of the stage input's length, or 0 if that is unknown.
	inputLog float64
	documentIndexes
}

// documentIndexes is a separate struct because the compiler keeps one in registers only up to four fields.
type documentIndexes struct {
	// class is an index in classTable.classes.
	class    uint32
	knot     uint8
	typeSlot uint8
}

func newDocument(sizeBytes int64, typeSlot uint8) Document {
	size := min(max(sizeBytes, 0), maxSizeBytes-1)
	knot := (bits.Len64(uint64(size)>>firstKnotBits) + 1) / 2
	lower, upper := knotSize(knot), knotSize(knot+1)
	weight := float64(size-lower) / float64(upper-lower)
	indexes := documentIndexes{knot: uint8(knot), typeSlot: typeSlot}
	return Document{weight: weight, sizeRank: float64(knot-centerKnot) + weight, documentIndexes: indexes}
}

func knotSize(knot int) int64 {
	if knot == 0 {
		return 0
	}
	return 1 << (firstKnotBits + 2*(knot-1))
}

// WithInput returns d with the length of its input at one stage. The output of
// an earlier stage, such as extracted text, can predict a cost that the
// document's size does not.
func (d Document) WithInput(inputBytes int) Document {
	// A float's bits are a piecewise linear approximation of its logarithm.
	const mantissaScale, exponentBias = 1 << 23, 127
	d.inputLog = (float64(math.Float32bits(float32(max(inputBytes, 0)+inputOffsetBytes)))/mantissaScale - exponentBias) * math.Ln2
	return d
}

// typeNames is indexed by slot, and empty for an unassigned one.
type typeNames [typeSlotCount]string

// findSlot returns 0 for a type without a slot.
func (n *typeNames) findSlot(name string) uint8 { return uint8(max(slices.Index(n[:], name), 0)) }

// typeTable gives the most frequent document types a slot each. Clients choose
// the type names, so a rare type must not keep a slot from a frequent one.
type typeTable struct {
	names typeNames
	// uses is halved and candidates is cleared at the end of each epoch.
	uses       [typeSlotCount]int
	candidates map[string]int
	epochUses  int
}

func newTypeTable() typeTable {
	return typeTable{candidates: map[string]int{}}
}

// recordUse returns the slot of name, and whether this call assigned it.
func (t *typeTable) recordUse(name string) (slot uint8, reassigned bool) {
	t.epochUses++
	if t.epochUses == typeEpochUses {
		t.epochUses = 0
		clear(t.candidates)
		for i := range t.uses {
			t.uses[i] /= 2
		}
	}
	slot = t.names.findSlot(name)
	if slot > 0 || name == "" {
		t.uses[slot]++
		return slot, false
	}
	count := t.candidates[name] + 1
	if len(name) > maxTypeNameBytes || (count == 1 && len(t.candidates) == maxTypeCandidates) {
		return 0, false
	}
	name = strings.Clone(name) // it may alias a whole message
	t.candidates[name] = count
	slot = t.findLeastUsedSlot()
	if count < minTypeUses || count <= 2*t.uses[slot] {
		return 0, false
	}
	delete(t.candidates, name)
	t.names[slot], t.uses[slot] = name, count
	return slot, true
}

func (t *typeTable) findLeastUsedSlot() uint8 {
	least := uint8(1)
	for slot := least; slot < typeSlotCount; slot++ {
		if t.names[slot] == "" {
			return slot
		}
		if t.uses[slot] < t.uses[least] {
			least = slot
		}
	}
	return least
}

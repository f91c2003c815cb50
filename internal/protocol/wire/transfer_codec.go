package wire

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"unsafe"

	pb "example.com/vireo/api/vireov1"
)

// A Transfer has this encoding instead of protobuf's. It is about a third smaller without the payloads, and its
// decoder allocates for each slabItemCount items, where protobuf's allocates at least four times for each item.
//
//	transfer = stage, sequence, needs_acknowledgement, item count, item...
//	item     = mask, difference..., capability, route, timings, (stage, length, data) of each effect, input, accept, type, rare fields
//
// The bits of mask select the scalars that differ from those of the previous item, and each difference is a zigzag
// varint. capability has 8 bytes, the rare fields are an Item in protobuf, and all other numbers are unsigned varints.

// The indexes of an item's scalars. Those that differ most often come first, which keeps mask short.
const (
	scalarSequence = iota
	scalarTotalTime
	scalarEarlierWait
	scalarPlannedSlack
	scalarResultSlack
	scalarDueClock
	scalarSizeBytes
	scalarStream
	scalarAcceptLength
	scalarTypeLength
	scalarInputLength
	scalarTier
	scalarCell
	scalarTerm
	scalarKind
	scalarBase
	scalarStep
	scalarRouteLength
	scalarTimingLength
	scalarEffectCount
	scalarTransit
	scalarNonce
	scalarIsResent
	scalarLacksPayload
	scalarRareLength
	scalarShorterDeadline
	scalarCount
)

const (
	capabilityBytes = 8
	// slabItemCount items share their allocations, so one that waits keeps the others in memory.
	slabItemCount = 16
)

var errMalformedTransfer = errors.New("the transfer is malformed")

type itemScalars [scalarCount]int64

func (s *itemScalars) readItem(item *Item) {
	s[scalarKind], s[scalarCell], s[scalarTerm], s[scalarSequence] = int64(item.Kind), int64(item.Cell), int64(item.Term), int64(item.Sequence)
	s[scalarBase], s[scalarStep], s[scalarNonce], s[scalarIsResent] = int64(item.Base), int64(item.Step), int64(item.Nonce), encodeBool(item.IsResent)
	s[scalarTotalTime], s[scalarEarlierWait], s[scalarShorterDeadline] = item.TotalTimeUs, item.EarlierWaitUs, item.ShorterDeadlineUs
	s[scalarPlannedSlack], s[scalarResultSlack] = item.PlannedSlackUs, item.ResultSlackUs
	s[scalarStream], s[scalarTier], s[scalarSizeBytes] = int64(item.Stream), int64(item.Tier), item.SizeBytes
	s[scalarDueClock], s[scalarTransit], s[scalarLacksPayload] = item.DueClockUs, item.TransitUs, encodeBool(item.LacksPayload)
	s[scalarRouteLength], s[scalarTimingLength], s[scalarEffectCount] = int64(len(item.Route)), int64(len(item.Timings)), int64(len(item.Effects))
	s[scalarInputLength], s[scalarAcceptLength], s[scalarTypeLength] = int64(len(item.Input)), int64(len(item.Accept)), int64(len(item.Type))
	s[scalarRareLength] = int64(item.selectRareFields().SizeVT())
}

// writeItem leaves out the lengths.
func (s *itemScalars) writeItem(item *Item) {
	item.Kind, item.Cell, item.Term, item.Sequence = ItemKind(s[scalarKind]), uint32(s[scalarCell]), uint64(s[scalarTerm]), uint64(s[scalarSequence])
	item.Base, item.Step, item.Nonce, item.IsResent = uint32(s[scalarBase]), uint32(s[scalarStep]), uint64(s[scalarNonce]), s[scalarIsResent] != 0
	item.TotalTimeUs, item.EarlierWaitUs, item.ShorterDeadlineUs = s[scalarTotalTime], s[scalarEarlierWait], s[scalarShorterDeadline]
	item.PlannedSlackUs, item.ResultSlackUs = s[scalarPlannedSlack], s[scalarResultSlack]
	item.Stream, item.Tier, item.SizeBytes = uint32(s[scalarStream]), uint32(s[scalarTier]), s[scalarSizeBytes]
	item.DueClockUs, item.TransitUs, item.LacksPayload = s[scalarDueClock], s[scalarTransit], s[scalarLacksPayload] != 0
}

// findDifferences returns the mask of the scalars that differ from those of previous.
func (s *itemScalars) findDifferences(previous *itemScalars) (mask uint64) {
	for index := scalarCount - 1; index >= 0; index-- {
		mask = mask<<1 | uint64(encodeBool(s[index] != previous[index]))
	}
	return mask
}

// selectRareFields returns nil for the usual item, which has none.
func (i *Item) selectRareFields() *Item {
	if i.Retry == nil && i.Failure == nil && i.ResumePoint == nil && i.IntentOwner == nil && !i.IsUnstarted {
		return nil
	}
	return &Item{Retry: i.Retry, Failure: i.Failure, ResumePoint: i.ResumePoint, IntentOwner: i.IntentOwner, IsUnstarted: i.IsUnstarted}
}

func encodeBool(value bool) int64 {
	if value {
		return 1
	}
	return 0
}

func encodeZigzag(value int64) uint64 { return uint64(value<<1) ^ uint64(value>>63) }

func decodeZigzag(value uint64) int64 { return int64(value>>1) ^ -int64(value&1) }

func countVarintBytes(value uint64) int { return (9*bits.Len64(value) + 64) / 64 }

func countListBytes(values []uint32) (sizeBytes int) {
	for _, value := range values {
		sizeBytes += countVarintBytes(uint64(value))
	}
	return sizeBytes
}

func (t *Transfer) listHeader() [4]uint64 {
	return [...]uint64{uint64(t.Stage), t.Sequence, uint64(encodeBool(t.NeedsAcknowledgement)), uint64(len(t.Items))}
}

// SizeVT returns the size of the encoding.
func (t *Transfer) SizeVT() (sizeBytes int) {
	if t == nil {
		return 0
	}
	for _, value := range t.listHeader() {
		sizeBytes += countVarintBytes(value)
	}
	var storage [2]itemScalars
	current, previous := &storage[0], &storage[1]
	for _, item := range t.Items {
		current.readItem(item)
		mask := current.findDifferences(previous)
		sizeBytes += countVarintBytes(mask) + capabilityBytes + countListBytes(item.Route) + countListBytes(item.Timings)
		for ; mask != 0; mask &= mask - 1 {
			index := bits.TrailingZeros64(mask)
			sizeBytes += countVarintBytes(encodeZigzag(current[index] - previous[index]))
		}
		for _, effect := range item.Effects {
			sizeBytes += countVarintBytes(uint64(effect.Stage)) + countVarintBytes(uint64(len(effect.Data))) + len(effect.Data)
		}
		sizeBytes += len(item.Input) + len(item.Accept) + len(item.Type) + int(current[scalarRareLength])
		current, previous = previous, current
	}
	return sizeBytes
}

// MarshalToSizedBufferVT encodes t at the end of buffer, as the generated encoders do, and returns its size. Those fill
// buffer from its end, so its start is free. Encoding there and moving the result is cheaper than computing the size again.
func (t *Transfer) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	encoded := buffer[:0:len(buffer)]
	for _, value := range t.listHeader() {
		encoded = binary.AppendUvarint(encoded, value)
	}
	var storage [2]itemScalars
	current, previous := &storage[0], &storage[1]
	for _, item := range t.Items {
		current.readItem(item)
		mask := current.findDifferences(previous)
		for encoded = binary.AppendUvarint(encoded, mask); mask != 0; mask &= mask - 1 {
			index := bits.TrailingZeros64(mask)
			encoded = binary.AppendUvarint(encoded, encodeZigzag(current[index]-previous[index]))
		}
		encoded = appendItemContent(encoded, item)
		current, previous = previous, current
	}
	return copy(buffer[len(buffer)-len(encoded):], encoded), nil
}

func appendItemContent(encoded []byte, item *Item) []byte {
	encoded = binary.LittleEndian.AppendUint64(encoded, item.Capability)
	encoded = appendList(appendList(encoded, item.Route), item.Timings)
	for _, effect := range item.Effects {
		encoded = binary.AppendUvarint(encoded, uint64(effect.Stage))
		encoded = append(binary.AppendUvarint(encoded, uint64(len(effect.Data))), effect.Data...)
	}
	encoded = append(append(append(encoded, item.Input...), item.Accept...), item.Type...)
	if rare := item.selectRareFields(); rare != nil {
		encoded = append(encoded, encodeMessage(rare)...)
	}
	return encoded
}

func appendList(encoded []byte, values []uint32) []byte {
	for _, value := range values {
		encoded = binary.AppendUvarint(encoded, uint64(value))
	}
	return encoded
}

// UnmarshalVTUnsafe replaces the content of t. The bytes and strings of its items alias encoded.
func (t *Transfer) UnmarshalVTUnsafe(encoded []byte) error {
	decoder := itemDecoder{encoded: encoded}
	t.Stage, t.Sequence, t.NeedsAcknowledgement = uint32(decoder.readVarint()), decoder.readVarint(), decoder.readVarint() != 0
	t.Items = make([]*Item, decoder.checkLength(int64(decoder.readVarint()), capabilityBytes))
	var slab []Item
	for index := 0; index < len(t.Items) && !decoder.hasFailed; index++ {
		if len(slab) == 0 {
			slab = make([]Item, min(len(t.Items)-index, slabItemCount))
		}
		decoder.slabLength = len(slab)
		t.Items[index], slab = &slab[0], slab[1:]
		decoder.readItem(t.Items[index])
	}
	if decoder.hasFailed || decoder.offset != len(encoded) {
		t.Items = nil
		return errMalformedTransfer
	}
	return nil
}

// itemDecoder returns zeros and empty values once hasFailed is set.
type itemDecoder struct {
	encoded   []byte
	offset    int
	hasFailed bool
	scalars   itemScalars
	// slabLength is the number of items, from the current one on, that may share an allocation. The
	// slices below are the unused parts of such allocations.
	slabLength     int
	numbers        []uint32
	effects        []StageEffect
	effectPointers []*StageEffect
}

func (d *itemDecoder) readItem(item *Item) {
	scalars := &d.scalars
	mask := d.readVarint()
	if mask >= 1<<scalarCount {
		d.fail()
		return
	}
	for ; mask != 0; mask &= mask - 1 {
		scalars[bits.TrailingZeros64(mask)] += decodeZigzag(d.readVarint())
	}
	scalars.writeItem(item)
	if capability := d.readBytes(capabilityBytes); capability != nil {
		item.Capability = binary.LittleEndian.Uint64(capability)
	}
	d.readLists(item, d.checkLength(scalars[scalarRouteLength], 1), d.checkLength(scalars[scalarTimingLength], 1))
	if count := d.checkLength(scalars[scalarEffectCount], 2); count > 0 {
		effects := takeFromSlab(&d.effects, count, d.slabLength)
		item.Effects = takeFromSlab(&d.effectPointers, count, d.slabLength)
		for index := range effects {
			effect := &effects[index]
			effect.Stage = uint32(d.readVarint())
			effect.Data, item.Effects[index] = d.readBytes(int64(d.readVarint())), effect
		}
	}
	item.Input, item.Accept = d.readBytes(scalars[scalarInputLength]), d.readBytes(scalars[scalarAcceptLength])
	name := d.readBytes(scalars[scalarTypeLength])
	item.Type = unsafe.String(unsafe.SliceData(name), len(name))
	if rare := d.readBytes(scalars[scalarRareLength]); rare != nil && item.UnmarshalVTUnsafe(rare) != nil {
		d.fail()
	}
}

// readLists leaves room for the timings of the item's route, so that Advance allocates none.
func (d *itemDecoder) readLists(item *Item, routeLength, timingLength int) {
	numbers := takeFromSlab(&d.numbers, routeLength+timingLength+min(routeLength, pb.MaxStageIDCount)*timingFieldCount, d.slabLength)
	for index := range routeLength + timingLength {
		numbers[index] = uint32(d.readVarint())
	}
	if routeLength > 0 {
		item.Route = numbers[:routeLength:routeLength]
	}
	if len(numbers) > 0 {
		item.Timings = numbers[routeLength:][:timingLength]
	}
}

// takeFromSlab returns count zero elements without spare capacity. If slab is too short, it allocates
// them for each of itemCount items, unless count is unusually high.
func takeFromSlab[T any](slab *[]T, count, itemCount int) []T {
	const maxSharedCount = 256
	if count > maxSharedCount {
		return make([]T, count)
	}
	if len(*slab) < count {
		*slab = make([]T, count*itemCount)
	}
	taken := (*slab)[:count:count]
	*slab = (*slab)[count:]
	return taken
}

func (d *itemDecoder) fail() { d.offset, d.hasFailed = len(d.encoded), true }

// checkLength returns count if that many elements of at least minBytes can follow.
func (d *itemDecoder) checkLength(count int64, minBytes int) int {
	if uint64(count) > uint64((len(d.encoded)-d.offset)/minBytes) {
		d.fail()
		return 0
	}
	return int(count)
}

func (d *itemDecoder) readVarint() uint64 {
	value, sizeBytes := binary.Uvarint(d.encoded[d.offset:])
	if sizeBytes <= 0 {
		d.fail()
		return 0
	}
	d.offset += sizeBytes
	return value
}

// readBytes returns nil for a length of 0, and otherwise a slice without spare capacity.
func (d *itemDecoder) readBytes(length int64) []byte {
	start := d.offset
	count := d.checkLength(length, 1)
	if count == 0 {
		return nil
	}
	d.offset += count
	return d.encoded[start:d.offset:d.offset]
}

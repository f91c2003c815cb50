package wire

import (
	"bytes"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// partListPrefix begins the fourth form of an output, which an encoded PartList follows.
const partListPrefix = outputMarker + "P"

// EncodePartList returns the form in which list travels as an output or an input.
func EncodePartList(list *PartList) []byte {
	return slices.Concat([]byte(partListPrefix), encodeMessage(list))
}

// IsPartList reports whether encoded has the form of EncodePartList.
func IsPartList(encoded []byte) bool {
	return len(encoded) >= len(partListPrefix) && string(encoded[:len(partListPrefix)]) == partListPrefix
}

// DecodePartList reverses EncodePartList, and returns nil for any other output. The list aliases encoded.
func DecodePartList(encoded []byte) *PartList {
	if !IsPartList(encoded) {
		return nil
	}
	list := &PartList{}
	if list.UnmarshalVTUnsafe(encoded[len(partListPrefix):]) != nil {
		return nil
	}
	return list
}

// SetInput takes the form in which an input travels, and aliases it.
func (c *Checkpoint) SetInput(encoded []byte) {
	if IsPartList(encoded) {
		c.PartList = bytes.TrimPrefix(encoded, []byte(partListPrefix))
		return
	}
	c.Input, c.InputObject = DecodeOutput(encoded)
}

// EncodeInput reverses SetInput. c may be nil.
func (c *Checkpoint) EncodeInput() []byte {
	if list := c.GetPartList(); len(list) > 0 {
		return slices.Concat([]byte(partListPrefix), list)
	}
	return EncodeOutput(c.GetInput(), c.GetInputObject())
}

// DecodePartList returns nil unless the input is a list of parts. c may be nil.
func (c *Checkpoint) DecodePartList() *PartList {
	if len(c.GetPartList()) == 0 {
		return nil
	}
	return DecodePartList(c.EncodeInput())
}

// ReplaceResumeInput takes the part_list of the last checkpoint of a failed part, and returns a copy whose resume point has input.
func ReplaceResumeInput(encodedList, input []byte) []byte {
	list := (&Checkpoint{PartList: encodedList}).DecodePartList()
	if len(list.GetParts()) == 0 || list.Parts[0].ResumePoint == nil {
		return encodedList
	}
	list.Parts[0].ResumePoint.Input = input
	return encodeMessage(list)
}

// ListObjects returns the objects that the input refers to. c may be nil.
func (c *Checkpoint) ListObjects() []*pb.Object {
	list := c.DecodePartList()
	objects := []*pb.Object{c.GetInputObject(), list.GetRemainder().GetObject()}
	for _, part := range list.GetParts() {
		objects = append(objects, part.Object, part.ResumePoint.GetInputObject())
	}
	return slices.DeleteFunc(objects, func(object *pb.Object) bool { return object == nil })
}

// IsOpenAt reports whether a request with this input at step waits for its parts. l may be nil.
func (l *PartList) IsOpenAt(step uint32) bool { return step < l.GetJoinStep() }

// CountBytes returns the size of the parts' contents, outside the object store and in total.
func (l *PartList) CountBytes() (inlineBytes, totalBytes int64) {
	for _, part := range l.Parts {
		inlineBytes += part.CountInlineBytes()
		totalBytes += part.CountInlineBytes() + part.Object.GetSizeBytes()
	}
	return inlineBytes, totalBytes
}

// CountInlineBytes returns the size of the content, also if that is omitted.
func (p *Part) CountInlineBytes() int64 { return int64(len(p.Content)) + p.OmittedBytes }

// ComputeInlineLimit returns the size above which the content of one of partCount parts goes to the object store.
func ComputeInlineLimit(partCount int) int {
	return min(pb.MaxPayloadBytes, pb.MaxInlinePartBytes/max(partCount, 1))
}

// GetOwnerID returns the ID of the request that a part belongs to, or else that of a.
func (a *Accept) GetOwnerID() *pb.RequestID {
	if a.Part != nil {
		return a.Part.ParentId
	}
	return a.Id
}

// MergeTimings returns packed with every timing that other has. It modifies neither.
func MergeTimings(packed, other []uint32) []uint32 {
	merged := slices.Clone(packed)
	for id := range uint32(len(other) / timingFieldCount) {
		if HasTiming(other, id) {
			merged = CopyTiming(merged, other, id)
		}
	}
	return merged
}

// CopyTiming overwrites the timing with id in packed by that in source, or by zeros if that has none. It returns packed, which it may extend.
func CopyTiming(packed, source []uint32, id uint32) []uint32 {
	start := int(id) * timingFieldCount
	packed = append(packed, make([]uint32, max(start+timingFieldCount-len(packed), 0))...)
	timing := packed[start:][:timingFieldCount]
	clear(timing)
	copy(timing, source[min(start, len(source)):])
	return packed
}

// HasFurtherTiming reports whether packed has entered the stage with id while other has not, or has its result while other has none.
func HasFurtherTiming(packed, other []uint32, id uint32) bool {
	const batchSizeIndex = 3
	hasResult := func(timings []uint32) bool { return timings[int(id)*timingFieldCount+batchSizeIndex] > 0 }
	return HasTiming(packed, id) && (!HasTiming(other, id) || hasResult(packed) && !hasResult(other))
}

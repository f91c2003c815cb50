package wire

import "example.com/vireo/internal/sys/prefetch"

// This file lets a link queue and encode the messages that carry items without a chain
// of cache misses per item. Each loop loads what the next one dereferences.

// itemOverheadBytes is about the size of an encoded item without its accept and input.
const itemOverheadBytes = 128

// PrefetchItems loads items and their lists, but not their payloads.
func PrefetchItems(items []*Item) {
	for _, item := range items {
		prefetch.Object(item)
	}
	for _, item := range items {
		prefetch.String(item.Type)
		prefetch.Slice(item.Route)
		prefetch.Slice(item.Timings)
		prefetch.Slice(item.Effects)
	}
	for _, item := range items {
		for _, effect := range item.Effects {
			prefetch.Object(effect)
		}
	}
}

// PrefetchPayloads loads the bytes that items refer to. Call PrefetchItems first.
func PrefetchPayloads(items []*Item) {
	for _, item := range items {
		prefetch.Slice(item.Accept)
		prefetch.Slice(item.Input)
		for _, effect := range item.Effects {
			prefetch.Slice(effect.Data)
		}
	}
}

// EstimateSize leaves out the effects, which an outbox counts against its own limit.
func (m *DispatchMessage) EstimateSize() int {
	if m.Transfer == nil {
		return m.SizeVT()
	}
	sizeBytes := len(m.Transfer.Items) * itemOverheadBytes
	for _, item := range m.Transfer.Items {
		sizeBytes += len(item.Accept) + len(item.Input)
	}
	return sizeBytes
}

// Prefetch loads what the encoder reads.
func (m *DispatchMessage) Prefetch() {
	PrefetchItems(m.Transfer.GetItems())
	PrefetchPayloads(m.Transfer.GetItems())
}

// EstimateSize leaves out the effects to forward, which are at most MaxForwardedBytes.
func (m *ToWorker) EstimateSize() int {
	if m.Batch == nil {
		return m.SizeVT()
	}
	sizeBytes := len(m.Batch.Accepts) * itemOverheadBytes
	for index, accept := range m.Batch.Accepts {
		sizeBytes += len(accept) + len(m.Batch.Inputs[index])
	}
	return sizeBytes
}

// Prefetch loads what the encoder reads.
func (m *ToWorker) Prefetch() {
	for index, accept := range m.Batch.GetAccepts() {
		prefetch.Slice(accept)
		prefetch.Slice(m.Batch.Inputs[index])
	}
	for _, forwarding := range m.Batch.GetForwardings() {
		PrefetchItems(forwarding.Transfer.Items)
		PrefetchPayloads(forwarding.Transfer.Items)
	}
}

// Prefetch loads what the encoder reads.
func (m *ToGateway) Prefetch() {
	for _, reply := range m.Replies {
		prefetch.Object(reply)
	}
	for _, reply := range m.Replies {
		prefetch.Slice(reply.Outcome)
	}
}

// EstimateSize leaves out the replies' errors, which are short.
func (m *ToGateway) EstimateSize() int {
	if len(m.Replies) == 0 {
		return m.SizeVT()
	}
	sizeBytes := len(m.Replies) * itemOverheadBytes
	for _, reply := range m.Replies {
		sizeBytes += len(reply.Outcome)
	}
	return sizeBytes
}

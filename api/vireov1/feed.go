package vireov1

// FindSink returns the sink called name, or nil if it is not registered.
func (status *FeedStatus) FindSink(name string) *Sink {
	for _, sink := range status.GetSinks() {
		if sink.Name == name {
			return sink
		}
	}
	return nil
}

// FindGap returns the gap that holds offset, or nil.
func (status *FeedStatus) FindGap(offset uint64) *FeedGap {
	for _, gap := range status.GetGaps() {
		if gap.StartOffset <= offset && offset < gap.EndOffset {
			return gap
		}
	}
	return nil
}

// CountFrom returns the number of effects from offset to the end of the feed.
func (status *FeedStatus) CountFrom(offset uint64) uint64 {
	count := status.GetEndOffset() - min(offset, status.GetEndOffset())
	for _, gap := range status.GetGaps() {
		count -= gap.EndOffset - min(max(offset, gap.StartOffset), gap.EndOffset)
	}
	return count
}

package vireov1

// FindHighestOffset returns the offset of the instance that has acknowledged the most, or the sink's if it has none.
func (sink *Sink) FindHighestOffset() uint64 {
	offset := sink.GetOffset()
	for _, instance := range sink.GetInstances() {
		offset = max(offset, instance.Offset)
	}
	return offset
}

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

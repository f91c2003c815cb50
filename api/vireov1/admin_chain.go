package vireov1

// Follows reports whether the request's chain was derived from the version of current, and may replace it.
func (request *ApplyChainRequest) Follows(current *Chain) bool {
	if request.IsCopy && request.PreviousVersion != 0 {
		return request.PreviousVersion == current.Version && request.Chain.Version > current.Version
	}
	return request.Chain.Version == current.Version+1
}

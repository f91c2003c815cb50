package ledger

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// KeptSpace is an immutable measurement of the kept failures in Pebble's files.
type KeptSpace struct {
	totalBytes, reservedBytes int64
	streamBytes               map[string]int64
}

// GetKeptSpace returns nil or the last measurement.
func (l *Ledger) GetKeptSpace() *KeptSpace { return l.progress.keptSpace.Load() }

// HasRoom reports whether a disk with freeBytes has room for the failures of further requests of stream.
//
// Of the space that neither the reserve nor other data takes, one stream's failures may have a fifth, and those of
// all streams a third. A few fit regardless, so other data or other streams' failures refuse no healthy stream.
func (s *KeptSpace) HasRoom(stream string, freeBytes int64) bool {
	if s == nil {
		return true
	}
	spareBytes, streamBytes := freeBytes-s.reservedBytes, s.streamBytes[stream]
	return streamBytes <= s.reservedBytes/32 || streamBytes <= spareBytes/4 && s.totalBytes <= spareBytes/2
}

// HasRoomForInputs reports whether a further failure may keep what its stages have produced, which its accept has not reserved.
// That holds until all failures have half of the space, which leaves room for their retries.
func (s *KeptSpace) HasRoomForInputs(freeBytes int64) bool {
	return s == nil || s.totalBytes <= max(freeBytes-s.reservedBytes, s.reservedBytes/8)
}

// CountSpareBytes returns the part of freeBytes that the reserve leaves, and the size of that reserve.
func (s *KeptSpace) CountSpareBytes(freeBytes int64) (spareBytes, reservedBytes int64) {
	if s == nil {
		return freeBytes, 0
	}
	return freeBytes - s.reservedBytes, s.reservedBytes
}

// measureKeptSpace measures each stream only if the total has changed.
func (e *engine) measureKeptSpace(chain *pb.Chain, reservedBytes uint64) {
	next := &KeptSpace{totalBytes: e.estimateKeptBytes(nil), reservedBytes: int64(reservedBytes)}
	if previous := e.progress.keptSpace.Load(); previous != nil && previous.totalBytes == next.totalBytes {
		next.streamBytes = previous.streamBytes
	} else {
		next.streamBytes = map[string]int64{}
		for _, stream := range chain.GetStreams() {
			next.streamBytes[stream.Name] = e.estimateKeptBytes(append([]byte(stream.Name), 0))
		}
	}
	e.progress.keptSpace.Store(next)
}

// estimateKeptBytes covers the summaries and contents whose keys continue with keyPrefix.
func (e *engine) estimateKeptBytes(keyPrefix []byte) (sizeBytes int64) {
	for _, prefix := range []byte{contentPrefix, failurePrefix} {
		start := append([]byte{prefix}, keyPrefix...)
		prefixBytes, err := e.db.EstimateDiskUsage(start, append(slices.Clip(start), 0xff))
		e.report("measure the kept failures", err)
		sizeBytes += int64(prefixBytes)
	}
	return sizeBytes
}

package replica

// A leader paces its entries by the disk space of the members that keep up. One that was paused gets
// them at once, and would fill its disk before its state machine has freed what they make obsolete.

// diskBytesPerEntryByte is the disk space that a leader claims for each byte of an entry.
const diskBytesPerEntryByte = 4

// isAheadOfDisk reports whether the committed entries that the last measurement does not include may take all of the
// free space that a leader would claim. A follower then appends nothing, until its state machine has stored them.
func (r *Replica) isAheadOfDisk() bool {
	space := r.health.measured.DiskSpace
	if space.GetMarginBytes() == 0 || space.Index >= r.commit {
		return false
	}
	maxBytes := int(max(space.FreeBytes-space.MarginBytes/2, space.MarginBytes/3) / diskBytesPerEntryByte)
	if r.log.tailBytes <= maxBytes {
		return false
	}
	unmeasuredBytes := 0
	for _, entry := range r.log.sliceTail(max(space.Index+1, r.log.getTailIndex())) {
		if entry.Index > r.commit || unmeasuredBytes > maxBytes {
			break
		}
		unmeasuredBytes += len(entry.Data)
	}
	return unmeasuredBytes > maxBytes
}

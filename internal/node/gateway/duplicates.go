package gateway

import (
	"hash/maphash"
	"maps"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/hashindex"
	"example.com/vireo/internal/storage/ledger"
)

// A duplicate causes no work, so it should not use its stream's credit. A first attempt is therefore not charged if
//   - an open call has the same key and content. It joins that call, and the leader does not hear of it; or
//   - such a call has recently been answered as, or with, a duplicate. It then only looks its key up, and others can join it.
//
// Only an accept or an outcome is shared. After any other end of a call, each joined call goes to the leader by itself.
// Other content is admitted as usual, and the leader reports the conflict.
const (
	maxJoinedCalls = 4096
	maxHotKeys     = 1024
	hotKeyLifetime = 2 * time.Second
)

// duplicateIndex belongs to one route. It is keyed by call.fingerprint.
type duplicateIndex struct {
	originals hashindex.Index[uint64, call]
	// hotKeys holds the time until which the content is taken to be stored.
	hotKeys map[uint64]time.Duration
}

// duplicateState is the part of a call that concerns its duplicates.
type duplicateState struct {
	// fingerprint is a hash of the stream, the key and the content, or 0 if the call takes no part.
	fingerprint   uint64
	originalEntry hashindex.Entry[uint64, call]
	// original is the open call that this one has joined, and joinedCalls are those that have joined this one.
	original    *call
	joinedCalls map[*call]struct{}
	// acceptedDeadlineUs is that of the accept, for a call that joins later.
	acceptedDeadlineUs int64
	// acceptedStartAt is when that deadline began, according to the leader.
	acceptedStartAt time.Duration
	// isKnownDuplicate means that the call only looks up a hot key.
	isKnownDuplicate bool
}

// hashContent needs the final content of the submission c.
func (c *call) hashContent(seed maphash.Seed) {
	type identity struct {
		stream  int
		key     string
		content ledger.ContentHash
	}
	c.contentHash, c.fingerprint = ledger.HashContent(c.request), 0
	// An upload's object must be accepted or deleted, and a moved key may be stored in its previous cell.
	if c.canBeRefused() && c.request.PayloadObject == nil && c.previousOwner == nil && c.firstSentProblem == "" && !c.isTighterThanAllowed() {
		c.fingerprint = maphash.Comparable(seed, identity{c.stream.index, c.key, c.contentHash})
	}
}

// startDuplicateLocked returns false, and does nothing, if the new call c must be admitted as usual.
func (r *route) startDuplicateLocked(c *call, now time.Duration) (isStarted bool) {
	if c.fingerprint == 0 || !r.isLive.Load() {
		return false
	}
	original := r.duplicates.findOriginal(c)
	switch {
	case original != nil && original.canBeJoinedBy(c):
		r.openLocked(c, now)
		r.joinLocked(c, original, now)
	case r.duplicates.hotKeys[c.fingerprint] > now && (original == nil || len(original.joinedCalls) < maxJoinedCalls) &&
		r.canQueueLookupLocked(c):
		c.isKnownDuplicate = true
		r.openLocked(c, now)
		r.duplicates.addOriginal(c)
		r.queueLookupLocked(c, false)
	default:
		return false
	}
	return true
}

func (c *call) canBeJoinedBy(duplicate *call) bool {
	return len(c.joinedCalls) < maxJoinedCalls && (c.waitForOutcome || !duplicate.waitForOutcome) &&
		c.contentHash == duplicate.contentHash && c.key == duplicate.key && c.stream.Name == duplicate.stream.Name
}

func (r *route) joinLocked(c, original *call, now time.Duration) {
	if original.joinedCalls == nil {
		original.joinedCalls = map[*call]struct{}{}
	}
	original.joinedCalls[c] = struct{}{}
	c.original, c.key = original, original.key
	if !original.isAccepted {
		c.request = original.request // one copy of the payload serves all
		return
	}
	r.duplicates.addHotKey(c.fingerprint, now)
	c.acceptedStartAt = original.acceptedStartAt
	r.handleReplyLocked(c, &pb.Reply{Status: pb.Status_STATUS_ACCEPTED, RequestId: original.acceptedID, DeadlineUs: original.acceptedDeadlineUs, Duplicate: true}, now)
}

// shareReplyLocked gives the joined calls of c their copies of reply, which is an accept or an outcome.
func (r *route) shareReplyLocked(c *call, reply *pb.Reply, now time.Duration) {
	c.acceptedDeadlineUs = reply.DeadlineUs
	if c.fingerprint != 0 && c.original == nil && (len(c.joinedCalls) > 0 || c.isDuplicate && !c.isResent) {
		r.duplicates.addHotKey(c.fingerprint, now)
	}
	for joined := range c.joinedCalls {
		joined.acceptedStartAt = c.acceptedStartAt
		r.handleReplyLocked(joined, &pb.Reply{
			Status: reply.Status, RequestId: reply.RequestId, Outcome: reply.Outcome, DeadlineUs: reply.DeadlineUs, Duplicate: true,
			Overdue: reply.Overdue, Generation: reply.Generation, LatestGeneration: reply.LatestGeneration,
		}, now)
	}
}

// restartKnownDuplicateLocked offers c for admission after all, because its lookup has not found the key. That lookup accepted nothing.
func (r *route) restartKnownDuplicateLocked(c *call) {
	delete(r.duplicates.hotKeys, c.fingerprint)
	c.isKnownDuplicate, c.isSent = false, false
	r.queueLookupLocked(c, true)
}

// detachDuplicatesLocked follows the removal of c from the open calls.
func (r *route) detachDuplicatesLocked(c *call) {
	if c.original != nil {
		delete(c.original.joinedCalls, c)
	} else {
		r.duplicates.originals.Remove(&c.originalEntry)
	}
	for joined := range c.joinedCalls {
		joined.original = nil
		r.queueLookupLocked(joined, !joined.isAccepted)
	}
	c.original, c.joinedCalls = nil, nil
}

// addOriginal lets later calls join c, unless an earlier call serves them as well.
func (d *duplicateIndex) addOriginal(c *call) {
	if c.fingerprint == 0 {
		return
	}
	if earlier := d.findOriginal(c); earlier != nil {
		if earlier.waitForOutcome || !c.waitForOutcome {
			return
		}
		d.originals.Remove(&earlier.originalEntry)
	}
	d.originals.Insert(c.fingerprint, c.fingerprint, c, &c.originalEntry)
}

// findOriginal returns the call that c may be able to join, or nil.
func (d *duplicateIndex) findOriginal(c *call) *call {
	return d.originals.Find(c.fingerprint, c.fingerprint)
}

func (d *duplicateIndex) addHotKey(fingerprint uint64, now time.Duration) {
	if len(d.hotKeys) < maxHotKeys || d.hotKeys[fingerprint] != 0 {
		d.hotKeys[fingerprint] = now + hotKeyLifetime
	}
}

func (d *duplicateIndex) expireHotKeys(now time.Duration) {
	maps.DeleteFunc(d.hotKeys, func(_ uint64, expiresAt time.Duration) bool { return expiresAt <= now })
}

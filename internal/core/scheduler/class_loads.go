package scheduler

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"example.com/vireo/internal/core/quota"
)

// A Summary reports the queued work by deadline. Each doubling of the deadline is divided into 2^loadClassBits classes.
const loadClassBits = 3

// ClassLoad describes the queued requests whose deadlines are up to an eighth below MaxDeadline.
type ClassLoad struct {
	MaxDeadline time.Duration
	Tiers       [quota.TierCount]TierLoad
}

// classLoads is ordered by MaxDeadline.
type classLoads []ClassLoad

// computeMaxDeadline returns the MaxDeadline of a request's class. The deadline that it was submitted with
// is the least, so that a request which a failover has delayed does not count as a tighter one.
func (s *Stage) computeMaxDeadline(request *Request) time.Duration {
	deadline := max(request.History.TotalTime, time.Millisecond)
	if streams := s.chain.GetStreams(); request.Stream < len(streams) {
		deadline = max(deadline, cmp.Or(request.History.ShorterDeadline, time.Duration(streams[request.Stream].DeadlineUs)*time.Microsecond))
	}
	return deadline | (1<<(bits.Len64(uint64(deadline))-1-loadClassBits) - 1)
}

// getTiers adds the class if it is missing.
func (l *classLoads) getTiers(maxDeadline time.Duration) *[quota.TierCount]TierLoad {
	index, isFound := slices.BinarySearchFunc(*l, maxDeadline, func(class ClassLoad, deadline time.Duration) int { return cmp.Compare(class.MaxDeadline, deadline) })
	if !isFound {
		*l = slices.Insert(*l, index, ClassLoad{MaxDeadline: maxDeadline})
	}
	return &(*l)[index].Tiers
}

// addRequest takes a sign of 1 for a request that enters a queue, and -1 for one that leaves it.
func (l *classLoads) addRequest(sign int64, request *Request) {
	l.getTiers(request.maxDeadline)[request.Tier].add(sign, TierLoad{1, request.cost})
}

func (l *classLoads) addAll(others classLoads) {
	for _, other := range others {
		tiers := l.getTiers(other.MaxDeadline)
		for tier, load := range other.Tiers {
			tiers[tier].add(1, load)
		}
	}
}

func (l *classLoads) deleteEmpty() {
	*l = slices.DeleteFunc(*l, func(class ClassLoad) bool { return class.Tiers == [quota.TierCount]TierLoad{} })
}

func (l classLoads) appendBinary(data []byte) []byte {
	data = binary.AppendUvarint(data, uint64(len(l)))
	for _, class := range l {
		data = binary.AppendUvarint(data, uint64(class.MaxDeadline))
		for _, load := range class.Tiers {
			data = binary.AppendUvarint(data, uint64(max(load.Count, 0)))
			data = binary.AppendUvarint(data, uint64(max(load.Work, 0)))
		}
	}
	return data
}

func (d *decoder) readClassLoads() (loads classLoads) {
	for count := d.readNumber(); count > 0 && d.err == nil; count-- {
		tiers := loads.getTiers(time.Duration(d.readNumber()))
		for tier := range tiers {
			tiers[tier] = TierLoad{d.readNumber(), time.Duration(d.readNumber())}
		}
	}
	return loads
}

package scheduler

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"strings"
	"time"

	"example.com/vireo/internal/core/autoscale"
	"example.com/vireo/internal/core/route"
)

const (
	// A due time is rounded down to 1/dueStepDivisor of its class's deadline.
	dueStepDivisor = 32
	// maxReportedGroups bounds the dueGroups of a Summary.
	maxReportedGroups = 256
)

// dueGroup counts queued loose requests that are due together and have similar costs at every stage.
type dueGroup struct {
	// dueAt is on the stage's clock. In a Summary it is relative to the time of that.
	dueAt                    time.Duration
	class, stream, sizeClass int
	documentType             string

	count, sizeBytes int64
	// cost sums Request.cost without the background requests, and is not encoded.
	cost time.Duration
	// waitingRoute is 0 unless the requests wait on disk.
	waitingRoute route.Set
}

// dueGroups is ordered by compareGroups.
type dueGroups []dueGroup

func compareGroups(a, b dueGroup) int {
	return cmp.Or(cmp.Compare(a.dueAt, b.dueAt), a.class-b.class, a.stream-b.stream, a.sizeClass-b.sizeClass, strings.Compare(a.documentType, b.documentType))
}

// addRequest takes a sign of 1 for a request that enters a queue, and -1 for one that leaves it. It ignores a request that is not loose.
func (g *dueGroups) addRequest(sign int64, request *Request) {
	if request.looseDeadline == 0 {
		return
	}
	class := autoscale.FindClass(request.looseDeadline)
	step := autoscale.GetClassDeadline(class) / dueStepDivisor
	key := dueGroup{
		dueAt: (request.Deadline - autoscale.ComputeMargin(request.looseDeadline)) &^ (step - 1), class: class,
		stream: request.Stream, sizeClass: bits.Len64(uint64(request.SizeBytes)) / 2, documentType: request.Type,
	}
	index, isFound := slices.BinarySearchFunc(*g, key, compareGroups)
	if !isFound {
		key.documentType = strings.Clone(request.Type) // it may alias a message
		*g = slices.Insert(*g, index, key)
	}
	group := &(*g)[index]
	group.count += sign
	group.sizeBytes += sign * request.SizeBytes
	if !request.IsBackground {
		group.cost += time.Duration(sign) * request.cost
	}
}

// summarize deletes the empty groups. It returns the others for a Summary, and the cost of those that are past due.
// More than maxReportedGroups are sampled in proportion to their counts, which keeps the total count.
func (g *dueGroups) summarize(now time.Duration) (reported dueGroups, overdueCost time.Duration) {
	*g = slices.DeleteFunc(*g, func(group dueGroup) bool { return group.count == 0 })
	var remainingCount, skippedCount int64
	for _, group := range *g {
		remainingCount += group.count
	}
	minCount := int64(1)
	if len(*g) > maxReportedGroups {
		minCount = (remainingCount + maxReportedGroups - 1) / maxReportedGroups
	}
	for _, group := range *g {
		if group.dueAt <= now {
			overdueCost += group.cost
		}
		skippedCount += group.count
		if skippedCount < min(minCount, remainingCount) {
			continue
		}
		group.sizeBytes = group.sizeBytes / group.count * skippedCount
		group.dueAt, group.count, group.cost = group.dueAt-now, skippedCount, 0
		reported = append(reported, group)
		remainingCount, skippedCount = remainingCount-skippedCount, 0
	}
	return reported, overdueCost
}

// appendBinary encodes a time that is past as 0.
func (g dueGroups) appendBinary(data []byte) []byte {
	data = binary.AppendUvarint(data, uint64(len(g)))
	for _, group := range g {
		for _, number := range [...]int64{int64(group.dueAt), int64(group.class), int64(group.stream), group.count, group.sizeBytes, int64(len(group.documentType))} {
			data = binary.AppendUvarint(data, uint64(max(number, 0)))
		}
		data = append(data, group.documentType...)
	}
	return data
}

func (d *decoder) readDueGroups() (groups dueGroups) {
	for count := d.readNumber(); count > 0 && d.err == nil; count-- {
		group := dueGroup{dueAt: time.Duration(d.readNumber()), class: int(d.readNumber()), stream: int(d.readNumber()), count: d.readNumber(), sizeBytes: d.readNumber()}
		typeBytes := d.readNumber()
		if group.class >= autoscale.ClassCount || group.count == 0 || typeBytes > int64(len(d.rest)) {
			d.err = cmp.Or(d.err, errors.New("a group of due requests is truncated, empty, or of an unknown class"))
			return nil
		}
		group.documentType, d.rest = string(d.rest[:typeBytes]), d.rest[typeBytes:]
		groups = append(groups, group)
	}
	return groups
}

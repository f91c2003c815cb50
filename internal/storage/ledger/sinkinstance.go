package ledger

import (
	"cmp"
	"slices"
	"strings"

	pb "example.com/vireo/api/vireov1"
)

// maxSinkInstanceCount bounds Sink.Instances. Beyond it, the two with the lowest offsets are merged.
const maxSinkInstanceCount = 16

const (
	// mergedInstanceID names an instance that no acknowledgement moves.
	mergedInstanceID    = "merged"
	anonymousInstanceID = "anonymous"
)

// acknowledgeOffset returns a copy of sink. If reported is nil and the sink has instances, the caller counts as a further one.
func acknowledgeOffset(sink *pb.Sink, reported *pb.SinkInstance, offset uint64) *pb.Sink {
	if reported == nil && len(sink.Instances) == 0 {
		return &pb.Sink{Name: sink.Name, FirstOffset: sink.FirstOffset, Offset: max(sink.Offset, offset), Destination: sink.Destination}
	}
	return withInstances(sink, acknowledgeInstance(sink, cmp.Or(reported, &pb.SinkInstance{Id: anonymousInstanceID}), offset))
}

// unbindSink returns a copy of sink without the instances that have the id of selected. If that is nil, it has no instance and no destination.
func unbindSink(sink *pb.Sink, selected *pb.SinkInstance) *pb.Sink {
	if selected == nil {
		return &pb.Sink{Name: sink.Name, FirstOffset: sink.FirstOffset, Offset: sink.Offset}
	}
	isSelected := func(known *pb.SinkInstance) bool { return known.Id == selected.Id }
	return withInstances(sink, slices.DeleteFunc(slices.Clone(sink.Instances), isSelected))
}

// acknowledgeInstance returns the instances of sink after reported has acknowledged offset.
func acknowledgeInstance(sink *pb.Sink, reported *pb.SinkInstance, offset uint64) []*pb.SinkInstance {
	// The strings alias the whole log entry.
	next := &pb.SinkInstance{
		Id: strings.Clone(reported.Id), Address: strings.Clone(reported.Address), StartedUnixUs: reported.StartedUnixUs, Offset: max(offset, sink.Offset),
	}
	instances := slices.Clone(sink.Instances)
	if slices.ContainsFunc(instances, func(known *pb.SinkInstance) bool { return isSameProcess(known, reported) }) {
		// After a crash, a report by another route than its predecessor's last has made the process a new instance.
		instances = slices.DeleteFunc(instances, func(known *pb.SinkInstance) bool {
			return isSameAddress(known, reported) && known.StartedUnixUs < reported.StartedUnixUs
		})
	}
	if index := findInstance(instances, reported); index >= 0 {
		// A copy that has taken the id or the address may lack what its original has acknowledged, so the offset can fall.
		instances[index] = next
		return instances
	}
	if len(instances) >= maxSinkInstanceCount {
		slices.SortStableFunc(instances, func(a, b *pb.SinkInstance) int { return cmp.Compare(a.Offset, b.Offset) })
		instances = slices.Replace(instances, 0, 2, &pb.SinkInstance{Id: mergedInstanceID, Offset: instances[0].Offset})
	}
	return append(instances, next)
}

func isSameProcess(a, b *pb.SinkInstance) bool {
	return a.Id == b.Id && a.StartedUnixUs == b.StartedUnixUs
}

func isSameAddress(a, b *pb.SinkInstance) bool { return a.Address != "" && a.Address == b.Address }

// findInstance returns the index of the instance that reported continues, or -1.
func findInstance(instances []*pb.SinkInstance, reported *pb.SinkInstance) int {
	isReportingProcess := func(known *pb.SinkInstance) bool { return isSameProcess(known, reported) }
	// A process that reports after a later one with its id has been copied while it was stopped.
	isRestarted := func(known *pb.SinkInstance) bool {
		return known.Id == reported.Id && known.StartedUnixUs < reported.StartedUnixUs
	}
	isAtSameAddress := func(known *pb.SinkInstance) bool { return isSameAddress(known, reported) }
	isRestartedInPlace := func(known *pb.SinkInstance) bool { return isRestarted(known) && isAtSameAddress(known) }
	for _, matches := range []func(*pb.SinkInstance) bool{isReportingProcess, isRestartedInPlace, isRestarted, isAtSameAddress} {
		if index := slices.IndexFunc(instances, matches); index >= 0 {
			return index
		}
	}
	return -1
}

// withInstances returns a copy of sink that has instances, and the lowest of their offsets.
func withInstances(sink *pb.Sink, instances []*pb.SinkInstance) *pb.Sink {
	next := &pb.Sink{Name: sink.Name, FirstOffset: sink.FirstOffset, Offset: sink.Offset, Destination: sink.Destination, Instances: instances}
	if len(instances) > 0 {
		next.Offset = slices.MinFunc(instances, func(a, b *pb.SinkInstance) int { return cmp.Compare(a.Offset, b.Offset) }).Offset
	}
	return next
}

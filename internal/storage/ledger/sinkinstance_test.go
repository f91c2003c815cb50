package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func makeInstance(id, address string, startedUnixUS int64, offset uint64) *pb.SinkInstance {
	return &pb.SinkInstance{Id: id, Address: address, StartedUnixUs: startedUnixUS, Offset: offset}
}

func TestSinkOffsetFollowsItsSlowestInstance(t *testing.T) {
	for name, test := range map[string]struct {
		reports        []*pb.SinkInstance
		expectedOffset uint64
	}{
		"a restart at another address":          {[]*pb.SinkInstance{makeInstance("a", "y", 2, 9)}, 9},
		"a crash at the same address":           {[]*pb.SinkInstance{makeInstance("b", "x", 2, 9)}, 9},
		"a move, and then a crash":              {[]*pb.SinkInstance{makeInstance("a", "y", 2, 5), makeInstance("b", "y", 3, 9)}, 9},
		"a second route to the same process":    {[]*pb.SinkInstance{makeInstance("a", "y", 1, 9)}, 9},
		"a crash that another route sees first": {[]*pb.SinkInstance{makeInstance("b", "y", 2, 5), makeInstance("b", "x", 2, 9)}, 9},
		"a report from before that crash":       {[]*pb.SinkInstance{makeInstance("b", "y", 2, 5), makeInstance("a", "x", 1, 4), makeInstance("b", "x", 2, 9)}, 9},
		"a clone with two routes":               {[]*pb.SinkInstance{makeInstance("b", "y", 2, 5), makeInstance("b", "z", 2, 9)}, 3},
		"a clone that restarts at that address": {[]*pb.SinkInstance{makeInstance("b", "y", 2, 5), makeInstance("b", "x", 3, 9)}, 3},
		"a clone or a promoted standby":         {[]*pb.SinkInstance{makeInstance("b", "y", 2, 9)}, 3},
		"the original beside its clone":         {[]*pb.SinkInstance{makeInstance("b", "y", 2, 9), makeInstance("a", "x", 1, 7)}, 7},
		"a clone at an address that was left":   {[]*pb.SinkInstance{makeInstance("a", "y", 2, 5), makeInstance("b", "x", 3, 9)}, 5},
		"a clone that is behind":                {[]*pb.SinkInstance{makeInstance("b", "y", 2, 1), makeInstance("a", "x", 1, 9)}, 3},
		"the original beside its offline copy":  {[]*pb.SinkInstance{makeInstance("a", "y", 2, 3), makeInstance("a", "x", 1, 4), makeInstance("a", "y", 2, 9)}, 4},
		"a caller that does not state instance": {[]*pb.SinkInstance{nil}, 3},
	} {
		sink := acknowledgeOffset(&pb.Sink{}, makeInstance("a", "x", 1, 0), 3)
		for _, report := range test.reports {
			offset := report.GetOffset()
			if report == nil {
				offset = 9
			}
			sink = acknowledgeOffset(sink, report, offset)
		}
		require.Equal(t, test.expectedOffset, sink.Offset, name)
	}
}

func TestInstancesBeyondTheLimitKeepHoldingTheFeed(t *testing.T) {
	sink := &pb.Sink{}
	for index := range uint64(3 * maxSinkInstanceCount) {
		sink = acknowledgeOffset(sink, makeInstance(fmt.Sprint(index), fmt.Sprint(index), 1, 0), 1+index)
	}
	require.Len(t, sink.Instances, maxSinkInstanceCount)
	require.EqualValues(t, 1, sink.Offset)
}

func TestUnboundInstanceReleasesTheFeed(t *testing.T) {
	f := newMemoryFixture(t)
	changeSink := func(kind wire.SinkChange_Kind, instance *pb.SinkInstance) *pb.Sink {
		f.commit(&wire.LogEntry{SinkChanges: []*wire.SinkChange{{Kind: kind, Name: "sink", Destination: "table", Offset: instance.GetOffset(), Instance: instance}}})
		require.NoError(t, f.Flush())
		f.restart()
		return f.GetFeedStatus(EffectFeed).Sinks[0]
	}
	f.finish("long", "result", "a", "b", "c")
	changeSink(wire.SinkChange_KIND_REGISTER, nil)
	changeSink(wire.SinkChange_KIND_ACKNOWLEDGE, makeInstance("old", "x", 1, 1))
	changeSink(wire.SinkChange_KIND_REGISTER, nil)
	require.EqualValues(t, 1, changeSink(wire.SinkChange_KIND_ACKNOWLEDGE, makeInstance("new", "y", 2, 3)).Offset)

	sink := changeSink(wire.SinkChange_KIND_UNBIND, &pb.SinkInstance{Id: "old"})
	require.EqualValues(t, 3, sink.Offset)
	require.Equal(t, "table", sink.Destination)
	require.Empty(t, changeSink(wire.SinkChange_KIND_UNBIND, nil).Instances)
}

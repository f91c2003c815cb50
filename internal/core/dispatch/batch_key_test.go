package dispatch

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

func TestBatchKeyDependsOnlyOnTheEffectiveValuesOfItsNames(t *testing.T) {
	type options = map[string]string
	computeKey := func(stream, request options) string {
		accept := &wire.Accept{StreamOptions: pb.NewOptions(stream), Request: &pb.Request{Options: pb.NewOptions(request)}}
		return computeBatchKey([]string{"a", "b"}, wire.EncodeAccept(accept))
	}
	require.Equal(t, computeKey(options{"a": "1", "b": "2"}, nil), computeKey(options{"a": "0", "c": "3"}, options{"a": "1", "b": "2"}))
	seen := map[string]bool{}
	for _, distinct := range []options{nil, {"a": ""}, {"b": ""}, {"a": "xy", "b": ""}, {"a": "x", "b": "y"}, {"a": "x\x00"}, {"a": "x"}} {
		require.False(t, seen[computeKey(nil, distinct)], "%q", distinct)
		seen[computeKey(nil, distinct)] = true
	}
}

func TestReservationCoversALimitedNumberOfKeysOfEachStream(t *testing.T) {
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Stages[0].BatchBy = []string{"a"}
	d := startIdleDispatcher(t, chain)
	var sequence uint64
	enqueueValue := func(stream uint32, value int) quota.Tier {
		sequence++
		accept := &wire.Accept{Request: &pb.Request{Options: []*pb.Option{{Name: "a", Value: strconv.Itoa(value)}}}}
		message := &wire.Item{Term: 1, Sequence: sequence, Stream: stream, Route: []uint32{0}, Accept: wire.EncodeAccept(accept)}
		d.enqueue(d.now, d.stages[0], message)
		key := getItemKey(message)
		return d.stages[0].items.Find(key.computeHash(), key).scheduled.Tier
	}
	for value := range quota.MaxReservedKeys {
		require.Equal(t, quota.TierReserved, enqueueValue(0, value))
	}
	require.Equal(t, quota.TierSurplus, enqueueValue(0, quota.MaxReservedKeys))
	require.Equal(t, quota.TierReserved, enqueueValue(0, 0))
	require.Equal(t, quota.TierReserved, enqueueValue(1, quota.MaxReservedKeys))
	d.now += quota.ReservedKeyLifetime + time.Millisecond
	require.Equal(t, quota.TierReserved, enqueueValue(0, quota.MaxReservedKeys))
}

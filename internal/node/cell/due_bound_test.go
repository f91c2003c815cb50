package cell

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/wallclock"
)

func TestDueBoundNeedsTheSameMachineClockOrSynchronizedWallClocks(t *testing.T) {
	const hour, second = time.Hour, time.Second
	synchronized := clockReading{endedAt: second, machineClockID: 1, machineTime: 5 * hour, wallTime: wallclock.Interval{Earliest: 100 * hour, Latest: 100*hour + 2*second}}
	unsynchronized := clockReading{endedAt: second, machineClockID: 1, machineTime: 5 * hour}
	// Each later reading is 3 h after the first, at 1 h on its node's clock.
	sameMachine := clockReading{startedAt: hour, endedAt: hour + second, machineClockID: 1, machineTime: 8 * hour}
	otherMachine := clockReading{startedAt: hour, endedAt: hour + second, machineClockID: 2, wallTime: wallclock.Interval{Earliest: 103 * hour, Latest: 103*hour + 2*second}}
	for name, test := range map[string]struct {
		first, later clockReading
		// expected is 0 for an unknown time.
		expected time.Duration
	}{
		"same machine":                {unsynchronized, sameMachine, 8*hour - second},
		"synchronized clocks":         {synchronized, otherMachine, 8*hour - 3*second},
		"unsynchronized at first":     {unsynchronized, otherMachine, 0},
		"unsynchronized later":        {synchronized, clockReading{machineClockID: 2}, 0},
		"machines without a clock ID": {clockReading{}, clockReading{}, 0},
	} {
		dueAt, isKnown := test.later.convertDueBound(test.first.buildDueBound(10 * hour))
		require.Equal(t, []any{test.expected, test.expected != 0}, []any{dueAt, isKnown}, name)
	}
	_, isKnown := otherMachine.convertDueBound(nil)
	require.False(t, isKnown)
}

func TestBackgroundRequestIsOnTimeAfterAnUnmeasuredOutageOnlyIfItsDueBoundProvesIt(t *testing.T) {
	const now, machineTime = time.Hour, 5 * time.Hour
	n := &Node{openedAt: time.Now()}
	n.clockReadings.reading = &clockReading{startedAt: now, machineClockID: 1, machineTime: machineTime}
	l := &leader{node: n, clockLostTerm: 2}
	for name, test := range map[string]struct {
		bound          *wire.DueBound
		isLateExpected bool
	}{
		"time left":       {&wire.DueBound{MachineClockId: 1, MachineTimeMs: (machineTime + time.Second).Milliseconds()}, false},
		"overdue":         {&wire.DueBound{MachineClockId: 1, MachineTimeMs: (machineTime - time.Second).Milliseconds()}, true},
		"another machine": {&wire.DueBound{MachineClockId: 2, MachineTimeMs: (machineTime + time.Second).Milliseconds()}, true},
		"no bound":        {nil, true},
	} {
		accept := &wire.Accept{Id: &pb.RequestID{Term: 1}, Request: &pb.Request{}, AdmissionKind: wire.AdmissionKind_ADMISSION_KIND_BACKGROUND, DueBound: test.bound}
		r := newRequest(accept, wire.EncodeAccept(accept), nil)
		r.dueAt = now + time.Hour // the log clock omits the outage
		l.convertDueTime(r, 0)
		require.Equal(t, test.isLateExpected, r.mayBeLate(now), name)
	}
}

package bench

import (
	"fmt"
	"testing"
	"time"

	pb "example.com/vireo/api/vireov1"
)

func TestFailureCountsAtTheLastElectionThatItsRequestMayHaveMet(t *testing.T) {
	elections := []Election{{Term: 3, earliestAt: 2 * time.Second}, {Term: 5, earliestAt: 6 * time.Second}}
	attributeFailure(elections, &pb.RequestID{Term: 2}, time.Second)            // answered before both
	attributeFailure(elections, &pb.RequestID{Term: 3}, 5*time.Second)          // between them
	attributeFailure(elections, &pb.RequestID{Term: 5}, 7*time.Second)          // after both
	attributeFailure(elections, &pb.RequestID{Term: 2, Cell: 1}, 7*time.Second) // in another cell
	attributeFailure(elections, &pb.RequestID{Term: 2}, 3*time.Second)
	attributeFailure(elections, &pb.RequestID{Term: 2}, 7*time.Second)
	if elections[0].Failed != 1 || elections[1].Failed != 1 {
		t.Errorf("elections = %+v, expected one failure at each", elections)
	}
}

func TestLatchKeepsItsAnswers(t *testing.T) {
	var latch Latch
	latch.isBeforeRelease(time.Second)
	latch.Release()
	if !latch.isBeforeRelease(0) || !latch.isBeforeRelease(time.Second) || latch.isBeforeRelease(time.Second+1) {
		t.Errorf("the latch ends at %v, expected just after 1s", latch.end)
	}
}

func TestKeysNearADisturbanceAreSelected(t *testing.T) {
	marks := newDisturbances(time.Minute)
	marks.add(10 * time.Second)
	for interval, expected := range map[[2]time.Duration]bool{
		{8 * time.Second, 9 * time.Second}:           false,
		{8 * time.Second, 9800 * time.Millisecond}:   true,
		{10200 * time.Millisecond, 11 * time.Second}: true,
		{11 * time.Second, time.Hour}:                false,
	} {
		if actual := marks.overlaps(interval[0], interval[1]); actual != expected {
			t.Errorf("overlaps(%v) = %t", interval, actual)
		}
	}
}

func TestIDRangesSpanTerms(t *testing.T) {
	ranges := idRanges{}
	ranges.add(0, idPosition{3, 5})
	ranges.add(0, idPosition{2, 100})
	for id, expected := range map[*pb.RequestID]bool{
		{Term: 2, Sequence: 99}: false, {Term: 2, Sequence: 900}: true, {Term: 3, Sequence: 5}: true,
		{Term: 3, Sequence: 6}: false, {Cell: 1, Term: 3}: false,
	} {
		if actual := ranges.contains(id); actual != expected {
			t.Errorf("contains(%s) = %t", id.Format(), actual)
		}
	}
}

func FuzzParseIdempotencyKey(f *testing.F) {
	f.Add(uint32(1), uint64(2), uint64(3), "cluster:1-2:4")
	f.Fuzz(func(t *testing.T, cell uint32, term, sequence uint64, arbitrary string) {
		_, _ = parseIdempotencyKey(arbitrary)
		expected := &pb.RequestID{Cell: cell, Term: term, Sequence: sequence}
		id, err := parseIdempotencyKey(fmt.Sprintf("a-b:%s:index", expected.Format()))
		if err != nil || id.Format() != expected.Format() {
			t.Errorf("got %s, %v; expected %s", id.Format(), err, expected.Format())
		}
	})
}

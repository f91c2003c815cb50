package timeline

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
)

// History is a cluster's records, as the holder of Token may see them. What its methods
// return names no stream that Token may not use.
type History struct {
	Chain     *pb.Chain
	Token     *pb.Token
	CellCount int
	// Intervals is in order of time.
	Intervals []*pb.Interval
	// UnreadCells says in a sentence why a cell's records are absent or out of date.
	UnreadCells map[int]string
}

func (h History) isEveryStreamVisible() bool {
	return h.Token.Admin || slices.Contains(h.Token.Streams, config.AllStreams)
}

// IsVisible reports whether stream is an index in the chain that the token may see.
func (h History) IsVisible(stream int) bool {
	return stream >= 0 && stream < len(h.Chain.Streams) &&
		(h.isEveryStreamVisible() || slices.Contains(h.Token.Streams, h.Chain.Streams[stream].Name))
}

// Event is something that happened in a cell.
type Event struct {
	UnixSecond int64  `json:"unix_s"`
	Kind       string `json:"kind"`
	Message    string `json:"message"`
	Count      uint32 `json:"count"`
}

func (event Event) describe() string {
	if event.Count > 1 {
		return fmt.Sprintf("%s (%d times)", event.Message, event.Count)
	}
	return event.Message
}

// listEvents shows configuration changes, which name streams, only to a token that sees every stream.
func (h History) listEvents(intervals []*pb.Interval) []Event {
	events := []Event{}
	for _, interval := range intervals {
		for _, event := range interval.Events {
			if event.Kind != pb.EventKind_EVENT_KIND_CONFIG || h.isEveryStreamVisible() {
				kind := strings.ToLower(strings.TrimPrefix(event.Kind.String(), "EVENT_KIND_"))
				events = append(events, Event{interval.UnixS, kind, event.Message, event.Count})
			}
		}
	}
	return events
}

// selectRange returns the intervals in [fromSecond, toSecond), from a list in order of time.
func selectRange(intervals []*pb.Interval, fromSecond, toSecond int64) []*pb.Interval {
	findIndex := func(second int64) int {
		return sort.Search(len(intervals), func(index int) bool { return intervals[index].UnixS >= second })
	}
	return intervals[findIndex(fromSecond):findIndex(toSecond)]
}

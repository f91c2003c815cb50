package timeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc/status"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

// ConnectFunc returns the Timeline service of a cell.
type ConnectFunc func(cell int) (pb.TimelineClient, error)

// Read returns every cell's intervals in [fromSecond, toSecond), in order of
// time. If some cells fail, it returns the others' intervals with the error.
func Read(ctx context.Context, connect ConnectFunc, cellCount int, fromSecond, toSecond int64) ([]*pb.Interval, error) {
	cells, failures := make([][]*pb.Interval, cellCount), make([]error, cellCount)
	var reads sync.WaitGroup
	for cell := range cellCount {
		reads.Go(func() {
			var err error
			request := &pb.ReadTimelineRequest{Cell: uint32(cell), FromUnixS: fromSecond, ToUnixS: toSecond}
			if cells[cell], err = readCell(ctx, connect, request); err != nil {
				failures[cell] = fmt.Errorf("cell %d: %s", cell, status.Convert(err).Message())
			}
		})
	}
	reads.Wait()
	intervals := slices.Concat(cells...)
	slices.SortStableFunc(intervals, func(a, b *pb.Interval) int { return cmp.Compare(a.UnixS, b.UnixS) })
	return intervals, errors.Join(failures...)
}

func readCell(ctx context.Context, connect ConnectFunc, request *pb.ReadTimelineRequest) (intervals []*pb.Interval, err error) {
	service, err := connect(int(request.Cell))
	if err != nil {
		return nil, err
	}
	for {
		page, err := service.ReadTimeline(ctx, request)
		if err != nil {
			return nil, err
		}
		if intervals = append(intervals, page.Intervals...); page.NextUnixS == 0 {
			return intervals, nil
		}
		request.FromUnixS = page.NextUnixS
	}
}

// DecodePage builds a page from stored intervals, which were read until their
// size reached maxBytes.
func DecodePage(records [][]byte, maxBytes int) (*pb.TimelinePage, error) {
	page := &pb.TimelinePage{}
	for _, record := range records {
		interval := &pb.Interval{}
		if err := proto.Unmarshal(record, interval); err != nil {
			return nil, fmt.Errorf("decode a timeline interval: %w", err)
		}
		page.Intervals = append(page.Intervals, interval)
		maxBytes -= len(record)
	}
	if seconds := groupBySecond(page.Intervals); maxBytes <= 0 {
		// The last second may be incomplete, so the next page repeats it, unless
		// it is the only one.
		last := seconds[len(seconds)-1]
		page.NextUnixS = last[0].UnixS + 1
		if len(seconds) > 1 {
			page.Intervals, page.NextUnixS = page.Intervals[:len(page.Intervals)-len(last)], last[0].UnixS
		}
	}
	return page, nil
}

// Event is something that happened in a cell.
type Event struct {
	UnixSecond int64  `json:"unix_s"`
	Kind       string `json:"kind"`
	Message    string `json:"message"`
	Count      uint32 `json:"count"`
}

func listEvents(intervals []*pb.Interval) []Event {
	events := []Event{}
	for _, interval := range intervals {
		for _, event := range interval.Events {
			kind := strings.ToLower(strings.TrimPrefix(event.Kind.String(), "EVENT_KIND_"))
			events = append(events, Event{interval.UnixS, kind, event.Message, event.Count})
		}
	}
	return events
}

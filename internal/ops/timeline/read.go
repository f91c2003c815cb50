package timeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

// Read returns every cell's intervals in [fromSecond, toSecond), in order of time.
// If some cells fail, it returns the others' intervals, History.UnreadCells and the error.
func Read(ctx context.Context, service pb.TimelineClient, cellCount int, fromSecond, toSecond int64) ([]*pb.Interval, map[int]string, error) {
	cells, failures := make([][]*pb.Interval, cellCount), make([]error, cellCount)
	var reads sync.WaitGroup
	for cell := range cellCount {
		reads.Go(func() { cells[cell], failures[cell] = ReadCell(ctx, service, cell, fromSecond, toSecond) })
	}
	reads.Wait()
	unreadCells := map[int]string{}
	for cell, err := range failures {
		switch status.Code(err) {
		case codes.OK:
			continue
		case codes.Unavailable:
			unreadCells[cell] = DescribeDownCell(cell)
		default:
			unreadCells[cell] = fmt.Sprintf("Cell %d did not send its records.", cell)
		}
		failures[cell] = fmt.Errorf("cell %d: %s", cell, status.Convert(err).Message())
	}
	return mergeCells(cells), unreadCells, errors.Join(failures...)
}

func mergeCells(cells [][]*pb.Interval) []*pb.Interval {
	intervals := slices.Concat(cells...)
	slices.SortStableFunc(intervals, func(a, b *pb.Interval) int { return cmp.Compare(a.UnixS, b.UnixS) })
	return intervals
}

// ReadCell returns one cell's intervals in [fromSecond, toSecond), in order of time.
func ReadCell(ctx context.Context, service pb.TimelineClient, cell int, fromSecond, toSecond int64) (intervals []*pb.Interval, err error) {
	request := &pb.ReadTimelineRequest{Cell: uint32(cell), FromUnixS: fromSecond, ToUnixS: toSecond}
	for {
		page, err := service.ReadTimeline(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, interval := range page.Intervals {
			interval.Cell = request.Cell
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

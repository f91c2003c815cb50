package bench

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/history"
	"example.com/vireo/internal/bench/simstage"
)

const wordBytes = 8

// decodeEffect splits a simulated stage's effect. Malformed data yields a record
// that the checker rejects.
func decodeEffect(source history.Source, id *pb.RequestID, stage int, data []byte) *history.Effect {
	effect := &history.Effect{Source: source, RequestId: id, Stage: uint32(stage)}
	if len(data) >= wordBytes {
		effect.DocumentId, effect.Header = binary.LittleEndian.Uint64(data), data[wordBytes:]
	}
	return effect
}

// serviceSources are the sources that the index service's record file covers.
var serviceSources = []history.Source{history.Source_SOURCE_INDEX, history.Source_SOURCE_SINK}

// importServiceRecords copies the records for which isOfRun holds from the index
// service's record file into a history.
func importServiceRecords(path string, isOfRun func(*pb.RequestID) bool, output *history.Writer) error {
	return simstage.ReadRecords(path, func(record simstage.Record) error {
		key, partIndex := cutPartIndex(record.Key)
		id, err := parseIdempotencyKey(key)
		if err != nil || !isOfRun(id) {
			return err
		}
		// The effect is a document ID, a digest and one nonce for each stage so far.
		stage := len(record.Effect)/wordBytes - 3
		effect := decodeEffect(history.Source_SOURCE_INDEX, id, stage, record.Effect)
		effect.Discarded, effect.PartIndex = record.Kind == simstage.RecordDuplicate, partIndex
		if record.Kind == simstage.RecordAppended {
			effect.Source = history.Source_SOURCE_SINK
		}
		output.RecordEffect(effect)
		return nil
	})
}

// cutPartIndex removes the index from "CLUSTER:REQUEST.INDEX:STAGE". It returns any other key as it is, with 0.
func cutPartIndex(key string) (requestKey string, partIndex uint32) {
	cluster, rest, _ := strings.Cut(key, ":")
	request, stage, _ := strings.Cut(rest, ":")
	request, indexText, _ := strings.Cut(request, ".")
	index, err := strconv.ParseUint(indexText, 10, 32)
	if err != nil {
		return key, 0
	}
	return cluster + ":" + request + ":" + stage, uint32(index)
}

// parseIdempotencyKey returns the request ID of "CLUSTER:CELL-TERM-SEQUENCE:STAGE".
func parseIdempotencyKey(key string) (*pb.RequestID, error) {
	_, rest, _ := strings.Cut(key, ":")
	var numbers [3]uint64
	for index, separator := range [...]string{"-", "-", ":"} {
		var field string
		var err error
		field, rest, _ = strings.Cut(rest, separator)
		if numbers[index], err = strconv.ParseUint(field, 10, 64); err != nil {
			return nil, fmt.Errorf("idempotency key %q is not CLUSTER:CELL-TERM-SEQUENCE:STAGE", key)
		}
	}
	return &pb.RequestID{Cell: uint32(numbers[0]), Term: numbers[1], Sequence: numbers[2]}, nil
}

// importFeed copies the effects of the generator's own keys from one cell's
// feed, between offset and the feed's current end.
func (g *generator) importFeed(ctx context.Context, feed client.Feed, offset uint64) error {
	bounds, err := feed.GetStatus(ctx)
	if err != nil {
		return err
	}
	for effect, err := range feed.WithHistory(bounds.GetLastHistoryID()).ReadRange(ctx, offset, bounds.EndOffset) {
		if err != nil {
			return fmt.Errorf("offset %d: %w", offset, err)
		}
		if effect.Offset != offset {
			return fmt.Errorf("got offset %d, expected %d", effect.Offset, offset)
		}
		offset++
		if strings.HasPrefix(effect.Key, g.keyPrefix) {
			decoded := decodeEffect(history.Source_SOURCE_FEED, effect.RequestId, g.workload.FindStage(effect.Stage), effect.Data)
			decoded.PartIndex = effect.GetPartIndex()
			g.history.RecordEffect(decoded)
		}
	}
	return nil
}

// idRanges holds the lowest and highest request ID that a run saw in each cell.
// They separate its service records from those of other runs on the same cluster.
type idRanges map[uint32][2]idPosition

// idPosition is a term and a sequence number.
type idPosition [2]uint64

func (r idRanges) add(cell uint32, position idPosition) {
	limits, exists := r[cell]
	if !exists || slices.Compare(position[:], limits[0][:]) < 0 {
		limits[0] = position
	}
	if !exists || slices.Compare(position[:], limits[1][:]) > 0 {
		limits[1] = position
	}
	r[cell] = limits
}

func (r idRanges) contains(id *pb.RequestID) bool {
	limits, position := r[id.Cell], []uint64{id.Term, id.Sequence}
	return slices.Compare(position, limits[0][:]) >= 0 && slices.Compare(position, limits[1][:]) <= 0
}

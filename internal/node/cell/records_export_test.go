package cell

import (
	"math"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

// EntrySize is the size that a leader has charged for a log entry, and that of its encoding.
type EntrySize struct{ ChargedBytes, EncodedBytes int }

// MeasureEntries gives a new leader, which does not run, recordCount records with kind and item at once.
func (n *Node) MeasureEntries(kind dispatch.RecordKind, item *wire.Item, recordCount int, keepFailedUS int64) (sizes []EntrySize, _ error) {
	l := newLeader(n, math.MaxUint32)
	defer l.cancel()
	l.chain = proto.CloneOf(l.chain)
	l.chain.Streams[0].KeepFailedUs = keepFailedUS
	for sequence := range uint64(recordCount) {
		accept := &wire.Accept{Id: &pb.RequestID{Term: l.term, Sequence: sequence}, Request: &pb.Request{}}
		l.logRecord(dispatch.Record{Kind: kind, Request: &newRequest(accept, wire.EncodeAccept(accept), []uint32{0}).Request, Item: item})
	}
	for _, proposed := range l.proposals.uncommitted {
		data, err := l.proposals.encoder.encode(proposed)
		if err != nil {
			return nil, err
		}
		if len(proposed.records) > 0 {
			sizes = append(sizes, EntrySize{proposed.bytes, len(data)})
		}
	}
	return sizes, nil
}

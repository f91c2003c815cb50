package gateway

import (
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	pb "example.com/vireo/api/vireov1"
)

// A message can wait for flow control long after Send has returned, and its receiver gets none of it before its
// last byte. So a reply that is still on time ends a message, and the last byte is its field late, which is judged
// when the transport reads it.

// These are the numbers of ReplyBatch.replies and Reply.late.
const (
	repliesFieldNumber = 1
	lateFieldNumber    = 11
)

// verdictBuffer is the encoded value of Reply.late.
type verdictBuffer struct {
	mem.SliceBuffer
	gateway *Gateway
	dueAt   time.Duration
}

func (b verdictBuffer) ReadOnlyData() []byte {
	if b.gateway.getTime()+b.gateway.options.LateMargin > b.dueAt {
		return []byte{1}
	}
	return b.SliceBuffer
}

// sendBatch sends batch, whose replies are those of queued.
func (e *exchange) sendBatch(batch *pb.ReplyBatch, queued []queuedReply) error {
	if e.isJudgedByClient || len(queued) == 0 {
		return e.stream.Send(batch)
	}
	batch.Replies = nil
	for _, next := range queued {
		if next.reply.Outcome == nil || next.reply.Late {
			batch.Replies = append(batch.Replies, next.reply)
			continue
		}
		prefix, err := encodeUntilVerdict(batch, next.reply)
		if err != nil {
			return err
		}
		if err := e.stream.SendMsg(mem.BufferSlice{prefix, verdictBuffer{mem.SliceBuffer{0}, e.gateway, next.dueAt}}); err != nil {
			return err
		}
		batch = &pb.ReplyBatch{State: batch.State}
	}
	if len(batch.Replies) == 0 {
		return nil
	}
	return e.stream.Send(batch)
}

// encodeUntilVerdict encodes batch with lastReply appended, except for the value of lastReply.Late.
func encodeUntilVerdict(batch *pb.ReplyBatch, lastReply *pb.Reply) (mem.SliceBuffer, error) {
	encoded, err := batch.MarshalVT()
	if err != nil {
		return nil, err
	}
	reply, err := encodeWithVerdictLast(lastReply)
	encoded = protowire.AppendBytes(protowire.AppendTag(encoded, repliesFieldNumber, protowire.BytesType), reply)
	return encoded[:len(encoded)-1], err
}

func encodeWithVerdictLast(reply *pb.Reply) ([]byte, error) {
	encoded, err := reply.MarshalVT()
	return protowire.AppendVarint(protowire.AppendTag(encoded, lateFieldNumber, protowire.VarintType), 0), err
}

// sendUploadReply ends stream with reply, which is late after dueAt if it has an outcome.
func (g *Gateway) sendUploadReply(stream pb.Objects_UploadServer, reply *pb.Reply, dueAt time.Duration) error {
	flagLateReplies([]queuedReply{{reply, dueAt}}, g.getTime()+g.options.LateMargin)
	if reply.Outcome == nil || reply.Late {
		return stream.SendAndClose(reply)
	}
	encoded, err := encodeWithVerdictLast(reply)
	if err != nil {
		return err
	}
	return stream.SendMsg(mem.BufferSlice{mem.SliceBuffer(encoded[:len(encoded)-1]), verdictBuffer{mem.SliceBuffer{0}, g, dueAt}})
}

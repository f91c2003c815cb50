package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/wire"
)

// A block ends once it reaches its target size. Blocks make Pebble's per-key
// cost negligible, and the price is that a lookup reads a whole one.
const (
	recordBlockTargetBytes = 8 << 10
	feedBlockTargetBytes   = 32 << 10
)

// encoder turns the output of an entry into keys and values. These depend on the
// entry alone, not on how entries are grouped into batches, so replay rewrites
// them unchanged.
type encoder struct {
	key, value []byte
	// Each block holds one reused element. Concatenated encodings of such blocks
	// are the encoding of a block with all the elements.
	recordBlock wire.RecordBlock
	feedBlock   wire.FeedBlock
	// historyStart is a Unix second before which this process has deleted the history.
	historyStart int64
}

func newEncoder() *encoder {
	return &encoder{
		recordBlock: wire.RecordBlock{Records: []*wire.StoredRecord{{}}},
		feedBlock:   wire.FeedBlock{Effects: []*pb.Effect{{}}},
	}
}

func (e *encoder) encode(batch *pebble.Batch, out *output) error {
	return errors.Join(e.encodeRecords(batch, out), e.encodeEffects(batch, out))
}

func (e *encoder) encodeRecords(batch *pebble.Batch, out *output) error {
	slices.SortStableFunc(out.finished, func(a, b finishedRequest) int { return cmp.Compare(a.expiryMS, b.expiryMS) })
	stored := e.recordBlock.Records[0]
	for index := 0; index < len(out.finished); {
		block := location{expiryMS: out.finished[index].expiryMS, firstRecord: out.firstRecord + uint64(index)}
		e.value = e.value[:0]
		for ; index < len(out.finished) && out.finished[index].expiryMS == block.expiryMS && len(e.value) < recordBlockTargetBytes; index++ {
			fillStoredRecord(stored, out.finished[index])
			e.key = appendIndexKey(e.key[:0], stored.Digest, block)
			if err := errors.Join(e.appendValue(&e.recordBlock), batch.Set(e.key, nil, nil)); err != nil {
				return err
			}
		}
		if err := batch.Set(makeRecordKey(block), e.value, nil); err != nil {
			return err
		}
	}
	return nil
}

func (e *encoder) encodeEffects(batch *pebble.Batch, out *output) error {
	effect := e.feedBlock.Effects[0]
	for index := 0; index < len(out.effects); {
		e.value = e.value[:0]
		for ; index < len(out.effects) && len(e.value) < feedBlockTargetBytes; index++ {
			emitted := out.effects[index]
			effect.RequestId, effect.Stream, effect.Key = emitted.accept.Id, emitted.accept.Request.GetStream(), emitted.accept.Request.GetKey()
			effect.Stage, effect.Data = emitted.stage, emitted.data
			if err := e.appendValue(&e.feedBlock); err != nil {
				return err
			}
		}
		if err := batch.Set(makeFeedKey(out.firstOffset+uint64(index)-1), e.value, nil); err != nil {
			return err
		}
	}
	return nil
}

func (e *encoder) appendValue(message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
},
) error {
	start, size := len(e.value), message.SizeVT()
	e.value = slices.Grow(e.value, size)[:start+size]
	_, err := message.MarshalToSizedBufferVT(e.value[start:])
	return err
}

package ledger

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/recordstore"
)

// feedBlockTargetBytes ends a block of effects. Blocks make Pebble's cost per key
// negligible.
const feedBlockTargetBytes = 32 << 10

// encoder turns the output of an entry into stored values. Feed blocks depend on
// the entry alone, not on how entries are grouped into batches, so replay
// rewrites them unchanged.
type encoder struct {
	value  []byte
	record wire.StoredRecord
	// feedBlock holds one reused effect. Concatenated encodings of such blocks are
	// the encoding of a block with all the effects.
	feedBlock wire.FeedBlock
	// historyStart is a Unix second before which this process has deleted the history.
	historyStart int64
}

func newEncoder() *encoder {
	return &encoder{feedBlock: wire.FeedBlock{Effects: []*pb.Effect{{}}}}
}

func (e *encoder) encodeRecords(records *recordstore.Store, out *output, clockUS int64) error {
	for index := range out.finished {
		finished := &out.finished[index]
		fillStoredRecord(&e.record, finished)
		e.value = e.value[:0]
		if err := e.appendValue(&e.record); err != nil {
			return err
		}
		if err := records.Add(finished.digest, e.value, wire.FromMicroseconds(clockUS), finished.retention); err != nil {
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
			emitted := &out.effects[index]
			effect.RequestId, effect.Stream, effect.Key = emitted.id, emitted.stream, emitted.key
			effect.Stage, effect.Data, effect.PartIndex = emitted.stage, emitted.data, emitted.partIndex
			if err := e.appendValue(&e.feedBlock); err != nil {
				return err
			}
		}
		if err := batch.Set(makeFeedKey(EffectFeed, out.firstOffset+uint64(index)-1), e.value, nil); err != nil {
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

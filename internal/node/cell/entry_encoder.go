package cell

import (
	"errors"
	"slices"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/prefetch"
)

// entryEncoder turns proposals into log entries. It reuses its messages and its
// buffer, so an entry allocates only its outcomes.
type entryEncoder struct {
	buffer      []byte
	checkpoints pointerList[wire.Checkpoint]
	completions pointerList[wire.Completion]
	outcomes    pointerList[wire.PackedOutcome]
	effects     pointerList[wire.StageEffect]
}

// encode also sets the outcome of each completion of proposed. The result is valid
// until the next call.
func (e *entryEncoder) encode(proposed *proposal) ([]byte, error) {
	prefetchProgressRecords(proposed.checkpoints)
	prefetchProgressRecords(proposed.completions)
	for index := range proposed.checkpoints {
		source, checkpoint := &proposed.checkpoints[index], e.checkpoints.add()
		checkpoint.Id, checkpoint.Stage, checkpoint.Input = &source.request.id, uint32(source.getStage()), source.output
		checkpoint.Effects, checkpoint.Timings = e.takeEffects(source), source.timings
	}
	for index := range proposed.completions {
		source, completion, outcome := &proposed.completions[index], e.completions.add(), e.outcomes.add()
		outcome.Result, outcome.Error, outcome.CompletedLate, outcome.Timings = source.output, source.failure, source.isLate, source.timings
		completion.Id, completion.Outcome, completion.Effects = &source.request.id, outcome, e.takeEffects(source)
		source.outcome = outcome.Encode()
	}
	entry := proposed.entry
	entry.Checkpoints, entry.Completions = e.checkpoints.list(), e.completions.list()

	// The concatenation of two encoded messages is the encoding of their union.
	accepts := &wire.RawEntry{Accepts: proposed.accepts}
	acceptBytes := accepts.SizeVT()
	entryBytes := acceptBytes + entry.SizeVT()
	e.buffer = slices.Grow(e.buffer[:0], entryBytes)
	data := e.buffer[:entryBytes]
	_, acceptError := accepts.MarshalToSizedBufferVT(data[:acceptBytes])
	_, entryError := entry.MarshalToSizedBufferVT(data[acceptBytes:])

	e.checkpoints.reset()
	e.completions.reset()
	e.outcomes.reset()
	e.effects.reset()
	return data, errors.Join(acceptError, entryError)
}

// takeEffects clears source's effects, each of which keeps a whole batch result in memory.
func (e *entryEncoder) takeEffects(source *progressRecord) []*wire.StageEffect {
	first := len(e.effects.list())
	for offset, data := range source.effects {
		if len(data) > 0 {
			effect := e.effects.add()
			effect.Stage, effect.Data = uint32(source.firstEffectStage+offset), data
		}
	}
	clear(source.effects)
	return slices.Clip(e.effects.list()[first:])
}

// prefetchProgressRecords takes two passes, since the second needs what the first loads.
func prefetchProgressRecords(records []progressRecord) {
	for index := range records {
		source := &records[index]
		prefetch.Object(&source.request.id)
		prefetch.Slice(source.timings)
		prefetch.Slice(source.effects)
		prefetch.Slice(source.output)
	}
	for index := range records {
		for _, data := range records[index].effects {
			prefetch.Slice(data)
		}
	}
}

// pointerList is a list of pointers whose targets are reused after a reset.
type pointerList[T any] struct {
	pointers  []*T
	usedCount int
}

// add appends a pointer to a zero value.
func (l *pointerList[T]) add() *T {
	if l.usedCount == len(l.pointers) {
		l.pointers = append(l.pointers, new(T))
	}
	l.usedCount++
	return l.pointers[l.usedCount-1]
}

func (l *pointerList[T]) list() []*T { return l.pointers[:l.usedCount] }

func (l *pointerList[T]) reset() {
	var zero T
	for _, pointer := range l.list() {
		*pointer = zero
	}
	l.usedCount = 0
}

package history

import (
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// blockBytes is the uncompressed size at which a partition's block is written.
	blockBytes = 32 << 10
	// queuedBlockLimit covers two seconds of a stalled disk at 150,000 requests/s.
	// Beyond it, recording blocks; it never drops a record.
	queuedBlockLimit = 4096
)

// The field numbers of Block. Appending one encoded field at a time yields a
// valid Block without holding the records in memory.
const (
	fieldSubmissions protowire.Number = 1
	fieldReplies     protowire.Number = 2
	fieldEffects     protowire.Number = 3
)

// Writer records a history. Its Record methods are safe for concurrent use and
// copy their argument; compression and I/O happen on another goroutine.
type Writer struct {
	partitions [PartitionCount]openBlock
	queue      chan queuedMessage
	spare      chan []byte
	finished   chan error
}

type openBlock struct {
	mutex   sync.Mutex
	encoded []byte
}

type queuedMessage struct {
	tag     uint16
	encoded []byte
}

// encodeFunc is the MarshalToSizedBufferVT of a message.
type encodeFunc func([]byte) (int, error)

// NewWriter starts a history on output. Close reports any write error.
func NewWriter(output io.Writer, header *Header) *Writer {
	w := &Writer{
		queue:    make(chan queuedMessage, queuedBlockLimit),
		spare:    make(chan []byte, PartitionCount),
		finished: make(chan error, 1),
	}
	w.queue <- queuedMessage{tagHeader, appendMessage(nil, header.MarshalToSizedBufferVT, header.SizeVT())}
	go func() { w.finished <- w.writeFrames(output) }()
	return w
}

// RecordSubmission adds submission to the history.
func (w *Writer) RecordSubmission(submission *Submission) {
	w.appendRecord(submission.DocumentId, fieldSubmissions, submission.SizeVT(), submission.MarshalToSizedBufferVT)
}

// RecordReply adds reply to the history.
func (w *Writer) RecordReply(reply *Reply) {
	w.appendRecord(reply.DocumentId, fieldReplies, reply.SizeVT(), reply.MarshalToSizedBufferVT)
}

// RecordEffect adds effect to the history.
func (w *Writer) RecordEffect(effect *Effect) {
	w.appendRecord(effect.DocumentId, fieldEffects, effect.SizeVT(), effect.MarshalToSizedBufferVT)
}

// RecordStatus adds sample to the history.
func (w *Writer) RecordStatus(sample *StatusSample) {
	w.queue <- queuedMessage{tagStatus, appendMessage(nil, sample.MarshalToSizedBufferVT, sample.SizeVT())}
}

// Close writes the remaining records and the trailer. No Record call may
// overlap or follow it.
func (w *Writer) Close(trailer *Trailer) error {
	for partition := range w.partitions {
		if encoded := w.partitions[partition].encoded; len(encoded) > 0 {
			w.queue <- queuedMessage{uint16(partition), encoded}
		}
	}
	w.queue <- queuedMessage{tagTrailer, appendMessage(nil, trailer.MarshalToSizedBufferVT, trailer.SizeVT())}
	close(w.queue)
	return <-w.finished
}

// appendRecord takes no interface, which would move each record to the heap.
func (w *Writer) appendRecord(documentID uint64, field protowire.Number, size int, encode encodeFunc) {
	partition := getPartition(documentID)
	block := &w.partitions[partition]
	block.mutex.Lock()
	defer block.mutex.Unlock()
	block.encoded = protowire.AppendTag(block.encoded, field, protowire.BytesType)
	block.encoded = protowire.AppendVarint(block.encoded, uint64(size))
	block.encoded = appendMessage(block.encoded, encode, size)
	if len(block.encoded) < blockBytes {
		return
	}
	// Queueing under the lock keeps a partition's blocks in order.
	w.queue <- queuedMessage{uint16(partition), block.encoded}
	select {
	case block.encoded = <-w.spare:
	default:
		block.encoded = make([]byte, 0, blockBytes+blockBytes/8)
	}
}

func appendMessage(buffer []byte, encode encodeFunc, size int) []byte {
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	// Encoding into a buffer of the exact size has no failure case.
	_, _ = encode(buffer[len(buffer)-size:])
	return buffer
}

// writeFrames drains the queue even after an error, so that recording never
// blocks on a failed disk.
func (w *Writer) writeFrames(output io.Writer) error {
	_, err := io.WriteString(output, formatLine)
	var frame []byte
	for queued := range w.queue {
		if err != nil {
			continue
		}
		frame = encodeFrame(frame, queued.tag, queued.encoded)
		_, err = output.Write(frame)
		if cap(queued.encoded) < blockBytes {
			continue
		}
		select {
		case w.spare <- queued.encoded[:0]:
		default:
		}
	}
	return err
}

package history

import (
	"bytes"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeHistory(t testing.TB, documentCount int) []byte {
	t.Helper()
	var file bytes.Buffer
	writer := NewWriter(&file, &Header{RunId: "run", ShardCount: 1})
	var senders sync.WaitGroup
	const senderCount = 4
	for sender := range senderCount {
		senders.Go(func() {
			for id := uint64(sender); id < uint64(documentCount); id += senderCount {
				writer.RecordSubmission(&Submission{DocumentId: id, ScheduledUs: int64(id)})
				writer.RecordReply(&Reply{DocumentId: id, ReceivedUs: 1})
				writer.RecordReply(&Reply{DocumentId: id, ReceivedUs: 2, ResultHeader: make([]byte, 256)})
				writer.RecordEffect(&Effect{DocumentId: id, Source: Source_SOURCE_FEED})
			}
		})
	}
	senders.Wait()
	require.NoError(t, writer.Close(&Trailer{Measurements: []byte("{}")}))
	return file.Bytes()
}

func readPartitions(file []byte) (*Reader, []*Block, error) {
	reader, err := NewReader("test", bytes.NewReader(file))
	if err != nil {
		return nil, nil, err
	}
	blocks := make([]*Block, PartitionCount)
	for partition := range blocks {
		blocks[partition] = &Block{}
		if err := reader.ReadPartition(partition, blocks[partition]); err != nil {
			return nil, nil, err
		}
	}
	return reader, blocks, nil
}

func TestRecordsOfADocumentShareAPartitionAndKeepTheirOrder(t *testing.T) {
	const documentCount = 60_000 // several blocks in each partition
	reader, blocks, err := readPartitions(writeHistory(t, documentCount))
	require.NoError(t, err)
	if reader.Header.RunId != "run" || string(reader.Trailer.Measurements) != "{}" {
		t.Errorf("header = %v, trailer = %v", reader.Header, reader.Trailer)
	}
	total := 0
	for partition, block := range blocks {
		replyCounts := map[uint64]int64{}
		for _, reply := range block.Replies {
			replyCounts[reply.DocumentId]++
			if reply.ReceivedUs != replyCounts[reply.DocumentId] {
				t.Fatalf("document %d: replies are out of order", reply.DocumentId)
			}
		}
		for _, submission := range block.Submissions {
			if count := replyCounts[submission.DocumentId]; count != 2 {
				t.Fatalf("document %d has %d replies in its partition, expected 2", submission.DocumentId, count)
			}
		}
		if count := len(block.Submissions); len(block.Effects) != count || count > 2*documentCount/PartitionCount {
			t.Errorf("partition %d: %d submissions, %d effects", partition, count, len(block.Effects))
		}
		total += len(block.Submissions)
	}
	if total != documentCount {
		t.Errorf("read %d submissions, expected %d", total, documentCount)
	}
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	file := writeHistory(t, 5)
	for offset := range file {
		if _, _, err := readPartitions(file[:offset]); err == nil {
			t.Errorf("truncation to %d of %d bytes was not detected", offset, len(file))
		}
		damaged := bytes.Clone(file)
		damaged[offset] ^= 1
		if _, _, err := readPartitions(damaged); err == nil {
			t.Errorf("bit flip at offset %d was not detected", offset)
		}
	}
	if _, _, err := readPartitions(append(bytes.Clone(file), file...)); err == nil {
		t.Error("concatenated files were read as the first file")
	}
}

func TestUnknownVersionIsNamed(t *testing.T) {
	_, _, err := readPartitions([]byte("vireo-history 2\n"))
	if err == nil || !strings.Contains(err.Error(), "vireo-history 2") {
		t.Errorf("error = %v, expected it to name the version", err)
	}
}

type failingWriter struct{ err error }

func (w failingWriter) Write([]byte) (int, error) { return 0, w.err }

func TestWriteErrorIsReportedAndDoesNotBlockRecording(t *testing.T) {
	expected := errors.New("disk full")
	writer := NewWriter(failingWriter{expected}, &Header{})
	reply := &Reply{ResultHeader: make([]byte, blockBytes)}
	for range 2 * queuedBlockLimit {
		writer.RecordReply(reply)
	}
	if err := writer.Close(&Trailer{}); !errors.Is(err, expected) {
		t.Errorf("Close() = %v, expected %v", err, expected)
	}
}

// FuzzReader passes the input both as a file and as the body of a frame with a
// valid checksum, which random mutation alone would not reach.
func FuzzReader(f *testing.F) {
	f.Add(writeHistory(f, 3))
	f.Add(appendMessage(nil, (&Block{Replies: []*Reply{{}}}).MarshalToSizedBufferVT, 2))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _, _ = readPartitions(input)
		file := append([]byte(formatLine), encodeFrame(nil, tagHeader, nil)...)
		file = append(file, encodeFrame(nil, 0, input)...)
		file = append(file, encodeFrame(nil, tagTrailer, nil)...)
		_, _, err := readPartitions(file)
		if expected := new(Block).UnmarshalVTUnsafe(input); (err == nil) != (expected == nil) {
			t.Errorf("reading the frame gave %v; decoding its body gave %v", err, expected)
		}
	})
}

package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

// fingerprint identifies the content of a document: its payload, type, size and options.
type fingerprint struct {
	// Stamp covers a file's metadata in place of its bytes. While it stays equal, so does Digest.
	Stamp  uint64
	Digest [16]byte
}

func newContentHasher(request *client.Request) *xxh3.Hasher {
	hasher := xxh3.New()
	fmt.Fprintf(hasher, "%q %d", request.Type, request.SizeBytes)
	for _, option := range pb.NewOptions(request.Options) {
		fmt.Fprintf(hasher, " %q=%q", option.Name, option.Value)
	}
	fmt.Fprintln(hasher)
	return hasher
}

func computeStamp(request *client.Request, file *sourceFile) uint64 {
	hasher, status := newContentHasher(request), file.opened.Sys().(*syscall.Stat_t)
	fmt.Fprint(hasher, status.Ino, status.Size, status.Mtim, status.Ctim)
	return hasher.Sum64()
}

// computeFingerprint takes the payload from content, not from request. stamp is 0 for a document without a file.
func computeFingerprint(request *client.Request, stamp uint64, content io.Reader) (fingerprint, error) {
	hasher := newContentHasher(request)
	_, err := io.Copy(hasher, content)
	return fingerprint{stamp, hasher.Sum128().Bytes()}, err
}

// readFingerprint returns the present fingerprint of document. It reads no file whose stamp is that of known.
func (s Settings) readFingerprint(document Document, known fingerprint) (fingerprint, error) {
	request := s.newSubmission(document)
	if document.Path == "" {
		return computeFingerprint(&request, 0, strings.NewReader(document.Payload))
	}
	file, err := openSourceFile(s.resolvePath(document.Path))
	if err != nil {
		return fingerprint{}, err
	}
	defer file.Close()
	if stamp := computeStamp(&request, file); stamp != known.Stamp {
		return computeFingerprint(&request, stamp, file.newReader())
	}
	return known, nil
}

// markChangedDocuments compares each document that was sent with the source. One whose file is gone keeps its state.
func (r *Runner) markChangedDocuments(ctx context.Context) {
	indexes := r.Store.selectIndexes(func(sent record) bool { return sent.hasFingerprint() && !sent.IsUnlisted })
	consumeQueue(ctx, maxOpenFiles, newClosedQueue(indexes), func(index int) {
		known := r.Store.getRecord(index).Fingerprint
		present, err := r.Store.Settings.readFingerprint(r.Store.documents[index], known)
		if err == nil || errors.Is(err, errFileChanged) || errors.Is(err, errFileTooLarge) {
			r.Store.editRecord(index, func(sent *record) {
				if sent.IsChanged = err != nil || present.Digest != known.Digest; !sent.IsChanged {
					sent.Fingerprint = present
				}
			})
		}
	})
}

// resubmitDocuments makes the documents that are reported in state pending. It leaves one whose earlier request may be unfinished,
// so that a cancel still reaches that, and one that is marked as changed unless its content has been compared.
func (r *Runner) resubmitDocuments(ctx context.Context, state State) {
	if state == StateChanged {
		r.markChangedDocuments(ctx)
	}
	indexes := r.Store.selectIndexes(func(sent record) bool {
		return sent.getReportedState() == state && (!sent.IsChanged || sent.hasFingerprint())
	})
	consumeQueue(ctx, maxOpenFiles, newClosedQueue(indexes), func(index int) {
		sent := r.Store.getRecord(index)
		if sent.IsChanged {
			if _, err := r.Store.Settings.CheckDocument(r.Store.documents[index]); err != nil {
				return
			}
		}
		isInDoubt := sent.State == StateSent || sent.State == StateUnknown
		if isInDoubt && r.mayHaveUnfinishedRequest(ctx, index) || sent.State == StateAccepted && !r.recordRead(index, r.waitForStatus(ctx, index)) {
			return
		}
		r.Store.editRecord(index, func(stored *record) {
			stored.ResubmittedUs = max(time.Now().UnixMicro(), stored.FirstSentUs)
			stored.setState(StatePending)
		})
	})
}

package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/storage/objectstore"
)

// A gateway never deletes an object. It cannot know whether a leader has accepted it.

const (
	// DefaultUploadBufferBytes is the default of Options.UploadBufferBytes.
	DefaultUploadBufferBytes = 1 << 30
	// A download holds a part that it reads and one that it sends.
	downloadPartBytes, maxDownloadCount = 128 << 10, 1024
	storeWarningInterval                = 10 * time.Second
)

// objectAccess is what a gateway's uploads and downloads share.
type objectAccess struct {
	uploads, downloads *transferBudget
	warnings           rate.Sometimes
	damaged            damagedResults
}

func newObjectAccess(uploadBufferBytes int64) *objectAccess {
	return &objectAccess{
		uploads: newTransferBudget(uploadBufferBytes), downloads: newTransferBudget(maxDownloadCount * downloadPartBytes),
		warnings: rate.Sometimes{Interval: storeWarningInterval}, damaged: damagedResults{expiryTimes: map[string]time.Duration{}},
	}
}

// storePayload makes body durable in the object store, as the payload of the submission c,
// which has not started. It returns nil, or else the reply that ends c.
func (g *Gateway) storePayload(ctx context.Context, c *call, body *uploadBody) *pb.Reply {
	chain := g.catalogs.current.Load().chain
	body.maxBytes = chain.ObjectStore.GetMaxPayloadBytes()
	if c.isResend {
		body.hasher = xxh3.New()
	}
	if chain.ObjectStore == nil {
		return c.rejectUpload(pb.NewPayloadTooLargeError())
	} else if body.declaredBytes > body.maxBytes {
		return c.handleLargePayload(body)
	}
	if code := c.predictRefusal(); code != "" {
		return c.route.declineUpload(c, code, c.describeRefusal(code))
	}
	body.source = busyReader{body.source, g.options.RequestThreads}

	store, err := g.options.Objects.GetStore(ctx, chain)
	if err == nil {
		release := g.objects.uploads.reserve(c.stream.Name, max(store.EstimateBufferBytes(body.declaredBytes), pb.MaxPayloadBytes))
		if release == nil {
			return c.route.declineUpload(c, pb.CodeOverloaded, describeShareLimit(c.stream.Name, "upload buffers"))
		}
		defer release()
		name := objectname.New(store.GetOwner(c.route.cell), c.stream.Name, c.key)
		// A client that leaves fails the next read. The store then needs a live context to drop the parts.
		c.request.PayloadObject, err = store.Write(context.WithoutCancel(ctx), name, body, c.route.committedIndex.Load)
	}
	if body.failure.GetCode() == pb.CodePayloadTooLarge {
		return c.handleLargePayload(body)
	}
	if cause := cmp.Or(body.failure, g.checkAccess(body.authorization, c.stream.Name, false)); cause != nil {
		return c.rejectUpload(cause)
	} else if err != nil {
		return c.route.declineUpload(c, pb.CodeUnavailable, g.reportStoreError(err).Message)
	}
	c.receivedAt = g.getTime() // the deadline still counts from startedAt
	return nil
}

// handleLargePayload is storePayload for a body above its maxBytes. The limit may have been higher at
// the first attempt, so a resend continues as a lookup, with the checksum of its payload.
func (c *call) handleLargePayload(body *uploadBody) *pb.Reply {
	g, tooLarge := c.route.gateway, newTooLargeError(body.maxBytes)
	tooLarge = g.catalogs.current.Load().confirmDenial(tooLarge.Code, tooLarge.Message)
	if !c.isResend || tooLarge.Code == pb.CodeUnavailable || body.declaredBytes > pb.MaxObjectBytes {
		return c.rejectUpload(tooLarge)
	}
	body.maxBytes, body.failure = pb.MaxObjectBytes, nil
	if _, err := io.Copy(io.Discard, body); err != nil {
		return c.rejectUpload(body.failure)
	}
	checksum := body.hasher.Sum128().Bytes()
	c.request.PayloadObject = &pb.Object{SizeBytes: body.readBytes, Checksum: checksum[:]}
	c.limitError, c.receivedAt = tooLarge, g.getTime()
	return nil
}

// busyReader is a source that need not block between its reads.
type busyReader struct {
	source         io.Reader
	requestThreads func()
}

func (r busyReader) Read(buffer []byte) (int, error) {
	r.requestThreads()
	return r.source.Read(buffer)
}

// predictRefusal returns the code with which c would be refused whatever its payload, or "".
// A resend needs its payload even then, to be compared with the original's.
func (c *call) predictRefusal() string {
	switch {
	case c.route.gateway.isClosing():
		return pb.CodeUnavailable
	case c.isResend:
		return ""
	case c.isTighterThanAllowed():
		return pb.CodeDeadlineInfeasible
	case c.stream.IsPaused():
		return pb.CodeStreamPaused
	case c.route.getControlConn() == nil:
		return pb.CodeUnavailable
	}
	return ""
}

// rejectUpload returns the reply to an upload that has failed with cause. A size limit is final only if the chain is current.
func (c *call) rejectUpload(cause *pb.Error) *pb.Reply {
	if cause.Code == pb.CodePayloadTooLarge {
		cause = c.route.gateway.catalogs.current.Load().confirmDenial(cause.Code, cause.Message)
	}
	if cause.Code == pb.CodeUnavailable {
		return c.route.declineUpload(c, cause.Code, cause.Message)
	}
	return &pb.Reply{Status: pb.Status_STATUS_ERROR, Error: cause}
}

// declineUpload returns the reply to a call that will not be started.
func (r *route) declineUpload(c *call, code, message string) *pb.Reply {
	replies := make(replyChannel, 1)
	c.responder, c.isRetryFutile = replies, code == pb.CodeDeadlineInfeasible && c.isTighterThanAllowed()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.declineLocked(c, code, r.gateway.getTime())
	return &pb.Reply{Status: (<-replies).Status, Error: &pb.Error{Code: code, Message: message}}
}

// reportStoreError logs err, which names the store, and returns what a client may know of it.
func (g *Gateway) reportStoreError(err error) *pb.Error {
	g.objects.warnings.Do(func() { g.options.Logger.Warn("a call to the object store failed", "error", err) })
	if errors.Is(err, objectstore.ErrLost) {
		return newResultLostError()
	}
	return &pb.Error{Code: pb.CodeUnavailable, Message: "the object store is unavailable; the gateway's log has the cause"}
}

// download is an open result.
type download struct {
	gateway *Gateway
	// recordDamage, if set, is called if the content does not match its reference.
	recordDamage func()
	// checkAccess precedes each part.
	checkAccess func() *pb.Error
	content     io.ReadCloser
	release     func()
}

// openResult expects that authorization may read stream.
func (g *Gateway) openResult(ctx context.Context, authorization, stream string, object *pb.Object) (*download, *pb.Error) {
	d := &download{gateway: g, release: g.objects.downloads.reserve(stream, downloadPartBytes)}
	if d.release == nil {
		return nil, &pb.Error{Code: pb.CodeUnavailable, Message: describeShareLimit(stream, "downloads")}
	}
	d.checkAccess = func() *pb.Error {
		return g.confirmReadAccess(authorization, stream, g.getTime()-g.options.CommitTimeout)
	}
	store, err := g.options.Objects.GetStore(ctx, g.catalogs.current.Load().chain)
	if err == nil {
		// A client that leaves fails the next write, and is not taken for a failure of the store.
		d.content, err = store.Open(context.WithoutCancel(ctx), stream, object)
	}
	if err == nil {
		return d, nil
	}
	d.release()
	if errors.Is(err, objectstore.ErrForeign) || errors.Is(err, objectstore.ErrNotConfigured) {
		return nil, g.catalogs.current.Load().confirmDenial(pb.CodeNotFound, objectstore.ErrForeign.Error())
	}
	return nil, g.reportStoreError(err)
}

// sendParts passes the content to send, which must not keep a part, and closes d. It ends once the token
// is revoked, or may have been revoked for longer than the commit timeout.
func (d *download) sendParts(send func(part []byte) error) *pb.Error {
	defer d.release()
	defer d.content.Close()
	for buffer := make([]byte, downloadPartBytes); ; {
		d.gateway.options.RequestThreads()
		count, err := d.content.Read(buffer)
		if err == io.EOF {
			return nil
		} else if err != nil {
			if errors.Is(err, objectstore.ErrLost) && d.recordDamage != nil {
				d.recordDamage()
			}
			return d.gateway.reportStoreError(err)
		}
		if cause := d.checkAccess(); cause != nil {
			return cause
		}
		if err := send(buffer[:count]); err != nil {
			return &pb.Error{Code: pb.CodeUnavailable, Message: err.Error()}
		}
	}
}

// replyChannel is a responder with room for every reply that it gets.
type replyChannel chan *pb.Reply

func (r replyChannel) sendReply(reply *pb.Reply, _ time.Duration, _ bool) { r <- reply }

func (replyChannel) addJoinedCall(*call) {}

package objectstore

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"

	"example.com/vireo/internal/sys/rawio"
)

// openBucket restricts S3 to HTTP/1.1, where cancelling a stalled transfer closes its connection.
// HTTP/2 would keep sending every call over a dead one.
func openBucket(ctx context.Context, address string) (*blob.Bucket, error) {
	bucket, err := blob.OpenBucket(ctx, address)
	var client *s3.Client
	if err == nil && bucket.As(&client) {
		// A bucket's URL has no parameter for the transport.
		options := client.Options()
		options.HTTPClient = progressClient{options.HTTPClient.(*awshttp.BuildableClient).WithTransportOptions(func(transport *http.Transport) {
			transport.Protocols, transport.TLSClientConfig.NextProtos = new(http.Protocols), nil
			transport.Protocols.SetHTTP1(true)
		}).WithDialerOptions(func(dialer *net.Dialer) { dialer.Control = limitUnsentBytes })}
		options.HTTPClient = errorPageClient{options.HTTPClient}
		*client = *s3.New(options)
	}
	return bucket, err
}

func limitUnsentBytes(_, _ string, socket syscall.RawConn) error {
	return rawio.LimitUnsentBytes(socket)
}

// progressClient reports the sending of each request's body to the watchdog of its context. The
// driver's reads of the content show no progress, since it buffers up to MaxBufferBytes.
type progressClient struct{ s3.HTTPClient }

func (c progressClient) Do(request *http.Request) (*http.Response, error) {
	if w, hasWatchdog := request.Context().Value(watchdogKey{}).(*watchdog); hasWatchdog && request.Body != nil && request.Body != http.NoBody {
		body := &progressBody{ReadCloser: request.Body, watchdog: w}
		defer func() { w.unconfirmedBytes.Add(-body.sentBytes.Load()) }()
		request.Body = body
	}
	return c.HTTPClient.Do(request)
}

type progressBody struct {
	io.ReadCloser
	watchdog  *watchdog
	sentBytes atomic.Int64
}

func (b *progressBody) Read(buffer []byte) (int, error) {
	b.watchdog.recordProgress()
	b.watchdog.lastSentAt.Store(new(time.Now()))
	count, err := b.ReadCloser.Read(buffer)
	b.sentBytes.Add(int64(count))
	b.watchdog.unconfirmedBytes.Add(int64(count))
	return count, err
}

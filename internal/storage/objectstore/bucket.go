package objectstore

import (
	"context"
	"net/http"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
)

// openBucket restricts S3 to HTTP/1.1, where cancelling a stalled transfer closes its connection.
// HTTP/2 would keep sending every call over a dead one.
func openBucket(ctx context.Context, address string) (*blob.Bucket, error) {
	bucket, err := blob.OpenBucket(ctx, address)
	var client *s3.Client
	if err == nil && bucket.As(&client) {
		// A bucket's URL has no parameter for the transport.
		options := client.Options()
		options.HTTPClient = options.HTTPClient.(*awshttp.BuildableClient).WithTransportOptions(func(transport *http.Transport) {
			transport.Protocols, transport.TLSClientConfig.NextProtos = new(http.Protocols), nil
			transport.Protocols.SetHTTP1(true)
		})
		*client = *s3.New(options)
	}
	return bucket, err
}

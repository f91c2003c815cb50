package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/internal/storage/raftlog/snapshot"
)

const (
	holdInterval = time.Second
	// downloadRetryTimeout is how long a backup waits for an unavailable object store.
	downloadRetryTimeout = 2 * time.Minute
)

// holdObjects keeps cell from removing objects until ctx ends.
func holdObjects(ctx context.Context, client pb.BackupsClient, cell int) error {
	renewHold := func() error {
		ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
		defer cancel()
		return control.RetryCall(ctx, func() error {
			_, err := client.HoldObjects(ctx, &pb.HoldObjectsRequest{Cell: uint32(cell)})
			return err
		})
	}
	if err := renewHold(); err != nil {
		return err
	}
	go func() {
		for limiter := rate.NewLimiter(rate.Every(holdInterval), 1); limiter.Wait(ctx) == nil; {
			_ = renewHold() // a download notices a removal
		}
	}()
	return nil
}

// downloadObjects adds the objects of a copied cell to the backup, and records them in copied.
func downloadObjects(ctx context.Context, options TakeOptions, objects cellObjects, copied *CellCopy) error {
	var mutex sync.Mutex
	limiter := rate.NewLimiter(rate.Limit(options.MaxBytesPerSecond), snapshot.ChunkBytes)
	err := objects.transferAll(ctx, func(ctx context.Context, stream string, name objectname.Name, object *pb.Object) error {
		// The whole wait comes first, because a gateway ends a download that is read slowly.
		for remainingBytes := object.SizeBytes; remainingBytes > 0; remainingBytes -= snapshot.ChunkBytes {
			if err := limiter.WaitN(ctx, int(min(remainingBytes, snapshot.ChunkBytes))); err != nil {
				return err
			}
		}
		retryContext, cancel := context.WithTimeout(ctx, downloadRetryTimeout)
		defer cancel()
		err := control.RetryCall(retryContext, func() error {
			return downloadObject(ctx, options.Objects, &pb.DownloadRequest{Stream: stream, Object: object}, objects.store, name)
		})
		mutex.Lock()
		defer mutex.Unlock()
		if code := status.Code(err); code == codes.DataLoss || code == codes.NotFound {
			copied.LostObjects = append(copied.LostObjects, object.Name)
			return nil
		}
		copied.ObjectCount++
		copied.ObjectBytes += object.SizeBytes
		return err
	})
	slices.Sort(copied.LostObjects)
	return err
}

func downloadObject(ctx context.Context, client pb.ObjectsClient, request *pb.DownloadRequest, target *objectstore.Store, name objectname.Name) error {
	return runWithStallTimeout(ctx, func(ctx context.Context, reportProgress func()) error {
		stream, err := client.Download(ctx, request)
		if err != nil {
			return err
		}
		written, err := target.Write(ctx, name, &downloadReader{stream: stream, reportProgress: reportProgress}, nil)
		if err == nil && !bytes.Equal(written.Checksum, request.Object.Checksum) {
			return fmt.Errorf("the download has the checksum %x, expected %x", written.Checksum, request.Object.Checksum)
		}
		return err
	})
}

type downloadReader struct {
	stream         pb.Objects_DownloadClient
	reportProgress func()
	unread         []byte
}

func (r *downloadReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		part, err := r.stream.Recv()
		if err != nil {
			return 0, err
		}
		r.reportProgress()
		r.unread = part.Data
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

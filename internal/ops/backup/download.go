package backup

import (
	"bytes"
	"cmp"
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

// cellDownloads holds the objects of one cell in the backup, over all snapshots of that cell.
type cellDownloads struct {
	client  pb.ObjectsClient
	limiter *rate.Limiter
	// store is nil until a snapshot has had an object.
	store *objectstore.Store
	// isStored has the name of each object that was tried, and false for a missing one.
	isStored map[string]bool
}

func newCellDownloads(options TakeOptions) *cellDownloads {
	return &cellDownloads{client: options.Objects, limiter: rate.NewLimiter(rate.Limit(options.MaxBytesPerSecond), snapshot.ChunkBytes)}
}

// synchronize gives the backup exactly the objects of a snapshot, and records them in copied. missingCount omits those that an earlier call has missed.
func (d *cellDownloads) synchronize(ctx context.Context, objects cellObjects, copied *CellCopy) (missingCount int, _ error) {
	var mutex sync.Mutex
	wasStored := d.isStored
	d.store, d.isStored = cmp.Or(objects.store, d.store), map[string]bool{}
	err := objects.transferAll(ctx, func(ctx context.Context, stream string, name objectname.Name, object *pb.Object) error {
		isStored, wasTried := wasStored[object.Name]
		if !wasTried {
			err := d.downloadWithRetries(ctx, &pb.DownloadRequest{Stream: stream, Object: object}, name)
			// NotFound is for a reference that an earlier release logged although the cluster has no object store.
			if code := status.Code(err); err != nil && code != codes.DataLoss && code != codes.NotFound {
				return err
			}
			isStored = err == nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		d.isStored[object.Name] = isStored
		if isStored {
			copied.ObjectCount++
			copied.ObjectBytes += object.SizeBytes
			return nil
		}
		copied.LostObjects = append(copied.LostObjects, object.Name)
		if !wasTried {
			missingCount++
		}
		return nil
	})
	slices.Sort(copied.LostObjects)
	for name, isStored := range wasStored {
		if err == nil && isStored && !d.isStored[name] {
			err = d.store.Delete(ctx, name)
		}
	}
	return missingCount, err
}

func (d *cellDownloads) downloadWithRetries(ctx context.Context, request *pb.DownloadRequest, name objectname.Name) error {
	// The whole wait comes first, because a gateway ends a download that is read slowly.
	for remainingBytes := request.Object.SizeBytes; remainingBytes > 0; remainingBytes -= snapshot.ChunkBytes {
		if err := d.limiter.WaitN(ctx, int(min(remainingBytes, snapshot.ChunkBytes))); err != nil {
			return err
		}
	}
	// The timeout covers one outage: it counts from the end of the last attempt that has received data.
	for interruptionCount := 1; ; interruptionCount++ {
		retryContext, cancel := context.WithTimeout(ctx, downloadRetryTimeout)
		hasReceived := false
		err := control.RetryCall(retryContext, func() error {
			return downloadObject(ctx, d.client, request, d.store, name, func() { hasReceived = true; cancel() })
		})
		cancel()
		if !hasReceived || status.Code(err) != codes.Unavailable || interruptionCount == maxInterruptedAttempts {
			return err
		}
	}
}

func downloadObject(ctx context.Context, client pb.ObjectsClient, request *pb.DownloadRequest, target *objectstore.Store, name objectname.Name, onData func()) error {
	return runWithStallTimeout(ctx, func(ctx context.Context, reportProgress func()) error {
		stream, err := client.Download(ctx, request)
		if err != nil {
			return err
		}
		written, err := target.Write(ctx, name, &downloadReader{stream: stream, reportProgress: func() { reportProgress(); onData() }}, nil)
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

package worker

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/storage/objectstore"
)

// A batch cannot tell a slow store from a silent one. A probe waits longer, so it can, and then downloads the content for the next batch.
// Content that arrives too slowly for a batch is prefetched without a probe.

const (
	// maxPrefetchedBytes bounds that content. The last item that is admitted may exceed it.
	maxPrefetchedBytes = 256 << 20
	// A request may visit every other worker of a large pool first, so half of those bytes are held for longPrefetchTime.
	longPrefetchTime = time.Hour
	// maxPrefetchRetryTime limits the retries of one object, which keep the bytes of its whole item reserved.
	maxPrefetchRetryTime = time.Minute
)

// suspension keeps batches from downloading the objects of one item.
type suspension struct {
	idleTimer *time.Timer
	cancel    context.CancelFunc
	// isDownloading makes idleTimer ineffective, since a prefetch may take longer than readCheckPeriod.
	isDownloading atomic.Bool
	// prefetched maps the names of the objects to their downloads, once all of those have ended.
	prefetched atomic.Pointer[map[string]download]
}

type download struct {
	content []byte
	err     error
}

// takeContent ends the suspension with ctx if it has the content, since the items of a batch may read several of its objects.
func (s *suspension) takeContent(ctx context.Context, name string) ([]byte, error) {
	s.idleTimer.Reset(readCheckPeriod)
	prefetched := s.prefetched.Load()
	if prefetched == nil {
		return nil, errStoreUnavailable
	}
	context.AfterFunc(ctx, s.cancel)
	return bytes.Clone((*prefetched)[name].content), (*prefetched)[name].err
}

// findSuspensions reports whether a suspension of one of objects has its content, and whether one still lacks it. That counts as a read of the latter.
func (c *ObjectClient) findSuspensions(objects []*pb.Object) (isPrefetched, isPending bool) {
	for _, object := range objects {
		if value, isSuspended := c.failedReads.Load(object.Name); isSuspended {
			if s := value.(*suspension); s.prefetched.Load() == nil {
				s.idleTimer.Reset(readCheckPeriod)
				return isPrefetched, true
			}
			isPrefetched = true
		}
	}
	return isPrefetched, false
}

// SumObjectSizes returns the total size of objects in bytes.
func SumObjectSizes(objects []*pb.Object) (sizeBytes int64) {
	for _, object := range objects {
		sizeBytes += object.SizeBytes
	}
	return sizeBytes
}

// suspendReads fails the reads of failed until a probe has read all of it, since any part may hang. If that probe had a gap of stallTimeout,
// it prefetches objects, which are all that the item needs. It also ends after readCheckPeriod without such a read, since the request may have an outcome by then.
// If failed is nil, the prefetch starts without a probe, and the reads of the first of objects fail meanwhile.
func (c *ObjectClient) suspendReads(stallTimeout time.Duration, stream string, failed *pb.Object, objects []*pb.Object) {
	c.suspensionMutex.Lock()
	defer c.suspensionMutex.Unlock()
	if _, isPending := c.findSuspensions(objects); isPending { // several reads of one item have failed together
		return
	}
	if len(objects) > 2 { // any result of a join can fail the next attempt, whatever the probe shows
		stallTimeout = 0
	}
	// The suspension outlives the memory of the batch, which these alias.
	stream, objects = strings.Clone(stream), slices.Clone(objects)
	if failed != nil {
		failed = cloneObject(failed)
	}
	for index, object := range objects {
		objects[index] = cloneObject(object)
	}
	ctx, cancel := context.WithCancel(c.Lifetime)
	s := &suspension{cancel: cancel}
	s.idleTimer = time.AfterFunc(readCheckPeriod, func() {
		if !s.isDownloading.Load() {
			cancel()
		}
	})
	name := cmp.Or(failed, objects[0]).Name
	if _, isPrefetched := c.failedReads.LoadOrStore(name, s); isPrefetched {
		s.idleTimer.Stop()
		cancel()
		return
	}
	context.AfterFunc(ctx, func() { c.failedReads.CompareAndDelete(name, s) })
	go func() {
		defer cancel()
		defer s.idleTimer.Stop()
		if failed == nil || c.probeObject(ctx, stream, failed) >= stallTimeout {
			c.prefetchObjects(ctx, s, stream, objects)
		}
	}()
}

// probeObject reads object until that is no outage, and returns the longest pause of the last read.
func (c *ObjectClient) probeObject(ctx context.Context, stream string, object *pb.Object) time.Duration {
	var meter gapMeter
	c.probeUntilRecovery(ctx, c.chain.Load(), maxObjectProbeInterval, func(ctx context.Context, store *objectstore.Store) error {
		meter = gapMeter{progressAt: time.Now()}
		err := newReadProbe(stream, object, object.SizeBytes, &meter)(ctx, store)
		if meter.recordProgress(); ctx.Err() == nil {
			c.readChecker.observeDownload(meter.maxGap, err)
		}
		return err
	})
	return meter.maxGap
}

func (c *ObjectClient) registerSuspension(ctx context.Context, s *suspension, objects []*pb.Object) {
	for _, object := range objects {
		c.failedReads.Store(object.Name, s)
		context.AfterFunc(ctx, func() { c.failedReads.CompareAndDelete(object.Name, s) })
	}
}

// prefetchObjects holds the content of objects in s until ctx ends. It returns earlier after a lasting outage, or without room.
func (c *ObjectClient) prefetchObjects(ctx context.Context, s *suspension, stream string, objects []*pb.Object) {
	sizeBytes := SumObjectSizes(objects)
	defer c.prefetchedBytes.Add(-sizeBytes)
	if c.prefetchedBytes.Add(sizeBytes)-sizeBytes >= maxPrefetchedBytes {
		return
	}
	s.isDownloading.Store(true)
	downloads, err := c.downloadObjects(ctx, stream, objects)
	if err != nil {
		return
	}
	s.idleTimer.Reset(readCheckPeriod)
	s.isDownloading.Store(false)
	if c.prefetchedBytes.Load() <= maxPrefetchedBytes/2 {
		s.idleTimer.Reset(longPrefetchTime)
	}
	c.registerSuspension(ctx, s, objects) // not earlier, since the next attempt may need the payload with another input
	s.prefetched.Store(&downloads)
	<-ctx.Done()
}

// downloadObjects returns the downloads by name, or the first error that is an outage.
func (c *ObjectClient) downloadObjects(ctx context.Context, stream string, objects []*pb.Object) (map[string]download, error) {
	var mutex sync.Mutex
	downloads := map[string]download{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(ConcurrentTransfers)
	for _, object := range objects {
		reads.Go(func() error {
			content, err := c.downloadObject(ctx, stream, object)
			if isOutage(err) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			downloads[object.Name] = download{content, err}
			return nil
		})
	}
	return downloads, reads.Wait()
}

// downloadObject retries after an outage, so that one failed read does not discard the other downloads of its item.
func (c *ObjectClient) downloadObject(ctx context.Context, stream string, object *pb.Object) (content []byte, err error) {
	read := func(_ context.Context, store *objectstore.Store) error {
		content, err = store.ReadAll(ctx, stream, object) // maxPrefetchRetryTime does not interrupt a running read
		return err
	}
	if err = c.callStore(ctx, c.chain.Load(), read); isOutage(err) {
		retryContext, cancel := context.WithTimeout(ctx, maxPrefetchRetryTime)
		defer cancel()
		c.probeUntilRecovery(retryContext, c.chain.Load(), maxObjectProbeInterval, read)
	}
	return content, err
}

// gapMeter is an io.Writer that measures the longest time without progress.
type gapMeter struct {
	progressAt time.Time
	maxGap     time.Duration
}

func (m *gapMeter) recordProgress() {
	m.maxGap, m.progressAt = max(m.maxGap, time.Since(m.progressAt)), time.Now()
}

func (m *gapMeter) Write(data []byte) (int, error) {
	m.recordProgress()
	return len(data), nil
}

package worker

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/internal/sys/testwait"
)

// mockStore is an S3 server whose listings succeed unless deniesListings is set.
type mockStore struct {
	*ObjectClient
	objects sync.Map
	// deniedCalls is the prefix of "METHOD NAME" in the calls that fail, of which there have been deniedCount.
	deniedCalls atomic.Value
	deniedCount atomic.Int64
	// isSilent makes those calls hang, and isTruncating and isHanging make all reads end or hang after their first byte.
	isSilent, isTruncating, isHanging atomic.Bool
	readLatency, readPause            atomic.Int64
	deniesListings                    atomic.Bool
}

func startMockStore(t *testing.T) *mockStore {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	s := &mockStore{ObjectClient: &ObjectClient{Lifetime: t.Context(), Opener: objectstore.NewOpener("cluster", ""), Logger: slog.New(slog.DiscardHandler)}}
	s.deniedCalls.Store("none")
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.ApplySettings(&wire.StoreSettings{Url: "s3://bucket?region=test&use_path_style=true&endpoint=" + server.URL})
	return s
}

func (s *mockStore) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	switch name, isObject := strings.CutPrefix(request.URL.Path, "/bucket/"); {
	case !isObject && s.deniesListings.Load():
		response.WriteHeader(http.StatusForbidden)
	case !isObject:
		_, _ = io.WriteString(response, "<ListBucketResult></ListBucketResult>")
	case strings.HasPrefix(request.Method+" "+name, s.deniedCalls.Load().(string)):
		s.deniedCount.Add(1)
		if s.isSilent.Load() {
			<-s.Lifetime.Done()
		}
		response.WriteHeader(http.StatusForbidden)
	case request.Method == http.MethodPut:
		s.objects.Store(name, body)
		response.Header().Set("ETag", `"1"`)
	default:
		time.Sleep(time.Duration(s.readLatency.Load()))
		content, _ := s.objects.Load(name)
		response.Header().Set("Content-Length", strconv.Itoa(len(content.([]byte))))
		if s.isTruncating.Load() {
			content = content.([]byte)[:1]
		}
		_, _ = response.Write(content.([]byte)[:1])
		_ = http.NewResponseController(response).Flush()
		if s.isHanging.Load() {
			<-s.Lifetime.Done()
		}
		time.Sleep(time.Duration(s.readPause.Load()))
		_, _ = response.Write(content.([]byte)[1:])
	}
}

func (s *mockStore) writeObject() (*pb.Object, error) {
	return s.WriteOutput(s.Lifetime, &pb.RequestID{Term: 1}, &pb.Request{Stream: "team"}, []byte("content"))
}

func (s *mockStore) readObject(object *pb.Object) error {
	_, err := s.ReadObject(s.Lifetime, time.Minute, "team", object, []*pb.Object{object})
	return err
}

func TestOutageLastsUntilItsKindOfTransferWorks(t *testing.T) {
	for deniedMethod, otherMethod := range map[string]string{http.MethodGet: http.MethodPut, http.MethodPut: http.MethodGet} {
		s := startMockStore(t)
		object, err := s.writeObject()
		require.NoError(t, err)
		transfers := map[string]func() error{
			http.MethodGet: func() error { return s.readObject(object) },
			http.MethodPut: func() error { _, err := s.writeObject(); return err },
		}
		s.deniedCalls.Store(deniedMethod)
		require.Error(t, transfers[deniedMethod]())
		testwait.Until(t, "the other kind works", func() bool { return transfers[otherMethod]() == nil })
		require.ErrorIs(t, transfers[deniedMethod](), errStoreUnavailable)
		testwait.Until(t, "two probes have failed", func() bool { return s.deniedCount.Load() > 2 })
		require.ErrorIs(t, transfers[deniedMethod](), errStoreUnavailable)
		s.deniedCalls.Store("none")
		testwait.Until(t, "the outage ends", func() bool { return transfers[deniedMethod]() == nil })
	}
}

func TestUnreadableObjectDoesNotStopOtherReads(t *testing.T) {
	s := startMockStore(t)
	unreadable, err := s.writeObject()
	require.NoError(t, err)
	readable, err := s.writeObject()
	require.NoError(t, err)
	s.deniedCalls.Store("GET " + unreadable.Name)
	require.Error(t, s.readObject(unreadable))
	testwait.Until(t, "the other object is read", func() bool { return s.readObject(readable) == nil })
}

func TestProbesLeaveOneObjectThatNoRequestRetains(t *testing.T) {
	s := startMockStore(t)
	for range 3 {
		s.deniedCalls.Store(http.MethodPut)
		_, err := s.writeObject()
		require.Error(t, err)
		s.deniedCalls.Store("none")
		testwait.Until(t, "a probe has succeeded", func() bool { return s.writeOutage.Load() == nil })
	}
	var terms []uint64
	for key := range s.objects.Range {
		name, isValid := objectname.Parse(key.(string))
		require.True(t, isValid, "a sweep skips other names")
		terms = append(terms, name.Term)
	}
	require.Equal(t, []uint64{0}, terms)
}

func TestHangingObjectDoesNotHoldAWorkerAfterAFailedRead(t *testing.T) {
	s := startMockStore(t)
	var objects [2]*pb.Object
	for index := range objects {
		var err error
		objects[index], err = s.writeObject()
		require.NoError(t, err)
	}
	s.deniedCalls.Store(http.MethodGet)
	require.Error(t, s.readObject(objects[0]))
	s.deniedCalls.Store("GET " + objects[1].Name)
	testwait.Until(t, "the outage ends", func() bool { return s.readObject(objects[0]) == nil })
	s.isSilent.Store(true)
	require.ErrorIs(t, s.readObject(objects[1]), errStoreUnavailable, "any other error takes MaxStallTimeout")
	testwait.Until(t, "the other object is read", func() bool { return s.readObject(objects[0]) == nil })
}

func TestReadCheckAdaptsToTheLatencyOfTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var checker readChecker
		probeSlowly := func() error { time.Sleep(5 * time.Second); return nil }
		checker.observeError(io.ErrUnexpectedEOF)
		require.ErrorIs(t, checker.checkObject(t.Context(), time.Second, probeSlowly), errStoreUnavailable)
		time.Sleep(10 * time.Second)
		require.NoError(t, checker.checkObject(t.Context(), time.Second, probeSlowly))
		time.Sleep(readCheckPeriod)
		require.NoError(t, checker.checkObject(t.Context(), time.Second, func() error { return io.ErrUnexpectedEOF }), "the checks have ended")
	})
}

func TestObjectThatFailsAfterItsFirstByteIsRetriedInTheBackground(t *testing.T) {
	s := startMockStore(t)
	object, err := s.writeObject()
	require.NoError(t, err)
	s.isTruncating.Store(true)
	require.Error(t, s.readObject(object))
	testwait.Until(t, "the outage ends", func() bool { return s.readOutage.Load() == nil })
	require.ErrorIs(t, s.readObject(object), errStoreUnavailable)
	s.isTruncating.Store(false)
	testwait.Until(t, "the object is read", func() bool { return s.readObject(object) == nil })
}

func TestLatencyAboveTheStallTimeoutStrandsNoRead(t *testing.T) {
	s := startMockStore(t)
	object, err := s.writeObject()
	require.NoError(t, err)
	s.readLatency.Store(int64(100 * time.Millisecond))
	testwait.Until(t, "the object is read", func() bool {
		_, err := s.ReadObject(s.Lifetime, 10*time.Millisecond, "team", object, []*pb.Object{object})
		return err == nil
	})
}

func TestStallIsReportedBeforeTheDeadlineDespiteASlowProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		checker := readChecker{failedAt: time.Now(), maxLatency: 3 * time.Second}
		err := checker.checkObject(ctx, 500*time.Millisecond, func() error { <-t.Context().Done(); return nil })
		require.ErrorIs(t, err, errStoreUnavailable)
		require.NoError(t, ctx.Err())
	})
}

func TestProbesOfAnObjectBackOffAndEnd(t *testing.T) {
	s := startMockStore(t)
	object, err := s.writeObject()
	require.NoError(t, err)
	s.deniedCalls.Store(http.MethodGet)
	startedAt := time.Now()
	s.suspendReads(time.Minute, "team", object, []*pb.Object{object})
	testwait.Until(t, "three probes have failed", func() bool { return s.deniedCount.Load() >= 3 })
	require.GreaterOrEqual(t, time.Since(startedAt), (1+2+4)*storeProbeInterval)
	suspended, _ := s.failedReads.Load(object.Name)
	suspended.(*suspension).idleTimer.Reset(0)
	testwait.Until(t, "the probes end", func() bool { _, isSuspended := s.failedReads.Load(object.Name); return !isSuspended })
}

func TestPrefetchedContentIsBoundedAndLastsForOneBatch(t *testing.T) {
	s := startMockStore(t)
	var objects [3]*pb.Object
	for index := range objects {
		var err error
		objects[index], err = s.writeObject()
		require.NoError(t, err)
	}
	isSuspended := func(object *pb.Object) bool { _, exists := s.failedReads.Load(object.Name); return exists }
	s.prefetchedBytes.Store(maxPrefetchedBytes - 1)
	s.suspendReads(0, "team", objects[0], objects[:2])
	testwait.Until(t, "the objects are prefetched", func() bool { return s.readObject(objects[0]) == nil })
	s.suspendReads(0, "team", objects[2], objects[2:])
	testwait.Until(t, "an object above the limit is not held", func() bool { return !isSuspended(objects[2]) })

	s.deniedCalls.Store(http.MethodGet)
	batchContext, endBatch := context.WithCancel(t.Context())
	for _, object := range []*pb.Object{objects[0], objects[1], objects[0]} {
		content, err := s.ReadObject(batchContext, time.Minute, "team", object, []*pb.Object{object})
		require.NoError(t, err)
		require.Equal(t, "content", string(content))
		clear(content)
	}
	endBatch()
	testwait.Until(t, "the content is released", func() bool {
		return s.prefetchedBytes.Load() == maxPrefetchedBytes-1 && !isSuspended(objects[0]) && !isSuspended(objects[1])
	})
}

func TestUnreadableInputDoesNotSuspendItsPayload(t *testing.T) {
	s := startMockStore(t)
	input, err := s.writeObject()
	require.NoError(t, err)
	payload, err := s.writeObject()
	require.NoError(t, err)
	s.deniedCalls.Store("GET " + input.Name)
	_, err = s.ReadObject(s.Lifetime, time.Minute, "team", input, []*pb.Object{payload, input})
	require.Error(t, err)
	testwait.Until(t, "the payload is read", func() bool { return s.readObject(payload) == nil })
}

func TestDownloadMayPauseAfterAFailedRead(t *testing.T) {
	s := startMockStore(t)
	s.readChecker.observeError(io.ErrUnexpectedEOF)
	s.readPause.Store(int64(time.Second))
	testwait.Until(t, "a new object is read without a prefetch", func() bool {
		object, err := s.writeObject()
		return err == nil && s.readObject(object) == nil
	})
}

func TestObjectsThatHangAfterTheirFirstByteHoldNoBatchAfterAFailedRead(t *testing.T) {
	s := startMockStore(t)
	s.readChecker.observeError(io.ErrUnexpectedEOF)
	s.isHanging.Store(true)
	for range 3 {
		object, err := s.writeObject()
		require.NoError(t, err)
		require.ErrorIs(t, s.readObject(object), errStoreUnavailable, "any other error takes MaxStallTimeout")
	}
	s.isHanging.Store(false)
	object, err := s.writeObject()
	require.NoError(t, err)
	testwait.Until(t, "another object is read", func() bool { return s.readObject(object) == nil })
}

func TestOnlyAFailureThatNoObjectCausesIsReportedAsAnOutage(t *testing.T) {
	s := startMockStore(t)
	takeReport := func() []bool {
		report, _ := s.access.takeReport()
		return []bool{report.HasOutage, report.NeedsWrite, report.HasRead, report.HasWritten}
	}
	object, err := s.writeObject()
	require.NoError(t, err)
	require.NoError(t, s.readObject(object))
	require.Equal(t, []bool{false, false, true, true}, takeReport())

	s.deniedCalls.Store(http.MethodGet)
	require.Error(t, s.readObject(object))
	testwait.Until(t, "the probes of that object have failed, and the listing has passed", func() bool {
		require.Equal(t, []bool{false, false, false, false}, takeReport())
		return s.deniedCount.Load() > 4 && s.writeOutage.Load() == nil
	})

	s.deniedCalls.Store(http.MethodPut)
	_, err = s.writeObject()
	require.Error(t, err)
	testwait.Until(t, "the outage is reported", func() bool { return takeReport()[0] })
	require.Equal(t, []bool{true, true, false, false}, takeReport())
	s.deniedCalls.Store("none")
	testwait.Until(t, "its end is reported", func() bool { return !takeReport()[0] })
}

func TestDeniedListingIsAnOutageOnlyWhileReadsAndWritesFailToo(t *testing.T) {
	s := startMockStore(t)
	hasOutage := func() bool {
		report, _ := s.access.takeReport()
		return report.HasOutage
	}
	object, err := s.writeObject()
	require.NoError(t, err)
	s.deniesListings.Store(true)
	s.deniedCalls.Store(http.MethodGet)
	require.Error(t, s.readObject(object))
	testwait.Until(t, "a write has passed", func() bool {
		require.False(t, hasOutage())
		return s.writeOutage.Load() == nil
	})

	s = startMockStore(t)
	object, err = s.writeObject()
	require.NoError(t, err)
	s.deniesListings.Store(true)
	s.deniedCalls.Store("")
	require.Error(t, s.readObject(object))
	testwait.Until(t, "the outage is reported", hasOutage)
	s.deniedCalls.Store(http.MethodPut)
	testwait.Until(t, "it ends with that of the reads", func() bool { return !hasOutage() })
}

package gateway

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	pb "example.com/vireo/api/vireov1"
)

const (
	// damageLifetime lets a client return to this gateway after it has tried the others. A repaired object is served after it.
	damageLifetime  = time.Minute
	maxDamagedCount = 1024
)

// damagedResults has the objects whose checksum has recently failed. That shows only at the end of a download,
// when an HTTP response can no longer say so, and so the client's next attempt is told.
type damagedResults struct {
	mutex sync.Mutex
	// expiryTimes is keyed by formatObjectKey.
	expiryTimes map[string]time.Duration
}

// formatObjectKey covers the whole reference, so that a forged one says nothing about the real one.
func formatObjectKey(stream string, object *pb.Object) string {
	return fmt.Sprintf("%q %q %d %x", stream, object.Name, object.SizeBytes, object.Checksum)
}

func (d *damagedResults) add(key string, now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.expiryTimes, func(string, time.Duration) bool { return len(d.expiryTimes) >= maxDamagedCount })
	d.expiryTimes[key] = now + damageLifetime
}

func (d *damagedResults) contains(key string, now time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return now < d.expiryTimes[key]
}

// openHTTPResult is openResult for a response that can report an error only before its first byte.
func (g *Gateway) openHTTPResult(ctx context.Context, authorization, stream string, object *pb.Object) (*download, *pb.Error) {
	key, damaged := formatObjectKey(stream, object), &g.objects.damaged
	if damaged.contains(key, g.getTime()) {
		return nil, newResultLostError()
	}
	result, cause := g.openResult(ctx, authorization, stream, object)
	if cause == nil {
		result.recordDamage = func() { damaged.add(key, g.getTime()) }
	}
	return result, cause
}

func newResultLostError() *pb.Error {
	return &pb.Error{Code: pb.CodeResultLost, Message: "the request succeeded, but its result is missing or damaged in the object store"}
}

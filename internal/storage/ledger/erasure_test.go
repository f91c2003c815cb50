package ledger

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

// isOnDisk needs marker to be incompressible.
func (f *fixture) isOnDisk(marker string) bool {
	paths, err := filepath.Glob(filepath.Join(f.directory, storeName, "*"))
	require.NoError(f.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			return f.isOnDisk(marker) // a compaction may have moved the marker to a file that paths lacks
		}
		if bytes.Contains(content, []byte(marker)) {
			return true
		}
	}
	return false
}

func TestExpiredBytesLeaveTheDiskOfAnIdleCell(t *testing.T) {
	f := newFixture(t, t.TempDir(), Options{PersistInterval: time.Hour})
	payload, expired, kept := rand.Text(), rand.Text(), rand.Text()
	id := &pb.RequestID{Term: 9}
	f.commit(&wire.LogEntry{Accepts: []*wire.Accept{{Id: id, Request: &pb.Request{Stream: "short", Payload: []byte(payload)}}}})
	f.finish("short", expired, "old")
	f.clock += 30 * time.Second
	// The live effects share a table with the expired one and are most of it.
	f.finish("long", kept, makeKeys("k", 5000)...)
	require.NoError(t, f.Flush())
	if !f.isOnDisk(payload) || !f.isOnDisk(expired) {
		t.Fatal("the markers are not on disk")
	}
	f.commit(&wire.LogEntry{Completions: []*wire.Completion{{Id: id}}})
	f.advanceClock(40 * time.Second)
	require.NoError(t, f.Flush())
	if f.isOnDisk(payload) {
		t.Error("the payload of a finished request is still on disk")
	}
	testwait.Until(t, "the expired result and effect are erased", func() bool { return !f.isOnDisk(expired) })
	f.expectResult("long", "k0", kept)
	if effects, err := f.ReadFeed(EffectFeed, 1, 1); err != nil || string(effects[0].Data) != kept {
		t.Fatalf("ReadFeed = %v, %v", effects, err)
	}
}

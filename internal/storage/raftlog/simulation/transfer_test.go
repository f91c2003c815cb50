package simulation

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
	"example.com/vireo/internal/storage/raftlog/snapshot"
)

const incomingDirectory = "/data/incoming"

// transfer sends the rounds of a snapshot. Either process can crash, and the
// connection can break, between any two of them.
type transfer struct {
	sender, receiver *process
	id               uint64
	source           snapshot.Source
	// hasBegun means that the receiver has written a round.
	hasBegun, isFinished bool
}

func (p *process) SendSnapshot(member replica.Member, id uint64) {
	w := p.world
	t := &transfer{sender: p, receiver: w.findMachine(member.Name).process, id: id, source: snapshot.Source{
		FS: p.machine.disk, Root: fmt.Sprintf("/data/outgoing-%d", w.eventCount), MaxLogBytes: w.limits.MaxLogBytes,
		TakeSnapshot: p.Snapshot, IsSameFile: hasSameContent,
	}}
	if t.receiver == nil {
		t.finish(0)
		return
	}
	t.receiver.onExit = append(t.receiver.onExit, func() { t.finish(0) })
	p.onExit = append(p.onExit, func() { t.finish(0) })
	p.schedule(w.drawDelay(w.maxDiskDelay), t.sendRound)
}

// hasSameContent replaces the comparison of inodes, which a MemFS lacks.
func hasSameContent(filesystem vfs.FS, firstPath, secondPath string) bool {
	first, firstError := filesystem.(*vfs.MemFS).UnsafeGetFileDataBuffer(firstPath)
	second, secondError := filesystem.(*vfs.MemFS).UnsafeGetFileDataBuffer(secondPath)
	return errors.Join(firstError, secondError) == nil && bytes.Equal(first, second)
}

func (t *transfer) finish(installedIndex uint64) {
	if t.isFinished {
		return
	}
	t.isFinished = true
	p, w := t.sender, t.sender.world
	p.schedule(w.drawDelay(w.maxNetworkDelay), func() {
		w.check(t.source.FS.RemoveAll(t.source.Root))
		p.replica.FinishSnapshot(t.id, installedIndex)
		if t.receiver != nil && t.receiver.machine.lacksRoom {
			p.replica.RecordLackOfRoom(t.id)
		}
	})
}

func (t *transfer) sendRound() {
	p, w := t.sender, t.sender.world
	if t.isFinished {
		return
	}
	w.check(t.source.FS.MkdirAll(t.source.Root, 0o700))
	round, err := t.source.PrepareRound()
	w.check(err)
	header, err := p.replica.BeginSnapshotRound(t.id, round)
	if err != nil || t.receiver.machine.lacksRoom || w.cutLinks[[2]*machine{p.machine, t.receiver.machine}] || w.hasFault(0.1) {
		t.finish(0)
		return
	}
	var chunks []*logpb.SnapshotChunk
	w.check(snapshot.ReadChunks(t.source.FS, round.Directory, round.Files, func(chunk *logpb.SnapshotChunk) error {
		chunks = append(chunks, proto.CloneOf(chunk))
		return nil
	}))
	if w.lacksSnapshotRoom {
		t.receiver.schedule(w.drawDelay(w.maxRoundDelay/2), func() {
			_ = t.receiver.replica.DiscardState(header) // the log may have reached the snapshot meanwhile
		})
	}
	t.receiver.schedule(w.maxRoundDelay/2+w.drawDelay(w.maxRoundDelay/2), func() { t.receiveRound(header, chunks) })
}

// receiveRound also runs after the sender has crashed, since the round may have
// left it by then.
func (t *transfer) receiveRound(header *logpb.SnapshotHeader, chunks []*logpb.SnapshotChunk) {
	p, w := t.receiver, t.receiver.world
	isBusy := p.incoming != nil && p.incoming != t && !p.incoming.isFinished
	isDisplaced := p.incoming != t && t.hasBegun
	if isBusy || isDisplaced || p.replica.CheckSnapshot(header) != nil {
		t.finish(0)
		return
	}
	p.incoming, t.hasBegun = t, true
	w.check(snapshot.WriteChunks(p.machine.disk, incomingDirectory, header.Files, func() (*logpb.SnapshotChunk, error) {
		chunk := chunks[0]
		chunks = chunks[1:]
		return chunk, nil
	}))
	for _, file := range header.Files {
		if file.IsKept {
			w.counters["kept a file of an earlier round"]++
		}
	}
	if header.HasSuccessor {
		t.sender.schedule(w.drawDelay(w.maxNetworkDelay), t.sendRound)
		return
	}
	w.check(p.replica.InstallSnapshot(header, incomingDirectory, func() { t.finish(header.Position.Index) }))
	p.checkTerm(header.Term)
}

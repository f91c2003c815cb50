package cell

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/snapshot"
)

// backupCatchUpTimeout is how long a backup waits for the node to store min_index.
const backupCatchUpTimeout = 30 * time.Second

// backupSpaceInterval is the time between two checks of the disk space that a backup keeps.
const backupSpaceInterval = 100 * time.Millisecond

// backupSendTimeout ends a backup whose gateway has stopped reading, so that the client can repeat it through another.
const backupSendTimeout = 30 * time.Second

// objectHoldDuration is that of one call of HoldObjects.
const objectHoldDuration = 15 * time.Second

// backupService serves pb.Backups, on any member, to gateways that have checked the admin token.
type backupService struct {
	pb.UnimplementedBackupsServer
	node *Node
	// mutex admits one backup at a time, since each keeps deleted files on the disk.
	mutex sync.Mutex
}

func (s *backupService) ReadBackup(request *pb.ReadBackupRequest, stream grpc.ServerStreamingServer[pb.BackupPart]) error {
	if request.MaxBytesPerSecond <= 0 {
		return status.Errorf(codes.InvalidArgument, "max_bytes_per_second is %d, expected a positive number", request.MaxBytesPerSecond)
	}
	if !s.mutex.TryLock() {
		return status.Errorf(codes.Aborted, "%s is already sending a backup", s.node.name)
	}
	defer s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(stream.Context(), backupCatchUpTimeout)
	defer cancel()
	if err := s.node.ledger.WaitUntilStored(ctx, request.MinIndex); err != nil {
		return status.Errorf(codes.DeadlineExceeded, "%s has not stored log index %d: %v", s.node.name, request.MinIndex, err)
	}
	return s.node.log.UseSnapshot(func(directory string, index uint64) error {
		if index < max(request.MinIndex, 1) {
			return status.Errorf(codes.Unavailable, "%s has deleted its ledger to make room for a snapshot", s.node.name)
		}
		files, err := snapshot.ListFiles(vfs.Default, directory)
		if err != nil {
			return err
		}
		header := &pb.BackupHeader{
			ClusterId: s.node.identity.ClusterID, Member: s.node.name, Index: index, Partition: uint32(s.node.identity.getPartition()),
			CellCount: uint32(s.node.countPossibleCells(s.node.ledger.Chain())), OriginalCellCount: uint32(s.node.identity.OriginalCellCount),
		}
		header.LatestWallTimeUs = s.node.clocks.readWallClock().Latest.Microseconds()
		for _, file := range files {
			header.Files = append(header.Files, &pb.BackupFile{Name: file.Path, SizeBytes: file.SizeBytes})
		}
		s.node.logger.Info("sending a backup", "index", index, "files", len(files))
		if err := stream.Send(&pb.BackupPart{Header: header}); err != nil {
			return err
		}
		limiter := rate.NewLimiter(rate.Limit(request.MaxBytesPerSecond), snapshot.ChunkBytes)
		verify := s.node.ledger.NewSnapshotVerifier(directory, true)
		spaceTicker := time.NewTicker(backupSpaceInterval)
		defer spaceTicker.Stop()
		return snapshot.ReadVerifiedChunks(stream.Context(), vfs.Default, directory, files, verify, func(chunk *logpb.SnapshotChunk) error {
			sent, delay := make(chan error, 1), limiter.ReserveN(time.Now(), len(chunk.Data)).Delay()
			// Only the return of ReadBackup interrupts Send.
			sender := time.AfterFunc(delay, func() { sent <- stream.Send(&pb.BackupPart{Data: chunk.Data, Checksum: chunk.Checksum}) })
			defer sender.Stop()
			for timeout := time.After(delay + backupSendTimeout); ; {
				select {
				case err := <-sent:
					return err
				case <-stream.Context().Done():
					return stream.Context().Err()
				case <-timeout:
					return status.Errorf(codes.DeadlineExceeded, "%s could send nothing for %v", s.node.name, backupSendTimeout)
				case <-spaceTicker.C:
					if err := s.node.ledger.CheckSnapshotSpace(directory); err != nil {
						return status.Errorf(codes.ResourceExhausted, "%s ends the backup: %v; raise --max-mib-per-second or enlarge the disk", s.node.name, err)
					}
				}
			}
		})
	})
}

func (s *backupService) HoldObjects(context.Context, *pb.HoldObjectsRequest) (*pb.HoldObjectsResponse, error) {
	s.node.objectsHeldUntil.Store(int64(s.node.getTime() + objectHoldDuration))
	return &pb.HoldObjectsResponse{}, nil
}

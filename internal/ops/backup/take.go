package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/cell"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/storage/diskformat"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/snapshot"
	"example.com/vireo/internal/sys/pacedfs"
	"example.com/vireo/internal/sys/wallclock"
)

const (
	// leaderTimeout is how long a backup waits for a cell to have a leader.
	leaderTimeout = 10 * time.Second
	// reopenTimeout replaces leaderTimeout for a repeated copy. It covers the restart of
	// the only gateway, and the time until the source has given up the previous copy.
	reopenTimeout = time.Minute
	// maxInterruptedAttempts covers a rolling restart of the gateways and the members.
	maxInterruptedAttempts = 10
)

// TakeOptions configures Take.
type TakeOptions struct {
	// Directory must be absent or empty.
	Directory         string
	CellCount         int
	MaxBytesPerSecond int64
	// Objects downloads the large payloads and results. If it is nil, the backup has only their references.
	Objects pb.ObjectsClient
	// OnCell is called when a cell has been copied.
	OnCell func(cell int, copied CellCopy)
	// OnRetry, which may be nil, is called before an interrupted copy of a cell starts again.
	OnRetry func(cell int, cause error)
}

// errCellAdded means that a copy refers to a cell which had to be copied before it.
var errCellAdded = errors.New("a cell was added during the backup")

// Take copies one cell after another, from the last to the first. A key moves only to a later cell, and only once
// its previous owner lacks it for good, so in this order no two copies hold one key.
// It starts again if a copy can refer to a cell that was added meanwhile.
// If the cluster has lost objects, it completes the backup without them and returns an error.
func Take(ctx context.Context, client pb.BackupsClient, options TakeOptions) error {
	lostCount := 0
	err := provision.CreateDirectory(options.Directory, func(staging string) error {
		manifest := Manifest{Version: diskformat.Version, Cells: make([]CellCopy, options.CellCount)}
		lastCell := options.CellCount - 1
		for cell := lastCell; cell >= 0; cell-- {
			copied, header, err := copyCellWithObjects(ctx, client, options, staging, cell)
			if pb.IsUnknownCellError(err) {
				return fmt.Errorf(`the gateway does not know cell %d; if a recovery has lost its addition, run "vireo cell add" first`, cell)
			} else if err != nil {
				return fmt.Errorf("copy cell %d: %s", cell, status.Convert(err).Message())
			}
			if cell < lastCell && header.GetClusterId() != manifest.ClusterID {
				return fmt.Errorf("cell %d belongs to cluster %q, and cell %d to %q", cell, header.GetClusterId(), lastCell, manifest.ClusterID)
			}
			manifest.ClusterID, manifest.Cells[cell] = header.GetClusterId(), copied
			manifest.AddedCellCount = max(manifest.AddedCellCount, countAddedCells(header, options.CellCount))
			options.OnCell(cell, copied)
			if int(header.GetCellCount()) > options.CellCount {
				options.CellCount = int(header.GetCellCount())
				return errCellAdded
			}
		}
		lostCount = manifest.countLostObjects()
		content, err := json.MarshalIndent(manifest, "", "  ")
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(staging, manifestFileName), append(content, '\n'), 0o600)
	})
	if errors.Is(err, errCellAdded) {
		return Take(ctx, client, options)
	}
	if err == nil && lostCount > 0 {
		return fmt.Errorf("the backup can be restored, but lacks %d objects that are missing or damaged in the object store; see lost_objects in %s",
			lostCount, filepath.Join(options.Directory, manifestFileName))
	}
	return err
}

// copyCellWithObjects takes another snapshot whenever it finds an object missing. A hold ends with its leader or its gateway, so the
// cell may have removed one that it no longer needs. Only an object to which a later snapshot still refers is lost.
func copyCellWithObjects(
	ctx context.Context, client pb.BackupsClient, options TakeOptions, staging string, cell int,
) (copied CellCopy, header *pb.BackupHeader, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if options.Objects != nil {
		if err := holdObjects(ctx, client, cell); err != nil {
			return copied, nil, err
		}
	}
	directory, downloads := getCellDirectory(staging, cell), newCellDownloads(options)
	for attemptCount, openTimeout := 1, leaderTimeout; ; attemptCount, openTimeout = attemptCount+1, reopenTimeout {
		copied, header, err = copyCellWithRetries(ctx, client, options, directory, cell, openTimeout)
		if err == nil {
			err = ledger.VerifySnapshot(ctx, directory)
		}
		if err != nil || options.Objects == nil {
			return copied, header, err
		}
		objects, err := listCellObjects(ctx, staging, header.GetClusterId(), cell)
		if err != nil {
			return copied, header, err
		}
		missingCount, err := downloads.synchronize(ctx, objects, &copied)
		if err != nil || missingCount == 0 || attemptCount == maxInterruptedAttempts {
			return copied, header, err
		}
		if options.OnRetry != nil {
			options.OnRetry(cell, fmt.Errorf("%d objects of its snapshot have left the object store", missingCount))
		}
	}
}

// copyCellWithRetries starts again if the gateway or the source stops during the copy. Each
// attempt has its own snapshot, and replaces all files of the previous one.
func copyCellWithRetries(
	ctx context.Context, client pb.BackupsClient, options TakeOptions, directory string, cell int, openTimeout time.Duration,
) (copied CellCopy, header *pb.BackupHeader, err error) {
	request := &pb.ReadBackupRequest{Cell: uint32(cell), MaxBytesPerSecond: options.MaxBytesPerSecond}
	for attemptCount := 1; ; attemptCount++ {
		err = runWithStallTimeout(ctx, func(ctx context.Context, reportProgress func()) (err error) {
			startedAt := time.Now().UTC()
			var stream pb.Backups_ReadBackupClient
			stream, header, err = openStream(ctx, client, request, openTimeout, reportProgress)
			openTimeout = reopenTimeout
			if err == nil {
				copied, err = receiveCell(stream, header, directory, reportProgress)
				copied.StartedAt = startedAt
			}
			return err
		})
		isInterrupted := header != nil && status.Code(err) == codes.Unavailable
		if !isInterrupted || attemptCount == maxInterruptedAttempts {
			return copied, header, err
		}
		if options.OnRetry != nil {
			options.OnRetry(cell, err)
		}
	}
}

// countAddedCells returns how many of cellCount cells were added, also if the sender of header knows fewer.
func countAddedCells(header *pb.BackupHeader, cellCount int) int {
	if header.GetOriginalCellCount() == 0 { // a release without added cells
		return 0
	}
	return cellCount - int(header.OriginalCellCount)
}

// openStream waits up to timeout for a gateway, a leader, and a source that sends no other backup. After an error, header is nil.
func openStream(
	ctx context.Context, client pb.BackupsClient, request *pb.ReadBackupRequest, timeout time.Duration, reportProgress func(),
) (stream pb.Backups_ReadBackupClient, header *pb.BackupHeader, err error) {
	retryContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = control.RetryCall(retryContext, func() (err error) {
		reportProgress()
		stream, err = client.ReadBackup(ctx, request)
		if err != nil {
			return err
		}
		first, err := stream.Recv()
		header = first.GetHeader()
		return err
	})
	return stream, header, err
}

// receiveCell writes the files of header to directory, and removes any others.
func receiveCell(stream pb.Backups_ReadBackupClient, header *pb.BackupHeader, directory string, reportProgress func()) (copied CellCopy, _ error) {
	copied.Member, copied.Index, copied.Partition = header.GetMember(), header.GetIndex(), int(header.GetPartition())
	var files []*logpb.SnapshotFile
	for _, file := range header.GetFiles() {
		files = append(files, &logpb.SnapshotFile{Path: file.Name, SizeBytes: file.SizeBytes})
		copied.Files = append(copied.Files, File{Name: file.Name, SizeBytes: file.SizeBytes})
	}
	// WriteChunks verifies each checksum. A file's last one is that of the whole file.
	fileIndex, receivedBytes := 0, int64(0)
	err := snapshot.WriteChunks(pacedfs.New(), directory, files, func() (*logpb.SnapshotChunk, error) {
		part, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		reportProgress()
		for ; receivedBytes == files[fileIndex].SizeBytes; fileIndex++ {
			receivedBytes = 0
		}
		copied.Files[fileIndex].CRC32C, receivedBytes = part.Checksum, receivedBytes+int64(len(part.Data))
		return &logpb.SnapshotChunk{Data: part.Data, Checksum: part.Checksum}, nil
	})
	if err != nil {
		return copied, err
	}
	// The stream ends once the log node has removed its snapshot.
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		return copied, errors.Join(errors.New("the stream did not end after the last file"), err)
	}
	if copiedAt, err := cell.ReadMachineClock(); err == nil {
		copiedAt.LatestWallTime = confirmWallTime(wallclock.Read().Latest, time.Duration(header.LatestWallTimeUs)*time.Microsecond)
		copied.CopiedAt = copiedAt
	}
	return copied, nil
}

// confirmWallTime returns an upper bound of the time of a copy that holds if either bound does, or 0 if either clock is not synchronized.
func confirmWallTime(ownBound, senderBound time.Duration) time.Duration {
	if ownBound == 0 || senderBound == 0 {
		return 0
	}
	return max(ownBound, senderBound)
}

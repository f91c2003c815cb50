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

// leaderTimeout is how long a backup waits for a cell to have a leader.
const leaderTimeout = 10 * time.Second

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
	request, directory := &pb.ReadBackupRequest{Cell: uint32(cell), MaxBytesPerSecond: options.MaxBytesPerSecond}, getCellDirectory(staging, cell)
	err = runWithStallTimeout(ctx, func(ctx context.Context, reportProgress func()) (err error) {
		copied, header, err = copyCell(ctx, client, request, directory, reportProgress)
		return err
	})
	if err == nil {
		err = ledger.VerifySnapshot(ctx, directory)
	}
	if err != nil || options.Objects == nil {
		return copied, header, err
	}
	objects, err := listCellObjects(ctx, staging, header.GetClusterId(), cell)
	if err == nil {
		err = downloadObjects(ctx, options, objects, &copied)
	}
	return copied, header, err
}

// countAddedCells returns how many of cellCount cells were added, also if the sender of header knows fewer.
func countAddedCells(header *pb.BackupHeader, cellCount int) int {
	if header.GetOriginalCellCount() == 0 { // a release without added cells
		return 0
	}
	return cellCount - int(header.OriginalCellCount)
}

// openStream waits for an election to end.
func openStream(
	ctx context.Context, client pb.BackupsClient, request *pb.ReadBackupRequest,
) (stream pb.Backups_ReadBackupClient, header *pb.BackupHeader, err error) {
	retryContext, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	err = control.RetryCall(retryContext, func() (err error) {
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

func copyCell(
	ctx context.Context, client pb.BackupsClient, request *pb.ReadBackupRequest, directory string, reportProgress func(),
) (copied CellCopy, _ *pb.BackupHeader, _ error) {
	copied.StartedAt = time.Now().UTC()
	stream, header, err := openStream(ctx, client, request)
	if err != nil {
		return copied, nil, err
	}
	copied.Member, copied.Index, copied.Partition = header.GetMember(), header.GetIndex(), int(header.GetPartition())
	var files []*logpb.SnapshotFile
	for _, file := range header.GetFiles() {
		files = append(files, &logpb.SnapshotFile{Path: file.Name, SizeBytes: file.SizeBytes})
		copied.Files = append(copied.Files, File{Name: file.Name, SizeBytes: file.SizeBytes})
	}
	// WriteChunks verifies each checksum. A file's last one is that of the whole file.
	fileIndex, receivedBytes := 0, int64(0)
	err = snapshot.WriteChunks(pacedfs.New(), directory, files, func() (*logpb.SnapshotChunk, error) {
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
		return copied, nil, err
	}
	// The stream ends once the log node has removed its snapshot.
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		return copied, nil, errors.Join(errors.New("the stream did not end after the last file"), err)
	}
	if copiedAt, err := cell.ReadMachineClock(); err == nil {
		copiedAt.LatestWallTime = confirmWallTime(wallclock.Read().Latest, time.Duration(header.LatestWallTimeUs)*time.Microsecond)
		copied.CopiedAt = copiedAt
	}
	return copied, header, nil
}

// confirmWallTime returns an upper bound of the time of a copy that holds if either bound does, or 0 if either clock is not synchronized.
func confirmWallTime(ownBound, senderBound time.Duration) time.Duration {
	if ownBound == 0 || senderBound == 0 {
		return 0
	}
	return max(ownBound, senderBound)
}

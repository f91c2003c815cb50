package backup

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
)

// electingCell has no leader until electedAt, and then sends a copy without files.
type electingCell struct {
	pb.BackupsClient
	grpc.ClientStream
	electedAt     time.Time
	hasSentHeader bool
	// cellCount is that of each header. The cluster was created with one cell.
	cellCount uint32
}

func (c *electingCell) ReadBackup(context.Context, *pb.ReadBackupRequest, ...grpc.CallOption) (pb.Backups_ReadBackupClient, error) {
	c.hasSentHeader = false
	return c, nil
}

func (c *electingCell) Recv() (*pb.BackupPart, error) {
	if time.Now().Before(c.electedAt) {
		return nil, status.Error(codes.Unavailable, "no leader")
	}
	if c.hasSentHeader {
		return nil, io.EOF
	}
	c.hasSentHeader = true
	return &pb.BackupPart{Header: &pb.BackupHeader{ClusterId: "cluster", CellCount: c.cellCount, OriginalCellCount: 1}}, nil
}

func TestBackupOutlastsAnElectionButNotAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := TakeOptions{Directory: t.TempDir(), CellCount: 1, OnCell: func(int, CellCopy) {}}
		require.ErrorContains(t, Take(t.Context(), &electingCell{electedAt: time.Now().Add(time.Hour)}, options), "no leader")
		require.NoError(t, Take(t.Context(), &electingCell{electedAt: time.Now().Add(time.Second)}, options))
	})
}

func TestBackupIncludesACellThatWasAddedAfterItsStart(t *testing.T) {
	options := TakeOptions{Directory: t.TempDir(), CellCount: 1, OnCell: func(int, CellCopy) {}}
	require.NoError(t, Take(t.Context(), &electingCell{cellCount: 2}, options))
	taken, err := Open(options.Directory)
	require.NoError(t, err)
	require.Len(t, taken.Cells, 2)
	require.Equal(t, 1, taken.AddedCellCount)
}

func TestAddedCellIsCopiedBeforeThePreviousOwnersOfItsKeys(t *testing.T) {
	for knownCellCount, expected := range map[int][]int{3: {2, 1, 0}, 1: {0, 2, 1, 0}} {
		var copiedCells []int
		options := TakeOptions{Directory: t.TempDir(), CellCount: knownCellCount, OnCell: func(cell int, _ CellCopy) { copiedCells = append(copiedCells, cell) }}
		require.NoError(t, Take(t.Context(), &electingCell{cellCount: 3}, options))
		require.Equal(t, expected, copiedCells)
	}
}

// frozenMember never answers the first call. The next one reaches another member.
type frozenMember struct {
	electingCell
	callCount int
}

func (m *frozenMember) ReadBackup(ctx context.Context, request *pb.ReadBackupRequest, _ ...grpc.CallOption) (pb.Backups_ReadBackupClient, error) {
	if m.callCount++; m.callCount == 1 {
		<-ctx.Done()
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return m.electingCell.ReadBackup(ctx, request)
}

func TestBackupRepeatsACopyThatMakesNoProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, Take(t.Context(), &frozenMember{}, TakeOptions{Directory: t.TempDir(), CellCount: 1, OnCell: func(int, CellCopy) {}}))
	})
}

// lostGateway interrupts interruptionCount copies after their header, and is then unreachable for outage.
type lostGateway struct {
	electingCell
	interruptionCount int
	outage            time.Duration
}

func (g *lostGateway) ReadBackup(context.Context, *pb.ReadBackupRequest, ...grpc.CallOption) (pb.Backups_ReadBackupClient, error) {
	g.hasSentHeader = false
	return g, nil
}

func (g *lostGateway) Recv() (*pb.BackupPart, error) {
	isInterrupted := g.hasSentHeader && g.interruptionCount > 0
	if isInterrupted {
		g.interruptionCount--
		g.electedAt = time.Now().Add(g.outage)
		return nil, status.Error(codes.Unavailable, "the connection was lost")
	}
	part, err := g.electingCell.Recv()
	if err == nil && g.interruptionCount > 0 {
		part.Header.Files = []*pb.BackupFile{{Name: "partial", SizeBytes: 1}}
	}
	return part, err
}

func TestInterruptedCopyIsRepeatedAndLeavesNoFile(t *testing.T) {
	for name, test := range map[string]struct {
		gateway       lostGateway
		expectedError string
	}{
		"rolling restart":       {lostGateway{interruptionCount: 6, outage: 3 * leaderTimeout}, ""},
		"endless interruptions": {lostGateway{interruptionCount: maxInterruptedAttempts}, "the connection was lost"},
		"lasting outage":        {lostGateway{interruptionCount: 1, outage: time.Hour}, "no leader"},
	} {
		synctest.Test(t, func(t *testing.T) {
			options := TakeOptions{Directory: t.TempDir(), CellCount: 1, OnCell: func(int, CellCopy) {}}
			err := Take(t.Context(), &test.gateway, options)
			if test.expectedError == "" {
				require.NoError(t, err, name)
				require.NoFileExists(t, filepath.Join(getCellDirectory(options.Directory, 0), "partial"))
				return
			}
			require.ErrorContains(t, err, test.expectedError, name)
			entries, err := os.ReadDir(options.Directory)
			require.NoError(t, err)
			require.Empty(t, entries, name)
		})
	}
}

func TestWallTimeOfACopyNeedsTwoSynchronizedClocks(t *testing.T) {
	require.Equal(t, time.Hour, confirmWallTime(time.Minute, time.Hour))
	require.Zero(t, confirmWallTime(0, time.Hour))
	require.Zero(t, confirmWallTime(time.Hour, 0))
}

package backup

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/cell"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/objectstore"
)

// UnfinishedFileName holds the output of WriteRequestsInDoubt, in a restored cluster's directory.
const UnfinishedFileName = "unfinished.csv"

// Restore writes to layout what `vireo init` would, but with the backup's data and cluster
// ID. The certificates are new, so no node of the original can reach the result.
func (b *Backup) Restore(ctx context.Context, layout provision.Layout, options provision.Options, parameters Parameters) ([]*CellPlan, error) {
	var plans []*CellPlan
	options.ClusterID, options.AddedCellCount, options.HistoryID = b.ClusterID, b.AddedCellCount, parameters.HistoryID
	cells, err := b.FillPartitions(options.Cells)
	if err != nil {
		return nil, err
	}
	options.Cells = cells
	err = provision.CreateWithData(layout, options, func(staging provision.Layout, topology config.Topology, settings *pb.Chain) (err error) {
		plans, err = b.PlanRestore(topology.Cells, settings, parameters)
		if err != nil {
			return err
		}
		if err := restoreCells(ctx, staging, topology, plans); err != nil {
			return err
		}
		// The nodes find the local object store by the cluster's subdirectory, also one that is configured later.
		localDirectory := filepath.Join(string(staging), objectstore.LocalDirectoryName)
		if err := os.MkdirAll(filepath.Join(localDirectory, b.ClusterID), 0o700); err != nil {
			return err
		}
		return b.RestoreObjects(ctx, settings.ObjectStore, localDirectory, parameters)
	})
	return plans, err
}

func restoreCells(ctx context.Context, layout provision.Layout, topology config.Topology, plans []*CellPlan) error {
	for index, plan := range plans {
		for _, member := range topology.Cells[index].Members {
			if err := plan.RestoreMember(ctx, layout.GetDataDirectory(member.Name), topology, member.Name); err != nil {
				return fmt.Errorf("restore %s: %w", member.Name, err)
			}
		}
	}
	file, err := os.OpenFile(filepath.Join(string(layout), UnfinishedFileName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(WriteRequestsInDoubt(file, plans...), file.Close())
}

// RestoreMember writes the data directory of the cell's member called name. It must be
// called at most once per member.
func (p *CellPlan) RestoreMember(ctx context.Context, dataDirectory string, topology config.Topology, name string) error {
	incoming := filepath.Join(dataDirectory, "incoming")
	if err := copyFiles(ctx, p.directory, incoming, p.Files); err != nil {
		return err
	}
	// An earlier release computed the manifest's checksums over whatever its sender read.
	if err := ledger.VerifySnapshot(ctx, incoming); err != nil {
		return fmt.Errorf("%s is damaged: %w", p.directory, err)
	}
	store, err := ledger.Open(datadir.GetLedgerDirectory(dataDirectory), ledger.Options{})
	if err != nil {
		return err
	}
	if err := errors.Join(store.Restore(incoming), os.RemoveAll(incoming), store.Close()); err != nil {
		return err
	}
	if err := cell.SaveRestoredAnchor(dataDirectory, p.log.Term, p.clock, p.CopiedAt); err != nil {
		return err
	}
	return cell.BootstrapRestored(dataDirectory, topology, name, p.log)
}

// copyFiles verifies each file as it copies it. A hard link would let the ledger change the backup.
func copyFiles(ctx context.Context, source, target string, files []File) error {
	if err := os.MkdirAll(target, 0o700); err != nil {
		return err
	}
	for _, file := range files {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err := copyFile(filepath.Join(source, file.Name), filepath.Join(target, file.Name), file); err != nil {
			return err
		}
	}
	return nil
}

func copyFile(sourcePath, targetPath string, expected File) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	checksum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	sizeBytes, err := io.Copy(io.MultiWriter(target, checksum), source)
	if err == nil && (sizeBytes != expected.SizeBytes || checksum.Sum32() != expected.CRC32C) {
		err = fmt.Errorf("%s is damaged: it has %d bytes with CRC-32C %d, expected %d with %d", sourcePath, sizeBytes, checksum.Sum32(), expected.SizeBytes, expected.CRC32C)
	}
	return errors.Join(err, target.Close())
}

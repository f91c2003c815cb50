package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/internal/sys/fileowner"
)

const concurrentTransfers = 8

// cellObjects is what the copy of one cell refers to.
type cellObjects struct {
	clusterID  string
	references []*pb.Object
	// streams maps the digest in an object's name to the stream's name.
	streams map[slot.Digest]string
	// store is the backup's. It is nil without references.
	store *objectstore.Store
}

func listCellObjects(ctx context.Context, backupDirectory, clusterID string, cell int) (objects cellObjects, _ error) {
	directory := getCellDirectory(backupDirectory, cell)
	state, err := ledger.ReadSnapshotState(directory)
	if err != nil {
		return objects, err
	}
	// A cell whose chain has no object store can refer to objects too, since workers and gateways use the newest chain of any cell.
	objects.references, err = ledger.ListSnapshotObjects(ctx, directory, state)
	if err != nil || len(objects.references) == 0 {
		return objects, err
	}
	objects.clusterID, objects.streams = clusterID, map[slot.Digest]string{}
	for _, stream := range state.Chain.Streams {
		objects.streams[slot.Hash(stream.Name, "")] = stream.Name
	}
	objects.store, err = objectstore.OpenDirectory(filepath.Join(backupDirectory, "objects"), clusterID, state.Chain.RestoreId)
	return objects, err
}

// transferAll stops at the first error. It omits the references that no store would read, which
// earlier releases logged for a document that resembled one.
func (c cellObjects) transferAll(ctx context.Context, transfer func(ctx context.Context, stream string, name objectname.Name, object *pb.Object) error) error {
	transfers, transferContext := errgroup.WithContext(ctx)
	transfers.SetLimit(concurrentTransfers)
	for _, object := range c.references {
		if transferContext.Err() != nil {
			break
		}
		name, isValid := objectname.Parse(object.Name)
		stream := c.streams[name.Stream]
		if !isValid || !name.BelongsTo(c.clusterID, stream) || object.SizeBytes < 0 || object.SizeBytes > pb.MaxObjectBytes {
			continue
		}
		transfers.Go(func() error {
			if err := transfer(transferContext, stream, name, object); err != nil {
				return fmt.Errorf("copy the object %s: %w", object.Name, err)
			}
			return nil
		})
	}
	return cmp.Or(transfers.Wait(), context.Cause(ctx))
}

func (b *Backup) hasObjects() bool {
	return slices.ContainsFunc(b.Cells, func(copied CellCopy) bool { return copied.ObjectCount > 0 })
}

// RestoreObjects copies the backup's objects to the store of the restored cluster. localDirectory is the store whose URL is "local".
func (b *Backup) RestoreObjects(ctx context.Context, settings *pb.ObjectStore, localDirectory string, parameters Parameters) (err error) {
	// A new directory needs the cluster's subdirectory even without objects.
	if parameters.SkipsObjects || !b.hasObjects() && !strings.HasPrefix(settings.GetUrl(), "file:") {
		return nil
	}
	address, parseError := url.Parse(settings.GetUrl())
	isDirectory := parseError == nil && address.Scheme == "file"
	restoreID := uint64(parameters.Time.UnixMicro())
	if isDirectory {
		err = fileowner.CheckInheritance(filepath.Join(address.Path, b.ClusterID))
	}
	var target *objectstore.Store
	if err == nil {
		target, err = b.openTargetStore(ctx, &pb.Chain{ObjectStore: settings, RestoreId: restoreID}, localDirectory)
	}
	for cell := 0; err == nil && cell < len(b.Cells); cell++ {
		if err = b.restoreCellObjects(ctx, cell, target); err != nil {
			err = errors.Join(err, removeRestoredObjects(context.WithoutCancel(ctx), target, cell+1))
		}
	}
	if err == nil && isDirectory {
		err = errors.Join(fileowner.Inherit(address.Path, fmt.Sprintf("%s/%d", b.ClusterID, restoreID)),
			fileowner.Inherit(filepath.Join(address.Path, b.ClusterID), strconv.FormatUint(restoreID, 10))) // CLUSTER_ID may be a symbolic link
	}
	if err != nil {
		return fmt.Errorf("restore the large payloads and results: %w", err)
	}
	return nil
}

func (b *Backup) openTargetStore(ctx context.Context, chain *pb.Chain, localDirectory string) (*objectstore.Store, error) {
	if chain.ObjectStore.GetUrl() == pb.LocalObjectStoreURL {
		return objectstore.OpenDirectory(localDirectory, b.ClusterID, chain.RestoreId)
	}
	opener := objectstore.NewOpener(b.ClusterID, "")
	if err := opener.PrepareStore(ctx, chain); err != nil {
		return nil, err
	}
	return opener.GetStore(ctx, chain)
}

// removeRestoredObjects deletes the copies of a failed restore, which no cluster would sweep.
func removeRestoredObjects(ctx context.Context, target *objectstore.Store, cellCount int) error {
	for cell := range cellCount {
		owner := target.GetOwner(cell)
		for name, err := range target.List(ctx, owner) {
			if err == nil {
				err = target.Delete(ctx, name.String())
			}
			if err != nil {
				return fmt.Errorf("delete the partial copy below %s/%d/ yourself: %w", owner.ClusterID, owner.RestoreID, err)
			}
		}
	}
	return nil
}

func (b *Backup) restoreCellObjects(ctx context.Context, cell int, target *objectstore.Store) error {
	if b.Cells[cell].ObjectCount == 0 {
		return nil
	}
	objects, err := listCellObjects(ctx, b.directory, b.ClusterID, cell)
	if err != nil {
		return err
	}
	return objects.transferAll(ctx, func(ctx context.Context, stream string, name objectname.Name, object *pb.Object) error {
		if _, isLost := slices.BinarySearch(b.Cells[cell].LostObjects, object.Name); isLost {
			return nil
		}
		content, err := objects.store.Open(ctx, stream, object)
		if err != nil {
			return err
		}
		defer content.Close()
		_, err = target.Write(ctx, name, content, nil)
		return err
	})
}

// DescribeMissingObjects returns a line about the objects that a restore cannot copy to the store of settings, or "".
func (b *Backup) DescribeMissingObjects(settings *pb.ObjectStore) string {
	switch lostCount := b.countLostObjects(); {
	case lostCount > 0:
		return fmt.Sprintf("The backup lacks %d large payloads and results that the object store had lost; see lost_objects in %s.\n",
			lostCount, filepath.Join(b.directory, manifestFileName))
	case settings != nil && !b.hasObjects():
		return "The backup has no large payloads or results. Any that it refers to are lost unless the object store has the original's objects.\n"
	}
	return ""
}

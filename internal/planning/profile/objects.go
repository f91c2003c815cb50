package profile

import (
	"bytes"
	"context"
	"fmt"
	"net/url"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/planning/profile/stubcell"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/stage"
)

// checkSampleSizes refuses a sample that the cluster would refuse.
func checkSampleSizes(options Options) error {
	maxBytes := max(options.Chain().GetObjectStore().GetMaxPayloadBytes(), pb.MaxPayloadBytes)
	for _, sample := range options.Samples {
		if int64(len(sample.Payload)) > maxBytes {
			return fmt.Errorf("%s has %d bytes, and a payload is limited to %d; raise that with object_store in the cluster file, "+
				"or pass --by-reference to send each file's path", sample.Name, len(sample.Payload), maxBytes)
		}
	}
	return nil
}

// temporaryStore carries large content to and from a program of the Go stage SDK.
type temporaryStore struct {
	store *objectstore.Store
	// settings is nil if the cluster file has no object store.
	settings *wire.StoreSettings
	// names lists the objects of the current batch.
	names []string
}

func openTemporaryStore(ctx context.Context, options Options, cell *stubcell.Cell, directory string) (*temporaryStore, error) {
	settings := &pb.ObjectStore{Url: (&url.URL{Scheme: "file", Path: directory}).String()}
	opener, chain := objectstore.NewOpener(cell.ClusterID, ""), &pb.Chain{ObjectStore: settings}
	if err := opener.PrepareStore(ctx, chain); err != nil {
		return nil, err
	}
	store, err := opener.GetStore(ctx, chain)
	opened := &temporaryStore{store: store}
	if options.ObjectStore != nil {
		opened.settings = &wire.StoreSettings{Url: settings.Url}
	}
	return opened, err
}

// storeIfLarge returns either content or its object.
func (t *temporaryStore) storeIfLarge(ctx context.Context, item *stage.Item, content []byte) ([]byte, *pb.Object, error) {
	if len(content) <= pb.MaxPayloadBytes {
		return content, nil, nil
	}
	name := objectname.New(t.store.GetOwner(0), item.Stream, item.Key)
	t.names = append(t.names, name.String())
	object, err := t.store.Write(ctx, name, bytes.NewReader(content), nil)
	return nil, object, err
}

func (t *temporaryStore) readOutput(ctx context.Context, item *stage.Item, encoded []byte) ([]byte, error) {
	content, object := wire.DecodeOutput(encoded)
	if object == nil {
		return content, nil
	}
	t.names = append(t.names, object.Name)
	return t.store.ReadAll(ctx, item.Stream, object)
}

func (t *temporaryStore) deleteObjects(ctx context.Context) {
	for _, name := range t.names {
		_ = t.store.Delete(ctx, name) // the directory is removed at the end
	}
	t.names = nil
}

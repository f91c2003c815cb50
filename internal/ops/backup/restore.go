package backup

import (
	"encoding/csv"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/cell"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog"
)

// UnfinishedFileName lists, in a restored cluster's directory, the requests that were
// unfinished in the backup.
const UnfinishedFileName = "unfinished.csv"

// completionsPerEntry keeps a log entry far below raftlog.MaxEntryBytes.
const completionsPerEntry = 10_000

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// Directory holds the backup.
	Directory string
	// Cells may have other members than the original's, but their number must be the same.
	Cells        []config.Cell
	GatewayHosts []string
	// RerunsUnfinished is the operator's word that the original did not continue those requests.
	RerunsUnfinished bool
}

// RestoredCell describes what a cell was restored to.
type RestoredCell struct {
	CellCopy
	// Unfinished requests fail with effect_unknown if AreFailed, and otherwise run again.
	Unfinished []UnfinishedRequest
	AreFailed  bool
}

// UnfinishedRequest was accepted, and had no outcome in the backup.
type UnfinishedRequest struct {
	ID          *pb.RequestID
	Stream, Key string
}

// Restore writes to layout what `vireo init` would, but with the backup's data and cluster
// ID. The certificates are new, so no node of the original can reach the result.
func Restore(layout provision.Layout, options RestoreOptions) ([]RestoredCell, error) {
	manifest, err := readManifest(options.Directory)
	if err != nil {
		return nil, err
	}
	if len(options.Cells) != len(manifest.Cells) {
		return nil, fmt.Errorf("the cluster file has %d cells and the backup has %d; that number decides which cell holds a key", len(options.Cells), len(manifest.Cells))
	}
	r := restorer{options: options, manifest: manifest, now: time.Now(), cells: make([]RestoredCell, len(manifest.Cells))}
	r.topology = config.Topology{ClusterID: manifest.ClusterID, Cells: options.Cells}
	tokenSuffix := "-restored-" + strconv.FormatInt(r.now.UnixMilli(), 10)
	return r.cells, provision.CreateRestored(layout, r.topology, options.GatewayHosts, tokenSuffix, func(staging provision.Layout, tokens []*pb.Token) error {
		r.tokens = tokens
		for index, group := range options.Cells {
			for _, member := range group.Members {
				if err := r.restoreMember(staging.GetDataDirectory(member.Name), index, member.Name); err != nil {
					return fmt.Errorf("restore %s: %w", member.Name, err)
				}
			}
		}
		return writeUnfinished(filepath.Join(string(staging), UnfinishedFileName), r.cells)
	})
}

// restorer gives every member of a cell the same data.
type restorer struct {
	options  RestoreOptions
	manifest Manifest
	topology config.Topology
	now      time.Time
	tokens   []*pb.Token
	cells    []RestoredCell
}

func (r *restorer) restoreMember(dataDirectory string, cellIndex int, name string) error {
	copied := r.manifest.Cells[cellIndex]
	incoming := filepath.Join(dataDirectory, "incoming")
	if err := copyFiles(getCellDirectory(r.options.Directory, cellIndex), incoming, copied.Files); err != nil {
		return err
	}
	store, err := ledger.Open(datadir.GetLedgerDirectory(dataDirectory), ledger.Options{})
	if err != nil {
		return err
	}
	if err := errors.Join(store.Restore(incoming), os.RemoveAll(incoming)); err != nil {
		return errors.Join(err, store.Close())
	}
	log := raftlog.RestoredLog{Time: r.now}
	log.Index, log.Term = store.DurablePosition()
	chain := proto.CloneOf(store.Chain())
	unfinished, err := listUnfinished(store)
	if err := errors.Join(err, store.Close()); err != nil {
		return err
	}
	// The original may have run any stage of such a request after the backup.
	hasEffects := slices.ContainsFunc(chain.Stages, func(stage *pb.Stage) bool { return stage.Effect != pb.EffectMode_EFFECT_MODE_NONE })
	r.cells[cellIndex] = RestoredCell{CellCopy: copied, Unfinished: unfinished, AreFailed: hasEffects && !r.options.RerunsUnfinished}
	chain.Version, chain.Tokens = chain.Version+1, append(chain.Tokens, r.tokens...)
	if log.Entries, err = encodeEntries(chain, r.cells[cellIndex], r.now); err != nil {
		return err
	}
	return cell.BootstrapRestored(dataDirectory, r.topology, name, log)
}

// copyFiles verifies each file as it copies it. A hard link would let the ledger change the backup.
func copyFiles(source, target string, files []File) error {
	if err := os.MkdirAll(target, 0o700); err != nil {
		return err
	}
	for _, file := range files {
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

func listUnfinished(store *ledger.Ledger) (requests []UnfinishedRequest, err error) {
	saved, err := store.ListUnfinished()
	if err != nil {
		return nil, err
	}
	var decoder ledger.UnfinishedDecoder
	for _, encoded := range saved {
		request, err := decoder.Decode(encoded)
		if err != nil {
			return nil, fmt.Errorf("decode an unfinished request: %w", err)
		}
		content := request.Accept.Request
		requests = append(requests, UnfinishedRequest{ID: proto.CloneOf(request.Accept.Id), Stream: content.GetStream(), Key: content.GetKey()})
	}
	return requests, nil
}

// encodeEntries returns the log entries that follow the backup.
func encodeEntries(chain *pb.Chain, restored RestoredCell, now time.Time) (encoded [][]byte, err error) {
	first := ledger.NewDataLossEntry(now)
	first.Chain = chain
	entries := []*wire.LogEntry{first}
	if restored.AreFailed {
		outcome := &wire.PackedOutcome{CompletedLate: true, Error: &pb.Error{
			Code: pb.CodeEffectUnknown, Message: "the cluster was restored from a backup in which this request was unfinished",
		}}
		for requests := range slices.Chunk(restored.Unfinished, completionsPerEntry) {
			entry := &wire.LogEntry{}
			for _, request := range requests {
				entry.Completions = append(entry.Completions, &wire.Completion{Id: request.ID, Outcome: outcome})
			}
			entries = append(entries, entry)
		}
	}
	for _, entry := range entries {
		data, err := entry.MarshalVT()
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, data)
	}
	return encoded, nil
}

func writeUnfinished(path string, cells []RestoredCell) error {
	rows := [][]string{{"request_id", "stream", "key"}}
	for _, restored := range cells {
		for _, request := range restored.Unfinished {
			rows = append(rows, []string{request.ID.Format(), request.Stream, request.Key})
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(csv.NewWriter(file).WriteAll(rows), file.Close())
}

// Command prefill fills the ledgers of one stopped cell with synthetic outcomes,
// to measure the cell with a large store:
//
//	go run ./internal/storage/ledger/ledgertest/prefill -outcomes 50000000 -rate 60000 LEDGER_DIRECTORY...
//
// It sets the retention of every stream to outcomes/rate seconds, so that after a
// restart outcomes expire at that rate. The cell must have run for 10 s, which
// makes its chain durable. Never use it on data that matters.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/ledger/ledgertest"
	"example.com/vireo/internal/storage/raftlog"
)

func main() {
	outcomeCount := flag.Int("outcomes", 50_000_000, "number of outcomes to add")
	rate := flag.Float64("rate", 60_000, "outcomes per second of log clock")
	flag.Parse()
	if flag.NArg() == 0 || *outcomeCount <= 0 || *rate <= 0 {
		log.Fatal("usage: prefill [-outcomes N] [-rate R] LEDGER_DIRECTORY...")
	}
	if err := prefillCell(flag.Args(), *outcomeCount, *rate); err != nil {
		log.Fatal(err)
	}
}

// prefillCell fills the first ledger and restores the others from its snapshot.
// To Raft, each member then looks as if it had just received that snapshot.
func prefillCell(directories []string, outcomeCount int, rate float64) error {
	snapshot := filepath.Clean(directories[0]) + ".prefill"
	err := withLedger(directories[0], func(store *ledger.Ledger) error {
		if err := fillLedger(store, outcomeCount, rate); err != nil {
			return err
		}
		_, err := store.Snapshot(snapshot)
		return err
	})
	for _, directory := range directories[1:] {
		if err == nil {
			err = withLedger(directory, func(store *ledger.Ledger) error { return store.Restore(snapshot) })
		}
	}
	return errors.Join(err, os.RemoveAll(snapshot))
}

func withLedger(directory string, use func(*ledger.Ledger) error) error {
	store, err := ledger.Open(directory, ledger.Options{})
	if err != nil {
		return err
	}
	return errors.Join(use(store), store.Close())
}

func fillLedger(store *ledger.Ledger, outcomeCount int, rate float64) error {
	if store.Chain() == nil {
		return errors.New("the ledger has no durable chain; run the cell for 10 s first")
	}
	chain := proto.CloneOf(store.Chain())
	chain.Version++
	for _, stream := range chain.Streams {
		stream.RetentionUs = int64(float64(outcomeCount) / rate * 1e6)
	}
	traffic := ledgertest.NewTraffic(chain.Streams, store.Clock(), rate)
	index, term := store.DurablePosition()
	apply := func(entry *wire.LogEntry) error {
		data, err := entry.MarshalVT()
		if err != nil {
			return err
		}
		index++
		return store.Apply([]raftlog.Entry{{Index: index, Term: term, Data: data}})
	}
	startedAt := time.Now()
	err := apply(&wire.LogEntry{Chain: chain})
	for count := 0; err == nil && count < outcomeCount; count += ledgertest.RequestsPerEntry {
		err = apply(traffic.NextEntry())
	}
	if err := errors.Join(err, apply(traffic.LastEntry()), store.Flush()); err != nil {
		return err
	}
	fmt.Printf("added %d outcomes in %v\n", outcomeCount, time.Since(startedAt).Round(time.Second))
	return nil
}

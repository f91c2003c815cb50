package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/ledger/ledgertest"
	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/sys/goruntime"
)

// node is one process of the cell.
type node struct {
	options
	startedAt time.Time
	ledger    *ledger.Ledger
	log       *raftlog.Node
	terms     chan uint64
	// proposalTimes holds those of the uncommitted proposals, oldest first.
	proposalTimes chan time.Duration
	// latencies belongs to the caller of observeCommit. It has a list for each
	// measured second.
	latencies [][]time.Duration
}

func runNode(o options) error {
	goruntime.Tune(12, 3<<30)
	n := &node{
		options: o, startedAt: time.Now(), terms: make(chan uint64, 1), proposalTimes: make(chan time.Duration, 1<<16),
		latencies: make([][]time.Duration, o.duration/time.Second+1),
	}
	credentials, err := pki.Load(filepath.Join(o.root, credentialsName))
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	members := listMembers(flag.Args())
	self := members[slices.IndexFunc(members, func(member raftlog.Member) bool { return member.Name == o.name })]
	mux, err := transport.Listen(self.Address, credentials, logger)
	if err != nil {
		return err
	}
	defer mux.Close()
	if n.ledger, err = ledger.Open(filepath.Join(o.root, o.name, "ledger"), ledger.Options{OnCommit: n.observeCommit}); err != nil {
		return err
	}
	defer n.ledger.Close()
	n.log, err = raftlog.Open(raftlog.Options{
		Directory: filepath.Join(o.root, o.name, "raft"), ClusterID: clusterID, Name: o.name, Members: members, Mux: mux,
		Dialer: transport.Dialer{Credentials: credentials}, StateMachine: n.ledger, Observer: n, Logger: logger,
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(context.Background(), n.startedAt.Add(o.warmup+o.duration))
	defer cancel()
	var group errgroup.Group
	group.Go(func() error { return n.log.Run(ctx) })
	group.Go(func() error { return n.proposeEntries(ctx) })
	group.Go(func() error { return n.reportUsage(ctx) })
	group.Go(func() error { return n.reportVote(ctx) })
	err = group.Wait()
	n.reportLatencies()
	return err
}

func (n *node) BeginLeading(term uint64) {
	n.ledger.SetLeading(true)
	n.terms <- term
}

func (n *node) PrepareLeading(uint64) {}

func (n *node) EndLeading(uint64) {}

func (n *node) observeCommit(entry raftlog.Entry, _ time.Duration) {
	if len(entry.Data) == 0 || len(n.proposalTimes) == 0 {
		return
	}
	if proposedAt := <-n.proposalTimes; proposedAt >= n.warmup {
		second := (proposedAt - n.warmup) / time.Second
		n.latencies[second] = append(n.latencies[second], time.Since(n.startedAt)-proposedAt)
	}
}

func (n *node) proposeEntries(ctx context.Context) error {
	var term uint64
	select {
	case term = <-n.terms:
	case <-ctx.Done():
		return nil
	}
	if err := os.WriteFile(filepath.Join(n.root, n.name, leaderFileName), nil, 0o600); err != nil {
		return err
	}
	traffic, startedAt := ledgertest.NewTraffic(n.ledger.Chain().Streams, 0, n.rate), time.Now()
	for ctx.Err() == nil {
		entry := traffic.NextEntry()
		data, err := entry.MarshalVT()
		if err != nil {
			return err
		}
		time.Sleep(time.Duration(entry.ClockUs)*time.Microsecond - time.Since(startedAt))
		n.proposalTimes <- time.Since(n.startedAt)
		n.log.Propose(term, data)
	}
	return nil
}

// reportUsage includes, for the leader, the generation of entries.
func (n *node) reportUsage(ctx context.Context) error {
	var first, last syscall.Rusage
	time.Sleep(n.warmup - time.Since(n.startedAt))
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &first)
	<-ctx.Done()
	err = errors.Join(err, syscall.Getrusage(syscall.RUSAGE_SELF, &last))
	requestCount := n.rate * n.duration.Seconds()
	fmt.Printf("%s: %.1f µs of CPU and %d bytes written per request, %.1f wake-ups per entry\n", n.name,
		float64(last.Utime.Nano()+last.Stime.Nano()-first.Utime.Nano()-first.Stime.Nano())/1000/requestCount,
		(last.Oublock-first.Oublock)*512/int64(requestCount), float64(last.Nvcsw-first.Nvcsw)/requestCount*ledgertest.RequestsPerEntry)
	return err
}

// reportVote prints how long a restarted node took to become a voter.
func (n *node) reportVote(ctx context.Context) error {
	for ; n.warmup == 0 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if n.log.Status().State == raftlog.StateFollower {
			fmt.Printf("%s: voter after %.2f s\n", n.name, time.Since(n.startedAt).Seconds())
			break
		}
	}
	return nil
}

func (n *node) reportLatencies() {
	all := slices.Concat(n.latencies...)
	if len(all) == 0 {
		return
	}
	getQuantile := func(latencies []time.Duration, share float64) float64 {
		slices.Sort(latencies)
		return latencies[int(share*float64(len(latencies)-1))].Seconds() * 1000
	}
	fmt.Printf("commit ms: p50 %.2f, p90 %.2f, p99 %.1f, p99.9 %.1f, max %.1f\nmax by second:",
		getQuantile(all, 0.5), getQuantile(all, 0.9), getQuantile(all, 0.99), getQuantile(all, 0.999), getQuantile(all, 1))
	for _, latencies := range n.latencies {
		if len(latencies) > 0 {
			fmt.Printf(" %.0f", getQuantile(latencies, 1))
		}
	}
	fmt.Println()
}

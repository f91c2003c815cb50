// Command commitbench measures replication and storage without the scheduler. It
// runs three log nodes with real ledgers, each in its own process, and the leader
// proposes synthetic entries on an open loop:
//
//	go run ./internal/storage/ledger/ledgertest/commitbench -rate 80000 -duration 20s
//
// It prints the time from Propose to the commit, and each process's CPU time. With
// -fault, one follower is killed halfway and started again a second later.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog"
)

const (
	clusterID       = "commitbench"
	memberCount     = 3
	credentialsName = "node.pem"
	// leaderFileName is created in the directory of the node that leads.
	leaderFileName = "LEADER"
	downtime       = time.Second
)

type options struct {
	rate             float64
	warmup, duration time.Duration
	fault            string
	// root and name are set in a node's process, whose arguments are the addresses.
	root, name string
}

func main() {
	var o options
	flag.Float64Var(&o.rate, "rate", 80_000, "requests per second, of about 750 bytes of log each")
	flag.DurationVar(&o.warmup, "warmup", 3*time.Second, "time before the measurement")
	flag.DurationVar(&o.duration, "duration", 20*time.Second, "measured time")
	flag.StringVar(&o.fault, "fault", "", "restart or wipe")
	flag.StringVar(&o.root, "root", "", "internal: the cell's directory")
	flag.StringVar(&o.name, "name", "", "internal: the node to run")
	flag.Parse()
	run := runCell
	if o.name != "" {
		run = runNode
	} else if !slices.Contains([]string{"", "restart", "wipe"}, o.fault) {
		log.Fatalf("-fault is %q, expected restart or wipe", o.fault)
	}
	if err := run(o); err != nil {
		log.Fatal(err)
	}
}

func listMembers(addresses []string) (members []raftlog.Member) {
	for index, address := range addresses {
		members = append(members, raftlog.Member{Name: "log-" + strconv.Itoa(index), Address: address})
	}
	return members
}

func runCell(o options) (err error) {
	if o.root, err = os.MkdirTemp("", "commitbench"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(o.root)) }()
	addresses, err := bootstrapCell(o.root)
	if err != nil {
		return err
	}
	members := listMembers(addresses)
	nodes := make([]*exec.Cmd, memberCount)
	startNode := func(index int, warmup, duration time.Duration) error {
		nodes[index] = exec.Command(os.Args[0], append([]string{
			"-root", o.root, "-name", members[index].Name, "-rate", fmt.Sprint(o.rate), "-warmup", warmup.String(), "-duration", duration.String(),
		}, addresses...)...)
		nodes[index].Stdout, nodes[index].Stderr = os.Stdout, os.Stderr
		return nodes[index].Start()
	}
	for index := range nodes {
		if err := startNode(index, o.warmup, o.duration); err != nil {
			return err
		}
	}
	if o.fault != "" {
		time.Sleep(o.warmup + o.duration/2)
		follower := slices.IndexFunc(members, func(member raftlog.Member) bool {
			_, err := os.Stat(filepath.Join(o.root, member.Name, leaderFileName))
			return err != nil
		})
		err = nodes[follower].Process.Kill()
		_ = nodes[follower].Wait() // it reports the signal
		if directory := filepath.Join(o.root, members[follower].Name); o.fault == "wipe" {
			err = errors.Join(err, os.Rename(directory, directory+".old"))
		}
		time.Sleep(downtime)
		err = errors.Join(err, startNode(follower, 0, o.duration/2-downtime))
	}
	for _, node := range nodes {
		err = errors.Join(err, node.Wait())
	}
	return err
}

func bootstrapCell(root string) (addresses []string, err error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	credentials, err := authority.Issue(pki.RoleLog)
	if err != nil {
		return nil, err
	}
	for range memberCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	chain := &pb.Chain{Version: 1, Stages: slices.Repeat([]*pb.Stage{{Name: "redact"}}, 6)}
	for index := range 40 {
		chain.Streams = append(chain.Streams, &pb.Stream{Name: "team-" + strconv.Itoa(index)})
	}
	firstEntry, err := (&wire.LogEntry{Chain: chain}).MarshalVT()
	members := listMembers(addresses)
	for _, member := range members {
		err = errors.Join(err, raftlog.Bootstrap(filepath.Join(root, member.Name, "raft"), clusterID, member.Name, members, firstEntry))
	}
	return addresses, errors.Join(err, os.WriteFile(filepath.Join(root, credentialsName), credentials.EncodePEM(), 0o600))
}

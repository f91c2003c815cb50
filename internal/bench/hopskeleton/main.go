// Command hopskeleton reproduces the message pattern of cells, six dispatchers
// and their workers over TLS, with no scheduling or storage. It measures the
// delay of the whole path, less the time in queues and handlers. The results are
// in journal/dispatcher-skeleton.md.
//
//	hopskeleton -role worker     -listen :7200
//	hopskeleton -role dispatcher -listen :7200 -index 0 -dispatchers d0:7200,... -cells c0:7200,... -workers w0:7200,...
//	hopskeleton -role cell       -listen :7200 -index 0 -dispatchers d0:7200,... -cells c0:7200,...
//	hopskeleton -role coordinator -dispatchers ... -cells ... -variants variants.json -trace trace.json
//
// The coordinator alternates between the variants, a JSON array of the variant
// type, and prints one line for each. The other roles run until they are killed.
// Peers are not authenticated, so run it on a private network.
package main

import (
	"flag"
	"log"
	"runtime/debug"
	"strings"
	"time"
)

const stageCount = 6

// topology lists every node's address. index is this node's position in the list of its role.
type topology struct {
	dispatchers, cells, workers []string
	index                       int
	interfaceName               string
}

func main() {
	var nodes topology
	for name, addresses := range map[string]*[]string{"dispatchers": &nodes.dispatchers, "cells": &nodes.cells, "workers": &nodes.workers} {
		flag.Func(name, "comma-separated `addresses`", func(value string) error {
			*addresses = strings.Split(value, ",")
			return nil
		})
	}
	flag.IntVar(&nodes.index, "index", 0, "this node's index in -dispatchers or -cells")
	flag.StringVar(&nodes.interfaceName, "interface", "eth0", "the network interface whose packets are counted")
	role := flag.String("role", "", "worker, dispatcher, cell or coordinator")
	listenAddress := flag.String("listen", "127.0.0.1:7200", "listen `address`")
	variantsPath := flag.String("variants", "", "JSON `file` with the variants to compare")
	tracePath := flag.String("trace", "trace.json", "output `file` for every heartbeat reply")
	turnDuration := flag.Duration("turn", 4*time.Second, "duration of a variant's turn, of which the first second is not measured")
	roundCount := flag.Int("rounds", 3, "turns of each variant")
	flag.Parse()
	debug.SetGCPercent(400)

	switch *role {
	case "worker":
		serveLinks(*listenAddress, new(worker).handleFrame)
	case "dispatcher":
		serveLinks(*listenAddress, newDispatcher(nodes).handleFrame)
	case "cell":
		serveLinks(*listenAddress, newCell(nodes).handleFrame)
	case "coordinator":
		compareVariants(nodes, *variantsPath, *tracePath, *turnDuration, *roundCount)
	default:
		log.Fatalf("-role is %q, expected worker, dispatcher, cell or coordinator", *role)
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

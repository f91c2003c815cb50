package cell

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/raftlog"
)

// This file is the spare's side. A spare belongs to the first cell that lists it. Its log records that cell
// before it sends any Raft message, so it cannot take part in two.

const offerInterval = 250 * time.Millisecond

// SpareOptions describes a log node that the topology lists among its spares.
type SpareOptions struct {
	config.Member
	// ReplaceAfter is that of raftlog.Spare.
	ReplaceAfter time.Duration
	// Cell is set by WaitForCell.
	Cell int
}

// WaitForCell offers options.Spare to every cell until one takes it, unless its data belongs to one already.
// It sets options.Spare.Cell, and options.Cluster to the current topology.
func WaitForCell(ctx context.Context, options *Options) error {
	stored, err := raftlog.InspectLog(datadir.GetLogDirectory(options.DataDirectory), nil)
	if err == nil {
		cell, isFound := FindCellOfLog(options.Cluster.Topology, stored)
		if !isFound {
			return fmt.Errorf("%s holds the log of %q, which is no cell in %s", options.DataDirectory, stored.ClusterID, config.TopologyFileName)
		}
		options.Spare.Cell = cell
		return nil
	}
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, raftlog.ErrNoLog) {
		return err
	}
	options.Logger.Info("waiting as a spare", "replace_after", options.Spare.ReplaceAfter)
	for {
		cell, isChosen := offerToCells(ctx, *options)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if options.Cluster, err = config.LoadNode(options.Cluster.Directory); err != nil {
			return err
		}
		if isChosen && cell < len(options.Cluster.Cells) {
			options.Logger.Info("the spare joins a cell", "cell", cell)
			options.Spare.Cell = cell
			return nil
		}
	}
}

// offerToCells returns without a cell if ctx ends, or if the topology file gets another number of cells.
func offerToCells(ctx context.Context, options Options) (cell int, isChosen bool) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	choice := newCellChoice(len(options.Cluster.Cells), options.Spare.ReplaceAfter)
	for cell := range options.Cluster.Cells {
		tasks.Go(func() {
			sendOffers(ctx, options, cell, choice.isAvailable, func(reply *wire.SpareReply) { choice.recordReply(cell, reply) })
		})
	}
	ticker := time.NewTicker(offerInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return 0, false
		case <-ticker.C:
		}
		cell, isChosen = choice.getCell()
		if cells := options.Cluster.ReloadCells(); isChosen || cells != nil && len(cells) != choice.cellCount {
			return cell, isChosen
		}
	}
}

// cellChoice selects the cell of a spare without data. That may be a member which has lost its disk, so it waits for the leader of
// every cell. A cell that stays silent for ReplaceAfter loses that member, which has no vote without its data, to any other cell.
type cellChoice struct {
	cellCount  int
	waitsUntil time.Time

	mutex         sync.Mutex
	answeredCells map[int]bool
	cell          int
	isChosen      bool
}

func newCellChoice(cellCount int, timeout time.Duration) *cellChoice {
	return &cellChoice{cellCount: cellCount, waitsUntil: time.Now().Add(timeout), answeredCells: map[int]bool{}}
}

func (c *cellChoice) recordReply(cell int, reply *wire.SpareReply) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if reply.IsLeading {
		c.answeredCells[cell] = true
	}
	isInvited := reply.IsLeading && reply.IsReplacement && !c.isWaitingLocked()
	if !c.isChosen && (reply.IsMember || isInvited) {
		c.cell, c.isChosen = cell, true
	}
}

func (c *cellChoice) isAvailable() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.isChosen && !c.isWaitingLocked()
}

func (c *cellChoice) isWaitingLocked() bool {
	return len(c.answeredCells) < c.cellCount && time.Now().Before(c.waitsUntil)
}

func (c *cellChoice) getCell() (cell int, isChosen bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cell, c.isChosen
}

// sendOffers keeps a link to each log node of cell until ctx ends.
func sendOffers(ctx context.Context, options Options, cell int, isAvailable func() bool, handleReply func(*wire.SpareReply)) {
	spare := options.Spare
	var members *transport.MemberSet
	serve := func(ctx context.Context, address string, link *transport.Link) error {
		for ctx.Err() == nil {
			offer := &wire.SpareOffer{Name: spare.Name, Address: spare.Address, ReplaceAfterUs: spare.ReplaceAfter.Microseconds(), IsAvailable: isAvailable()}
			if err := link.Write(offer); err != nil {
				return err
			}
			reply := &wire.SpareReply{}
			if err := link.Receive(reply); err != nil {
				return err
			}
			members.HandleLeadership(address, &wire.Leadership{Term: reply.Term, Leading: reply.IsLeading, MemberAddresses: reply.MemberAddresses})
			handleReply(reply)
			time.Sleep(offerInterval)
		}
		return ctx.Err()
	}
	members = transport.NewMemberSet(options.Dialer, transport.ChannelSpare, cell, options.Cluster.Cells[cell].ListAddresses(), serve, options.Logger)
	members.Run(ctx)
}

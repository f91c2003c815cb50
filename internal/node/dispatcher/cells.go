package dispatcher

import (
	"context"
	"fmt"
	"sync"

	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

func (h *Host) countOriginalCells() int { return len(h.options.Cells) - h.options.AddedCellCount }

// connectCells keeps a link to every log node of the partition until ctx ends, also in the cells that are added meanwhile.
// A log node that is in reserve keeps only those of its own cell.
func (h *Host) connectCells(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	reserve := sync.OnceValue(func() *reserveWatcher {
		watcher := newReserveWatcher()
		tasks.Go(func() { watcher.run(ctx, h) })
		return watcher
	})
	connect := func(cell int, addresses []string) {
		if h.options.IsDedicated || cell == h.options.OwnCell {
			tasks.Go(func() { h.connectCell(ctx, cell, addresses) })
			return
		}
		watcher := reserve()
		tasks.Go(func() { watcher.runWhileNeeded(ctx, func(ctx context.Context) { h.connectCell(ctx, cell, addresses) }) })
	}
	for index, cell := range h.options.Cells {
		if cell.GetPartition() == h.options.Partition {
			connect(index, cell.ListAddresses())
		}
	}
	for cellCount := len(h.options.Cells); ; {
		select {
		case <-ctx.Done():
			return
		case added := <-h.announcedCells:
			for ; cellCount < h.countOriginalCells()+len(added); cellCount++ {
				if cell := added[cellCount-h.countOriginalCells()]; int(cell.Partition) == h.options.Partition {
					connect(cellCount, cell.Addresses)
				}
			}
		}
	}
}

func (h *Host) connectCell(ctx context.Context, cell int, addresses []string) {
	var members *transport.MemberSet
	serve := func(ctx context.Context, address string, link *transport.Link) error {
		return h.serveLogNode(ctx, cell, members, address, link)
	}
	members = transport.NewMemberSet(h.options.Dialer, transport.ChannelDispatch, cell, addresses, serve, h.options.Logger)
	members.Run(ctx)
}

// serveLogNode greets the node whenever it begins to lead.
func (h *Host) serveLogNode(ctx context.Context, cell int, members *transport.MemberSet, address string, link *transport.Link) error {
	id, closeLink := h.openLink(link, "")
	defer closeLink()
	hello := &wire.HostHello{
		Name: h.options.Name, Address: h.options.Address, Zone: h.options.Dialer.Zone, IsDedicated: h.options.IsDedicated, HasGeneratedName: h.options.HasGeneratedName,
	}
	var greetedTerm uint64
	for {
		message := &wire.DispatchMessage{}
		if err := link.Receive(message); err != nil {
			return err
		}
		if message.Leadership != nil {
			members.HandleLeadership(address, message.Leadership)
		}
		switch leadership := message.Leadership; {
		case leadership == nil:
			h.loop.post(event{link: id, message: message})
		case leadership.Leading && int(leadership.Partition) != h.options.Partition:
			return fmt.Errorf("cell %d is in partition %d, but this node's topology has it in %d", cell, leadership.Partition, h.options.Partition)
		case leadership.Leading:
			// A cell that is not registered yet neither gets hosts nor provides any. The coordinator would find fault with those that do not hear it.
			isRegistered := max(cell, h.options.OwnCell) < h.countOriginalCells()+len(leadership.AddedCells)
			h.awaitsAddition.Store(!isRegistered)
			if isRegistered && leadership.Term != greetedTerm {
				greetedTerm = leadership.Term
				_ = link.Send(&wire.DispatchMessage{Term: leadership.Term, Hello: hello}) // an error closes the link
			}
			select {
			case h.announcedCells <- leadership.AddedCells:
			case <-ctx.Done():
			}
		}
	}
}

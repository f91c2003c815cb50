package cell

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/nodelist"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog"
)

// offerLifetime ends the offer of a spare whose link is silent.
const offerLifetime = 8 * offerInterval

// spareOffers holds the last offer on each spare's link.
type spareOffers struct {
	// replacementCount counts the replacements by spares that this process has proposed.
	replacementCount atomic.Uint64
	// loadListed returns the spares of the topology file.
	loadListed func() []config.Member

	mutex  sync.Mutex
	byLink map[*transport.Link]receivedOffer
}

type receivedOffer struct {
	raftlog.Spare
	receivedAt time.Time
}

func (o *spareOffers) record(link *transport.Link, offer *wire.SpareOffer) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !offer.GetIsAvailable() {
		delete(o.byLink, link)
		return
	}
	member := raftlog.Member{Name: strings.Clone(offer.Name), Address: strings.Clone(offer.Address)}
	o.byLink[link] = receivedOffer{raftlog.Spare{Member: member, ReplaceAfter: time.Duration(offer.ReplaceAfterUs) * time.Microsecond}, time.Now()}
}

func (n *Node) serveSpare(link *transport.Link) error {
	defer n.spares.record(link, nil)
	for {
		offer := &wire.SpareOffer{}
		if err := link.Receive(offer); err != nil {
			return err
		}
		n.spares.record(link, offer)
		leadership := n.peers.getLeadership()
		reply := &wire.SpareReply{Term: leadership.Term, IsLeading: leadership.Leading, MemberAddresses: leadership.MemberAddresses}
		for _, member := range n.log.Status().Members {
			if member.Name == offer.Name {
				reply.IsMember = member.Voter || member.Replaces == ""
				reply.IsReplacement = !reply.IsMember
			}
		}
		if err := link.Write(reply); err != nil {
			return err
		}
	}
}

// listSpares returns the available spares that are not among members, by name. The order is rotated
// by the cell's index, so that cells which lose a member together tend to choose different spares.
func (n *Node) listSpares(members []raftlog.MemberStatus) []raftlog.Spare {
	byName := map[string]raftlog.Spare{}
	n.spares.mutex.Lock()
	for _, offer := range n.spares.byLink {
		if time.Since(offer.receivedAt) < offerLifetime {
			byName[offer.Name] = offer.Spare
		}
	}
	n.spares.mutex.Unlock()
	for _, member := range members {
		delete(byName, member.Name)
	}
	spares := slices.SortedFunc(maps.Values(byName), func(a, b raftlog.Spare) int { return cmp.Compare(a.Name, b.Name) })
	firstIndex := n.identity.Cell % max(len(spares), 1)
	return slices.Concat(spares[firstIndex:], spares[:firstIndex])
}

// replaceLostMember does nothing in a cell whose members all answer.
func (n *Node) replaceLostMember(members []raftlog.MemberStatus) {
	if !slices.ContainsFunc(members, func(member raftlog.MemberStatus) bool { return !member.Active }) {
		return
	}
	if _, newName := n.log.ReplaceLostMember(n.listSpares(members), n.listZones(pki.RoleLog)); newName != "" {
		n.spares.replacementCount.Add(1)
	}
}

// listZones returns the zones of the nodes with role, by name. Nodes with different roles may have one name.
// It knows the connected ones, and the log nodes of the topology.
func (n *Node) listZones(role pki.Role) map[string]string {
	zones := map[string]string{}
	for _, caller := range n.mux.ListCallers(role) {
		zones[caller.Name] = cmp.Or(caller.Zone, zones[caller.Name])
	}
	if role == pki.RoleLog {
		for _, member := range slices.Concat(n.identity.Members, n.identity.Spares) {
			zones[member.Name] = cmp.Or(zones[member.Name], member.Zone)
		}
		zones[n.name] = n.dialer.Zone
	}
	return zones
}

// addMemberStatuses adds the members, the spares and the zones to cellStatus.
func (n *Node) addMemberStatuses(cellStatus *pb.CellStatus) {
	members, zones := n.log.Status().Members, n.listZones(pki.RoleLog)
	for _, member := range members {
		cellStatus.Members = append(cellStatus.Members, &pb.MemberStatus{
			Name: member.Name, Address: member.Address, Voter: member.Voter, Active: member.Active, LagEntries: member.LagEntries,
			Zone: zones[member.Name], Replaces: member.Replaces, IsSpare: member.IsSpare,
		})
	}
	for _, spare := range n.listSpares(members) {
		cellStatus.Spares = append(cellStatus.Spares, &pb.SpareStatus{
			Name: spare.Name, Address: spare.Address, Zone: zones[spare.Name], ReplaceAfterUs: spare.ReplaceAfter.Microseconds(),
		})
	}
	for _, spare := range n.spares.loadListed() {
		cellStatus.ListedSpares = append(cellStatus.ListedSpares, &pb.SpareStatus{Name: spare.Name, Address: spare.Address, Zone: spare.Zone})
	}
	cellStatus.Zones = map[string]string{}
	zonesByRole := map[string]map[string]string{
		nodelist.RoleLog: zones, nodelist.RoleDispatcher: n.listZones(pki.RoleDispatcher),
		nodelist.RoleGateway: n.listZones(pki.RoleGateway), nodelist.RoleWorker: n.listZones(pki.RoleWorker),
	}
	for _, node := range cellStatus.Nodes {
		cellStatus.Zones[node.Name] = cmp.Or(zonesByRole[node.Role][node.Name], cellStatus.Zones[node.Name])
	}
	for _, name := range cellStatus.Gateways { // the check of a zone relies on these
		cellStatus.Zones[name] = zonesByRole[nodelist.RoleGateway][name]
	}
	maps.DeleteFunc(cellStatus.Zones, func(_, zone string) bool { return zone == "" })
}

// listZoneMembers returns the members that may be in zone, which includes those whose zone is unknown. It returns nil for "".
func (n *Node) listZoneMembers(zone string) (names []string) {
	if zone == "" {
		return nil
	}
	zones := n.listZones(pki.RoleLog)
	for _, member := range n.log.Status().Members {
		if cmp.Or(zones[member.Name], zone) == zone {
			names = append(names, member.Name)
		}
	}
	return names
}

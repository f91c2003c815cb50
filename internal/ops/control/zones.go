package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
)

// ZonePrefix marks a zone where a node's name is expected.
const ZonePrefix = "zone:"

// checkZoneSafeToStop is CheckSafeToStop for all log nodes and gateways of zone. A node without a zone may be in it.
func checkZoneSafeToStop(ctx context.Context, client pb.MembersClient, cells []*pb.CellStatus, zone string) error {
	if !slices.Contains(listZones(cells), zone) {
		return fmt.Errorf("no log node, dispatcher or gateway is in that zone; the zones are %q", listZones(cells))
	}
	failures := make([]error, len(cells))
	var calls sync.WaitGroup
	for index, cell := range cells {
		isRemaining := func(gateway string) bool {
			return cmp.Or(cell.Zones[gateway], zone) != zone && !slices.Contains(cell.SilentGateways, gateway)
		}
		if !slices.ContainsFunc(cell.Gateways, isRemaining) {
			failures[index] = fmt.Errorf("cell %d has no gateway in another zone", cell.Cell)
			continue
		}
		calls.Go(func() {
			failures[index] = checkQuorum(ctx, client, &pb.CheckSafeToStopRequest{Cell: cell.Cell, Zone: zone})
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}

func listZones(cells []*pb.CellStatus) (zones []string) {
	for _, cell := range cells {
		zones = slices.AppendSeq(zones, maps.Values(cell.Zones))
		for _, member := range cell.Members {
			zones = append(zones, member.Zone)
		}
		for _, spare := range cell.Spares {
			zones = append(zones, spare.Zone)
		}
	}
	slices.Sort(zones)
	return slices.DeleteFunc(slices.Compact(zones), func(zone string) bool { return zone == "" })
}

// formatZoneColumn returns a further column, or nothing in a cluster without zones.
func formatZoneColumn(hasZones bool, text string) string {
	if !hasZones {
		return ""
	}
	return "\t" + cmp.Or(text, "-")
}

// findZone returns the zone of the dispatcher or gateway called name, or "".
func findZone(cells []*pb.CellStatus, name string) (zone string) {
	for _, cell := range cells {
		zone = cmp.Or(zone, cell.Zones[name])
	}
	return zone
}

// writeMemberNotes describes a cell's replacements, and the zones that it cannot lose.
func writeMemberNotes(table io.Writer, cell *pb.CellStatus) {
	var zones []string
	for _, member := range cell.Members {
		if member.Replaces != "" {
			fmt.Fprintf(table, "%s is replacing %s.\n", member.Name, member.Replaces)
			continue
		}
		if member.IsSpare {
			fmt.Fprintf(table, "%s was a spare, and has replaced a member.\n", member.Name)
		}
		zones = append(zones, member.Zone)
	}
	for _, warning := range config.ListCellZoneWarnings(int(cell.Cell), zones) {
		fmt.Fprintln(table, warning)
	}
}

func writeSpares(table io.Writer, cells []*pb.CellStatus) {
	spares := map[string]*pb.SpareStatus{}
	for _, cell := range cells {
		for _, spare := range cell.Spares {
			spares[spare.Name] = spare
		}
	}
	header := "\nSPARE\tADDRESS\tZONE\tREPLACES AFTER\n"
	for _, name := range slices.Sorted(maps.Keys(spares)) {
		spare := spares[name]
		fmt.Fprintf(table, "%s%s\t%s\t%s\t%v\n", header, name, spare.Address, cmp.Or(spare.Zone, "-"), time.Duration(spare.ReplaceAfterUs)*time.Microsecond)
		header = ""
	}
}

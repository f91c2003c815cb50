package config

import (
	"fmt"
	"slices"
)

// CheckZone returns an error unless zone is empty or a valid name.
func CheckZone(zone string) error {
	if zone != "" && (len(zone) > maxZoneLength || !memberNamePattern.MatchString(zone)) {
		return fmt.Errorf("%q may hold only up to %d letters, digits, '.', '_' and '-'", zone, maxZoneLength)
	}
	return nil
}

// maxZoneLength is that of a Kubernetes label's value.
const maxZoneLength = 63

// ListZoneWarnings describes each zone whose loss would leave a cell without a quorum. It skips a cell without any zone.
func ListZoneWarnings(cells []Cell) (warnings []string) {
	for index, cell := range cells {
		var zones []string
		for _, member := range cell.Members {
			zones = append(zones, member.Zone)
		}
		warnings = append(warnings, ListCellZoneWarnings(index, zones)...)
	}
	return warnings
}

// ListCellZoneWarnings is ListZoneWarnings for one cell. zones has that of each voter, or "" if it is unknown.
func ListCellZoneWarnings(cell int, zones []string) (warnings []string) {
	counts := map[string]int{}
	for _, zone := range zones {
		counts[zone]++
	}
	for _, zone := range slices.Compact(slices.Sorted(slices.Values(zones))) {
		switch {
		case zone == "" && counts[zone] < len(zones):
			warnings = append(warnings, fmt.Sprintf("Warning: the zone of %d of the %d members of cell %d is unknown.", counts[zone], len(zones), cell))
		case zone != "" && len(zones)-counts[zone] <= len(zones)/2:
			warnings = append(warnings, fmt.Sprintf("Warning: the loss of zone %q would stop cell %d, which has %d of its %d members there.", zone, cell, counts[zone], len(zones)))
		}
	}
	return warnings
}

// FindSpare returns the spare called name.
func (topology Topology) FindSpare(name string) (spare Member, isFound bool) {
	index := slices.IndexFunc(topology.Spares, func(spare Member) bool { return spare.Name == name })
	if index < 0 {
		return Member{}, false
	}
	return topology.Spares[index], true
}

// FindZone returns the zone of the member or spare called name, or "".
func (topology Topology) FindZone(name string) string {
	member, _, isMember := topology.FindMember(name)
	if !isMember {
		member, _ = topology.FindSpare(name)
	}
	return member.Zone
}

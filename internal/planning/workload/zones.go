package workload

import (
	"fmt"
	"slices"
)

// MaxZoneCount is the number of zone names, which are "a" to "z".
const MaxZoneCount = 26

// GetZoneName returns the zone of the node with the given index among those of its role, or "" if zoneCount is 0.
func GetZoneName(index, zoneCount int) string {
	if zoneCount == 0 {
		return ""
	}
	return string(rune('a' + index%zoneCount))
}

func listZoneNames(zoneCount int) (names []string) {
	for index := range zoneCount {
		names = append(names, GetZoneName(index, zoneCount))
	}
	return names
}

// CheckZones returns an error if zoneCount is out of range, or a fault targets a zone beyond it.
func (w *Workload) CheckZones(zoneCount int) error {
	if zoneCount < 0 || zoneCount > MaxZoneCount {
		return fmt.Errorf("--zones is %d, expected between 0 and %d", zoneCount, MaxZoneCount)
	}
	for index, fault := range w.Faults {
		if role, zone := fault.SplitTarget(); role == TargetZone && !slices.Contains(listZoneNames(zoneCount), zone) {
			return fmt.Errorf("faults[%d]: target %q needs --zones %d or more, got %d", index, fault.Target, zone[0]-'a'+1, zoneCount)
		}
	}
	return nil
}

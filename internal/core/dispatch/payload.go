package dispatch

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// An item loses its payload once every stage ahead of it has ignores_payload. If a later chain takes
// that back, shards drop the item, and its leader sends it again with the payload.

// needsPayload is true at the first stage of a route, which has no other content.
func needsPayload(table *route.Table, work *wire.Item) bool {
	return work.Step == 0 || slices.ContainsFunc(work.Route, func(id uint32) bool { return !table.GetStage(id).GetIgnoresPayload() })
}

// removeUnreadPayload modifies work.
func removeUnreadPayload(table *route.Table, work *wire.Item) {
	if !work.LacksPayload && !needsPayload(table, work) {
		work.Accept, work.LacksPayload = wire.RemovePayload(work.Accept), true
	}
}

// restoresPayload reports whether some stage ignores the payload in previous, but not in next.
func restoresPayload(previous, next *pb.Chain) bool {
	for id, stage := range previous.Stages {
		if stage.IgnoresPayload && !next.Stages[id].IgnoresPayload {
			return true
		}
	}
	return false
}

// Package feature numbers the changes to the meaning of records and messages.
//
// Builds of one wire version work together, because a newer one changes no meaning by
// itself. Each such change has a level, and a setting of the chain that turns it on. A cell
// logs its level in Chain.FeatureLevel, raises it only when every node supports the new one,
// and never lowers it. From then on, builds that lack the level can neither connect to the
// cell nor open its data.
package feature

import (
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// A level includes all lower ones. Chains that were logged under wire version 2 have level 0.
const (
	// UniqueFeedOffsets gives a restore's gap to later outcome feeds too, and ends it by the clock also after a recent restore.
	UniqueFeedOffsets uint32 = 1
	// Uploads lets payloads, outputs and results be references to an object store.
	Uploads uint32 = 2
	// Canaries lets a stage limit a worker version to some of its requests.
	Canaries uint32 = 3
	// StageChanges lets stages be added, removed and reordered, so that their IDs differ from their positions.
	StageChanges uint32 = 4
	// AddedCells lets a new cell take slots from the others.
	AddedCells uint32 = 5
	// RestoredObjects lets a restore put objects where earlier builds do not look. A restore turns it on, or a local store that follows one.
	RestoredObjects uint32 = 6
	// RetentionIncreases makes gateways and leaders test a resend against the retention before an increase. An increase turns it on.
	RetentionIncreases uint32 = 7
	// HoldsAndRetries is needed to end a hold, and to read the outcome of a retry from a feed. No chain has it.
	HoldsAndRetries uint32 = 8

	// Base is supported by every build of this wire version, so no node has to be asked.
	Base = UniqueFeedOffsets
	// Supported is the highest level of this build.
	Supported = HoldsAndRetries
)

// setting is a part of the chain that needs a level above Base.
type setting struct {
	level  uint32
	isUsed func(*pb.Chain) bool
	// changesFeeds means that a reader below level would misread the records of a feed.
	changesFeeds bool
}

func listSettings() []setting {
	return []setting{
		{level: Uploads, isUsed: func(chain *pb.Chain) bool { return chain.GetObjectStore() != nil }, changesFeeds: true},
		{level: Canaries, isUsed: hasCanary},
		{level: StageChanges, isUsed: hasChangedStages, changesFeeds: true},
		{level: AddedCells, isUsed: func(chain *pb.Chain) bool { return len(chain.GetAddedCells()) > 0 }, changesFeeds: true},
	}
}

func hasCanary(chain *pb.Chain) bool {
	return slices.ContainsFunc(chain.GetStages(), func(stage *pb.Stage) bool { return stage.GetCanary() != nil })
}

func hasChangedStages(chain *pb.Chain) bool {
	return slices.ContainsFunc(chain.GetStages(), func(stage *pb.Stage) bool {
		return stage.GetAdded() || stage.GetInactive() || stage.GetPosition() != 0
	})
}

func raisesRetention(current, next *pb.Chain) bool {
	previousRetentions := map[string]int64{}
	for _, stream := range current.GetStreams() {
		previousRetentions[stream.GetName()] = stream.GetRetentionUs()
	}
	return slices.ContainsFunc(next.GetStreams(), func(stream *pb.Stream) bool {
		previous, exists := previousRetentions[stream.GetName()]
		return exists && stream.GetRetentionUs() > previous
	})
}

// ComputeLevel returns the level of next when it replaces current, which is nil in a new cell.
func ComputeLevel(current, next *pb.Chain) uint32 {
	level := max(Base, current.GetFeatureLevel(), next.GetFeatureLevel())
	if current.GetRestoreId() != 0 && current.GetObjectStore() == nil && next.GetObjectStore().GetUrl() == pb.LocalObjectStoreURL {
		level = max(level, RestoredObjects)
	}
	if raisesRetention(current, next) {
		level = max(level, RetentionIncreases)
	}
	for _, s := range listSettings() {
		if s.isUsed(next) {
			level = max(level, s.level)
		}
	}
	return level
}

// ComputeReaderLevel returns the level that a reader of the feeds needs in a cell at cellLevel.
func ComputeReaderLevel(cellLevel uint32) (level uint32) {
	for _, s := range listSettings() {
		if s.changesFeeds && s.level <= cellLevel {
			level = max(level, s.level)
		}
	}
	return level
}

// CheckSupport returns an error that begins with subject if supportedLevel is below requiredLevel.
func CheckSupport(subject string, supportedLevel, requiredLevel uint32) error {
	if supportedLevel >= requiredLevel {
		return nil
	}
	return fmt.Errorf("%s supports feature level %d, but level %d is required; upgrade it", subject, supportedLevel, requiredLevel)
}

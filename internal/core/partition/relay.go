package partition

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/protocol/wire"
)

// loadLifetime covers a change of the coordinator. A partition without a newer load neither gives nor gets workers.
const loadLifetime = 2 * time.Second

type timedLoad struct {
	*wire.PartitionLoad
	reportedAt time.Duration
}

// loadTable has the newest load of each partition, in the order of the partitions.
type loadTable []timedLoad

func (t *loadTable) store(now time.Duration, load *wire.PartitionLoad) {
	entry := timedLoad{load, now - wire.FromMicroseconds(load.AgeUs)}
	index, isKnown := slices.BinarySearchFunc(*t, load.Seeds.GetPartition(), func(known timedLoad, partition uint32) int {
		return cmp.Compare(known.Seeds.GetPartition(), partition)
	})
	if !isKnown {
		*t = slices.Insert(*t, index, entry)
	} else if entry.reportedAt >= (*t)[index].reportedAt {
		(*t)[index] = entry
	}
}

func (t loadTable) listRecent(now time.Duration) []timedLoad {
	return slices.DeleteFunc(slices.Clone(t), func(load timedLoad) bool { return now-load.reportedAt >= loadLifetime })
}

// Relay is a gateway's part. Its zero value is ready, and it is not safe for concurrent use.
type Relay struct{ loads loadTable }

// Exchange takes a coordinator's load, and returns those of the other partitions.
func (r *Relay) Exchange(now time.Duration, load *wire.PartitionLoad) (others []*wire.PartitionLoad) {
	r.loads.store(now, load)
	for _, other := range r.loads.listRecent(now) {
		if other.PartitionLoad != load {
			aged := proto.CloneOf(other.PartitionLoad)
			aged.AgeUs = (now - other.reportedAt).Microseconds()
			others = append(others, aged)
		}
	}
	return others
}

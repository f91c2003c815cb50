package placement

// Every leader exchanges messages with every active shard, and each shard with its siblings, so a shard
// costs CPU whatever it carries. See journal/cell-cost.md.
const (
	// A stage gets a further shard if the mean load of its present ones exceeds maxMeanLoad.
	maxMeanLoad = 0.45
	// It keeps its last shard while the mean load of the others would exceed minMeanLoad without it.
	minMeanLoad = 0.3
	// minLoadedShardWorkers replaces Limits.MinShardWorkers for a shard that the load justifies. If few workers
	// keep a host that busy, their batches are short, and requests wait for the host, not for them.
	minLoadedShardWorkers = 2
)

// Limits bounds the active shards of a stage.
type Limits struct {
	// Without load, a shard is added only if each then has MinShardWorkers, and kept down to half of that.
	// Fewer workers per queue would make requests wait longer for a free one.
	MinShardWorkers int
	// IdleShardCount shards need no load. With two, senders avoid a paused host within milliseconds.
	IdleShardCount int
}

// GetDefaultLimits returns those of a real fleet.
func GetDefaultLimits() Limits { return Limits{MinShardWorkers: 32, IdleShardCount: 2} }

// allowsShards reports whether a stage may have shardCount active shards. isPresent means that it already has that many.
func (l Limits) allowsShards(shardCount, workerCount int, load float64, isPresent bool) bool {
	meanLoad := maxMeanLoad
	if isPresent {
		workerCount, meanLoad = 2*workerCount, minMeanLoad
	}
	if load > float64(shardCount-1)*meanLoad {
		return workerCount >= shardCount*min(l.MinShardWorkers, minLoadedShardWorkers)
	}
	return shardCount <= l.IdleShardCount && workerCount >= shardCount*l.MinShardWorkers
}

// sumActiveLoad sums the loads of the hosts that are active shards of stage.
func sumActiveLoad(hosts []*Host, stage int) (load float64) {
	for _, h := range hosts {
		if h.Roles[stage] == active {
			load += min(h.Load, 1)
		}
	}
	return load
}

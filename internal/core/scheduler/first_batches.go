package scheduler

// limitFirstBatches lowers maxCount to a worker's even share of the requests, but not below 2, while the model has seen only lone
// items. Its setup is then a guess. If that is really item cost, a larger batch would end late while other workers idle.
func (s *Stage) limitFirstBatches(maxCount int) int {
	if s.profile().GetMaxItemCount() != 1 || !s.profile().IsWarm() {
		return maxCount
	}
	workerCount := max(s.usableWorkers, 1)
	return min(maxCount, max(2, (s.queuedCount+s.runningCount+workerCount-1)/workerCount))
}

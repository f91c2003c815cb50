package trace

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	day = 24 * time.Hour
	// maxReordering is how far a stream's times of day may go back without a doubt about their date.
	maxReordering = time.Hour
	// At each end, one row in rowsPerOutlier can be an outlier, and at most maxOutlierCount.
	rowsPerOutlier, maxOutlierCount = 200, 10
	// minOutlierGap is the least distance of an outlier from the other rows.
	minOutlierGap = time.Hour
	// Times count as rounded if over one row in rowsPerRepeatedTime repeats another's time.
	rowsPerRepeatedTime = 10
	// maxDetectedResolution is the coarsest rounding that is undone without Options.Resolution.
	maxDetectedResolution = time.Second
	// minIdleLimit is long enough for a cluster to become idle, if its deadlines are short.
	minIdleLimit = time.Minute
)

// buildTimeline sorts the requests, and gives them the times of the replay, from 0.
func (r *Replay) buildTimeline(resolution *time.Duration) error {
	if r.lacksDates {
		if err := r.assignDays(); err != nil {
			return err
		}
	}
	r.sortRequests()
	r.removeOutliers()
	if resolution == nil {
		detected, err := r.detectResolution()
		if err != nil {
			return err
		}
		resolution = &detected
	}
	r.spreadTimes(*resolution)
	r.shortenIdlePeriods()
	return nil
}

func (r *Replay) sortRequests() {
	slices.SortFunc(r.requests, func(a, b request) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		return cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(a.sizeBytes, b.sizeBytes),
			cmp.Compare(a.documentType, b.documentType), cmp.Compare(a.deadline, b.deadline))
	})
}

// assignDays moves the times of day before a gap of over 12 h to the next day.
// It expects the order of the file, which is the only evidence of further days.
func (r *Replay) assignDays() error {
	times := make([]time.Duration, len(r.requests))
	for i := range r.requests {
		times[i] = r.requests[i].at
	}
	slices.Sort(times)
	for i := 1; i < len(times); i++ {
		if times[i]-times[i-1] <= day/2 {
			continue
		}
		r.notes = append(r.notes, "Its times have no date, and are taken to cross midnight.")
		for j := range r.requests {
			if r.requests[j].at < times[i] {
				r.requests[j].at += day
			}
		}
	}
	return checkOrder(r.requests)
}

// checkOrder fails if one stream's times both rise and fall by more than maxReordering.
func checkOrder(requests []request) error {
	type timeRange struct {
		earliest, latest    time.Duration
		hasRisen, hasFallen bool
	}
	ranges := map[string]timeRange{}
	for _, next := range requests {
		seen, found := ranges[next.stream]
		if !found {
			seen.earliest, seen.latest = next.at, next.at
		}
		seen = timeRange{
			min(seen.earliest, next.at), max(seen.latest, next.at),
			seen.hasRisen || next.at-seen.earliest > maxReordering, seen.hasFallen || seen.latest-next.at > maxReordering,
		}
		if seen.hasRisen && seen.hasFallen {
			return fmt.Errorf("line %d: the time of day is out of order by more than %v, so it may be past midnight or of another day; "+
				"add the dates, or sort the rows if they are of one day", next.line, maxReordering)
		}
		ranges[next.stream] = seen
	}
	return nil
}

// removeOutliers drops the few first and last rows that are further from all others than those are from each other.
func (r *Replay) removeOutliers() {
	requests := r.requests
	first := min(max(len(requests)/rowsPerOutlier, 1), maxOutlierCount)
	last := len(requests) - 1 - first
	if last <= first {
		return
	}
	maxGap := max(requests[last].at-requests[first].at, minOutlierGap)
	for first > 0 && requests[first].at-requests[first-1].at <= maxGap {
		first--
	}
	for last < len(requests)-1 && requests[last+1].at-requests[last].at <= maxGap {
		last++
	}
	r.requests = requests[first : last+1]
	for _, outlier := range slices.Concat(requests[:first], requests[last+1:]) {
		distance := max(requests[first].at-outlier.at, outlier.at-requests[last].at)
		r.addWarning("Line %d is left out: its time is %v away from the other rows.", outlier.line, distance.Round(time.Second))
	}
}

// detectResolution returns the greatest common divisor of the times if many rows share one, and otherwise 0.
func (r *Replay) detectResolution() (time.Duration, error) {
	var resolution time.Duration
	repeatCount := 0
	for i := 1; i < len(r.requests); i++ {
		// A Unix time in a float64 is exact only to a microsecond.
		gap := (r.requests[i].at - r.requests[i-1].at).Round(time.Microsecond)
		if gap == 0 {
			repeatCount++
		}
		for gap > 0 {
			resolution, gap = gap, resolution%gap
		}
	}
	const advice = "export them with milliseconds, or pass the interval of their rounding as --time-resolution, which is 0s if they are exact"
	switch {
	case repeatCount*rowsPerRepeatedTime <= len(r.requests):
		return 0, nil
	case resolution == 0:
		return 0, fmt.Errorf("all %d rows have the same time, so the times may have been rounded; %s", len(r.requests), advice)
	case resolution > maxDetectedResolution:
		return 0, fmt.Errorf("the times appear to be rounded to %v, which hides the bursts that decide a fleet; %s", resolution, advice)
	}
	return resolution, nil
}

// spreadTimes places each request at random in the interval to which its time
// was rounded, because an interval's requests would otherwise arrive at once.
func (r *Replay) spreadTimes(resolution time.Duration) {
	if resolution == 0 {
		return
	}
	random := rand.New(rand.NewPCG(0, 0))
	for i := range r.requests {
		r.requests[i].at += time.Duration(random.Int64N(int64(resolution)))
	}
	r.sortRequests()
	message := fmt.Sprintf("The times are rounded to %v, so each request is placed at random within its interval.", resolution)
	if shortest, _ := r.findDeadlineRange(); resolution > shortest/2 {
		r.addWarning("%s Shorter bursts are lost, and with a deadline of %v they can need a larger fleet.", message, shortest)
	} else {
		r.notes = append(r.notes, message)
	}
}

// shortenIdlePeriods starts the requests at 0, and bounds each gap between two.
// Nights and weekends would only lower the mean rates and prolong the replay.
func (r *Replay) shortenIdlePeriods() {
	_, longest := r.findDeadlineRange()
	limit := max(minIdleLimit, 2*longest)
	origin, previous, removed := r.requests[0].at, r.requests[0].at, time.Duration(0)
	for i := range r.requests {
		at := r.requests[i].at
		removed += max(at-previous-limit, 0)
		r.requests[i].at, previous = at-origin-removed, at
	}
	if removed > 0 {
		r.notes = append(r.notes, fmt.Sprintf("Periods without requests are shortened to %v, which removes %v.", limit, removed.Round(time.Second)))
	}
}

func (r *Replay) findDeadlineRange() (shortest, longest time.Duration) {
	shortest = r.requests[0].deadline
	for i := range r.requests {
		shortest, longest = min(shortest, r.requests[i].deadline), max(longest, r.requests[i].deadline)
	}
	return shortest, longest
}

package pathreport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	episodeLength = 500 * time.Millisecond
	// maxRowCount limits each ranking.
	maxRowCount = 8
)

// Options selects what WriteReport covers.
type Options struct {
	// Skip omits the requests that were sent this soon after the first one.
	Skip time.Duration
	// MaxDeadline omits the requests with a longer deadline, unless it is 0.
	MaxDeadline time.Duration
	// ExampleCount is the number of slow requests per deadline whose legs are listed.
	ExampleCount int
}

// WriteReport writes one section per deadline. It may be called only once.
func (t *Trace) WriteReport(output io.Writer, options Options) error {
	maxOffset := t.alignClocks()
	var paths []*path
	for _, events := range t.requests {
		if p := t.buildPath(events); p != nil {
			paths = append(paths, p)
		}
	}
	if len(paths) == 0 {
		return errors.New("no request has a complete path; expected the files of every node, every worker and vireo bench")
	}
	origin := slices.MinFunc(paths, func(a, b *path) int { return cmp.Compare(a.sentAt, b.sentAt) }).sentAt
	byDeadline := map[time.Duration][]*path{}
	for _, p := range paths {
		if p.sentAt -= origin; p.sentAt >= options.Skip && p.deadline <= cmp.Or(options.MaxDeadline, p.deadline) {
			byDeadline[p.deadline] = append(byDeadline[p.deadline], p)
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d of %d sampled requests have a complete path. Clocks were corrected by up to %s ms. Second 0 is %s.\n",
		len(paths), len(t.requests), formatMilliseconds(maxOffset), time.Unix(0, int64(origin)).UTC().Format("15:04:05.000 MST"))
	for _, deadline := range slices.Sorted(maps.Keys(byDeadline)) {
		c := newClass(byDeadline[deadline])
		c.writeLegs(table)
		c.writeCauses(table)
		c.writeExamples(table, options.ExampleCount)
	}
	return table.Flush()
}

// class holds the requests of one deadline.
type class struct {
	// paths is sorted by duration. slowPaths is its end: the late ones, or the slowest 1% if that is more.
	paths, slowPaths []*path
	// medians is that of the single legs. It lacks those that most requests do not have, such as a hedge.
	medians map[legKey]time.Duration
}

func newClass(paths []*path) *class {
	slices.SortFunc(paths, func(a, b *path) int { return cmp.Compare(a.duration, b.duration) })
	slowCount := max(countLate(paths), (len(paths)+99)/100)
	c := &class{paths: paths, slowPaths: paths[len(paths)-slowCount:], medians: map[legKey]time.Duration{}}
	durations := map[legKey][]time.Duration{}
	for _, p := range paths {
		for _, l := range p.legs {
			durations[l.legKey] = append(durations[l.legKey], l.duration)
		}
	}
	for key, values := range durations {
		slices.Sort(values)
		if 2*len(values) > len(paths) {
			c.medians[key] = values[len(values)/2]
		}
	}
	return c
}

func countLate(paths []*path) (count int) {
	for _, p := range paths {
		if p.duration > p.deadline {
			count++
		}
	}
	return count
}

// listLegKeys returns the keys by phase, and then by their mean time from the request's start.
func (c *class) listLegKeys() []legKey {
	sums, counts := map[legKey]time.Duration{}, map[legKey]time.Duration{}
	for _, p := range c.paths {
		var elapsed time.Duration
		for _, l := range p.legs {
			sums[l.legKey] += elapsed + l.duration/2
			counts[l.legKey]++
			elapsed += l.duration
		}
	}
	return slices.SortedFunc(maps.Keys(sums), func(a, b legKey) int {
		return cmp.Or(a.phase-b.phase, cmp.Compare(sums[a]/counts[a], sums[b]/counts[b]))
	})
}

func (c *class) writeLegs(table io.Writer) {
	fmt.Fprintf(table, "\nDeadline %v: %d requests, %.2f%% late. Milliseconds per request; \"slow\" is the mean of the slowest %d.\n",
		c.paths[0].deadline, len(c.paths), 100*float64(countLate(c.paths))/float64(len(c.paths)), len(c.slowPaths))
	fmt.Fprintln(table, "leg\tkind\ttimes\titems\tmedian\tmean\tp90\tp99\tmax\tslow")
	keys := c.listLegKeys()
	for _, key := range keys {
		c.writeRow(table, key.formatName(), key.category, func(l leg) bool { return l.legKey == key })
	}
	for phase := range keys[len(keys)-1].phase {
		c.writeRow(table, fmt.Sprintf("end of [%d]", phase), "", func(l leg) bool { return l.phase <= phase })
	}
	for _, selected := range categories {
		c.writeRow(table, "sum", selected, func(l leg) bool { return l.category == selected })
	}
	c.writeRow(table, "sum outside handlers", "", func(l leg) bool { return l.category != categoryHandler })
	c.writeRow(table, "whole request", "", func(leg) bool { return true })
}

func (c *class) writeRow(table io.Writer, name string, kind category, isIncluded func(leg) bool) {
	sums := make([]time.Duration, len(c.paths))
	var legCount, itemCount int
	for index, p := range c.paths {
		for _, l := range p.legs {
			if isIncluded(l) {
				sums[index] += l.duration
				legCount++
				itemCount += l.size
			}
		}
	}
	slowMean, items := computeMean(sums[len(sums)-len(c.slowPaths):]), ""
	if itemCount > 0 && kind != "" && name != "sum" {
		items = fmt.Sprintf("%.1f", float64(itemCount)/float64(legCount))
	}
	slices.Sort(sums)
	fmt.Fprintf(table, "%s\t%s\t%.2f\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", name, kind, float64(legCount)/float64(len(sums)), items,
		formatMilliseconds(sums[len(sums)/2]), formatMilliseconds(computeMean(sums)), formatMilliseconds(sums[len(sums)*9/10]),
		formatMilliseconds(sums[len(sums)*99/100]), formatMilliseconds(sums[len(sums)-1]), formatMilliseconds(slowMean))
}

// findWorstLeg returns the leg of p that exceeds its median by the most.
func (c *class) findWorstLeg(p *path) leg {
	return slices.MaxFunc(p.legs, func(a, b leg) int { return cmp.Compare(a.duration-c.medians[a.legKey], b.duration-c.medians[b.legKey]) })
}

func (c *class) writeCauses(table io.Writer) {
	episodes := map[time.Duration][]*path{}
	for _, p := range c.slowPaths {
		start := p.sentAt.Truncate(episodeLength)
		episodes[start] = append(episodes[start], p)
	}
	fmt.Fprintf(table, "\nThe slowest %d by their worst leg: %s\n", len(c.slowPaths), c.rankWorstLegs(c.slowPaths, maxRowCount, leg.formatName))
	fmt.Fprintf(table, "By its nodes: %s\n", c.rankWorstLegs(c.slowPaths, maxRowCount, leg.formatNodes))
	fmt.Fprintln(table, "second\tslow\tlate\tworst legs")
	starts := slices.SortedFunc(maps.Keys(episodes), func(a, b time.Duration) int { return cmp.Or(len(episodes[b])-len(episodes[a]), cmp.Compare(a, b)) })
	for _, start := range slices.Sorted(slices.Values(starts[:min(len(starts), 2*maxRowCount)])) {
		paths := episodes[start]
		fmt.Fprintf(table, "%.1f\t%d\t%d\t%s\n", start.Seconds(), len(paths), countLate(paths),
			c.rankWorstLegs(paths, 3, func(l leg) string { return l.formatName() + " at " + l.formatNodes() }))
	}
}

// rankWorstLegs groups the worst legs of paths by formatGroup, and returns the count and the mean duration of the largest groups.
func (c *class) rankWorstLegs(paths []*path, groupCount int, formatGroup func(leg) string) string {
	groups := map[string][]time.Duration{}
	for _, p := range paths {
		worst := c.findWorstLeg(p)
		groups[formatGroup(worst)] = append(groups[formatGroup(worst)], worst.duration)
	}
	names := slices.SortedFunc(maps.Keys(groups), func(a, b string) int { return cmp.Or(len(groups[b])-len(groups[a]), cmp.Compare(a, b)) })
	names = names[:min(len(names), groupCount)]
	for index, name := range names {
		names[index] = fmt.Sprintf("%d x %s (%s ms)", len(groups[name]), name, formatMilliseconds(computeMean(groups[name])))
	}
	return strings.Join(names, "; ")
}

// writeExamples lists slow requests at even distances in rank.
func (c *class) writeExamples(table io.Writer, count int) {
	count = min(count, len(c.slowPaths))
	for index := range count {
		p := c.slowPaths[index*len(c.slowPaths)/count]
		fmt.Fprintf(table, "\nRequest %d, sent at second %.3f, took %s ms:\n", p.sequence, p.sentAt.Seconds(), formatMilliseconds(p.duration))
		for _, l := range p.legs {
			fmt.Fprintf(table, "%s\t%s\t%d items\t%s\n", l.formatName(), formatMilliseconds(l.duration), l.size, l.formatNodes())
		}
	}
}

func (k legKey) formatName() string { return fmt.Sprintf("[%d] %s", k.phase, k.name) }

// formatNodes names only the machine of a worker, since there are too many processes to rank.
func (l leg) formatNodes() string {
	formatNode := func(p *process) string {
		if host, _, isWorker := strings.Cut(p.name, ".worker."); isWorker {
			return host + ".worker"
		}
		return p.name
	}
	if l.from == l.to {
		return formatNode(l.to)
	}
	return formatNode(l.from) + " > " + formatNode(l.to)
}

func computeMean(values []time.Duration) time.Duration {
	var sum time.Duration
	for _, value := range values {
		sum += value
	}
	return sum / time.Duration(len(values))
}

func formatMilliseconds(duration time.Duration) string {
	return fmt.Sprintf("%.2f", 1000*duration.Seconds())
}

package plan

import (
	"fmt"
	"sync"
	"time"
)

// progressInterval is the least time between two summaries of one search.
const progressInterval = 15 * time.Second

// progress reports the search for one policy's fleet. It is safe for concurrent use.
type progress struct {
	subject string
	// report may be nil.
	report func(line string)
	// listsTrials reports every trial in place of summaries.
	listsTrials bool

	mutex                             sync.Mutex
	poolCount, sizedCount, trialCount int
	reportedAt                        time.Time
}

func (p *progress) addTrial(trial Trial) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.trialCount++
	switch {
	case p.report == nil:
	case p.listsTrials:
		p.report(trial.String())
	case time.Since(p.reportedAt) >= progressInterval:
		p.reportedAt = time.Now()
		p.report(fmt.Sprintf("%s: %d of %d chains sized, %d fleets simulated", p.subject, p.sizedCount, p.poolCount, p.trialCount))
	}
}

func (p *progress) addSizedPool() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sizedCount++
}

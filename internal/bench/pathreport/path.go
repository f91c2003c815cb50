package pathreport

import (
	"slices"
	"time"

	pt "example.com/vireo/internal/ops/pathtrace"
)

// category is what a request does during a leg.
type category string

const (
	categoryHandler category = "handler"
	// categoryCompute includes the wait for an event loop.
	categoryCompute category = "compute"
	// categoryNetwork includes encoding, TLS and the wait for a thread at both ends.
	categoryNetwork category = "network"
	categoryDisk    category = "disk"
	categoryLinger  category = "linger"
	categoryQueue   category = "queue"
)

var categories = []category{categoryHandler, categoryQueue, categoryLinger, categoryNetwork, categoryDisk, categoryCompute}

// rule describes the leg that ends at one kind of event.
type rule struct {
	name     string
	category category
	// causes are the kinds at which the leg can begin.
	causes []pt.Kind
	// sharesKey means that the cause has the same key.
	sharesKey bool
	// isLocal marks a leg of categoryNetwork that begins and ends in one process.
	isLocal bool
}

// isMessage reports whether the cause may be in another process.
func (r rule) isMessage() bool { return r.category == categoryNetwork && !r.isLocal }

var rules = map[pt.Kind]rule{
	pt.GatewayReceive: {name: "client > gateway", category: categoryNetwork, causes: []pt.Kind{pt.ClientSend}},
	pt.GatewaySend:    {name: "gateway: outbox", category: categoryLinger, causes: []pt.Kind{pt.GatewayReceive}},
	pt.LeaderReceive:  {name: "gateway > leader", category: categoryNetwork, causes: []pt.Kind{pt.GatewaySend}},
	pt.LeaderAccept:   {name: "leader: lookup, loop", category: categoryCompute, causes: []pt.Kind{pt.LeaderReceive}},
	pt.WorkSend: {
		name: "work outbox", category: categoryLinger,
		causes: []pt.Kind{pt.LeaderAccept, pt.EntryCommit, pt.ResultSend, pt.ResultReceive, pt.WorkQueue},
	},
	pt.WorkReceive:   {name: "work > dispatcher", category: categoryNetwork, causes: []pt.Kind{pt.WorkSend}, sharesKey: true},
	pt.WorkQueue:     {name: "dispatcher: loop", category: categoryCompute, causes: []pt.Kind{pt.WorkReceive}, sharesKey: true},
	pt.BatchSend:     {name: "dispatcher: queue", category: categoryQueue, causes: []pt.Kind{pt.WorkQueue, pt.ResultReceive, pt.BatchSend}},
	pt.BatchReceive:  {name: "dispatcher > worker", category: categoryNetwork, causes: []pt.Kind{pt.BatchSend}, sharesKey: true},
	pt.BatchStart:    {name: "worker: queue", category: categoryQueue, causes: []pt.Kind{pt.BatchReceive}, sharesKey: true},
	pt.StageFinish:   {name: "stage ", category: categoryHandler, causes: []pt.Kind{pt.BatchStart, pt.StageFinish}, sharesKey: true},
	pt.ResultSend:    {name: "worker: result", category: categoryCompute, causes: []pt.Kind{pt.StageFinish}, sharesKey: true},
	pt.ResultReceive: {name: "worker > dispatcher", category: categoryNetwork, causes: []pt.Kind{pt.ResultSend}, sharesKey: true},
	pt.ReportSend:    {name: "report outbox", category: categoryLinger, causes: []pt.Kind{pt.ResultSend, pt.ResultReceive}},
	pt.ReportReceive: {name: "report > leader", category: categoryNetwork, causes: []pt.Kind{pt.ReportSend}, sharesKey: true},
	pt.RecordOpen:    {name: "leader: loop", category: categoryCompute, causes: []pt.Kind{pt.ReportReceive}, sharesKey: true},
	pt.EntryPropose:  {name: "leader: open entry", category: categoryLinger, causes: []pt.Kind{pt.RecordOpen}, sharesKey: true},
	pt.EntryCommit:   {name: "commit: replication", category: categoryNetwork, causes: []pt.Kind{pt.EntryPropose}, isLocal: true},
	pt.ReplySend:     {name: "leader: reply outbox", category: categoryLinger, causes: []pt.Kind{pt.EntryCommit}},
	pt.ReplyReceive:  {name: "leader > gateway", category: categoryNetwork, causes: []pt.Kind{pt.ReplySend}},
	pt.OutcomeSend:   {name: "gateway: reply queue", category: categoryLinger, causes: []pt.Kind{pt.ReplyReceive}},
	pt.ClientReceive: {name: "gateway > client", category: categoryNetwork, causes: []pt.Kind{pt.OutcomeSend}},
}

// listCauses returns the events at which the leg to effect can have begun, whatever their times.
func listCauses(events []*event, effect *event) (causes []*event) {
	r := rules[effect.Kind]
	for _, e := range events {
		if e != effect && slices.Contains(r.causes, e.Kind) && (!r.sharesKey || e.Key == effect.Key) && (r.isMessage() || e.process == effect.process) {
			causes = append(causes, e)
		}
	}
	return causes
}

// findCause returns the latest cause before effect, or nil. An event that was recorded afterwards, or in another process,
// can appear to follow its effect, so the earliest cause is taken if none precedes it.
func findCause(events []*event, effect *event) *event {
	causes := listCauses(events, effect)
	for _, cause := range slices.Backward(causes) {
		if cause.UnixNanos < effect.UnixNanos {
			return cause
		}
	}
	if len(causes) == 0 {
		return nil
	}
	return causes[0]
}

// legKey identifies the legs that are summed within a request, and compared between requests.
type legKey struct {
	// phase counts the request's earlier checkpoints.
	phase    int
	name     string
	category category
}

type leg struct {
	legKey
	duration time.Duration
	// from is to unless the leg is a message.
	from, to *process
	size     int
}

// path is the chain of legs that led to the delivery of one request's outcome. It omits the copies that lost.
type path struct {
	sequence                   uint64
	sentAt, duration, deadline time.Duration
	legs                       []leg
}

// buildPath takes sorted events, and returns nil unless they connect the client's send with its receipt.
func (t *Trace) buildPath(events []*event) *path {
	last := slices.IndexFunc(events, func(e *event) bool { return e.Kind == pt.ClientReceive })
	if last < 0 {
		return nil
	}
	chain := []*event{events[last]}
	for chain[0].Kind != pt.ClientSend {
		cause := findCause(events, chain[0])
		if cause == nil || len(chain) == len(events) {
			return nil
		}
		chain = slices.Insert(chain, 0, cause)
	}
	p := &path{sequence: chain[0].Sequence, sentAt: chain[0].getTime(), deadline: time.Duration(events[last].Key)}
	p.duration = events[last].getTime() - p.sentAt
	phase := 0
	for index, end := range chain[1:] {
		start, r := chain[index], rules[end.Kind]
		if start.Kind == pt.EntryCommit && end.Kind == pt.WorkSend {
			phase++
		}
		next := leg{legKey{phase, r.name + end.Stage, r.category}, end.getTime() - start.getTime(), start.process, end.process, end.Size}
		switch {
		case start.Kind == pt.BatchSend && end.Kind == pt.BatchSend:
			next.name = "dispatcher: until hedge"
		case start.Kind == pt.WorkQueue && end.Kind == pt.WorkSend:
			next.name, next.category = "dispatcher: until passed on", categoryQueue
		case end.Kind == pt.EntryCommit:
			if duration, member := t.findQuorumSync(end.process.cell, end.Key); member != nil {
				duration = min(duration, next.duration)
				p.legs = append(p.legs, leg{legKey{phase, "commit: write, sync", categoryDisk}, duration, member, member, end.Size})
				next.duration -= duration
			}
		}
		p.legs = append(p.legs, next)
	}
	return p
}

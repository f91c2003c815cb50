package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestBrokenLinkFailsAnAtMostOnceBatchOnlyIfItsWorkerHasNoAnswer(t *testing.T) {
	const failure = "its worker crashed, timed out or became unreachable"
	for name, test := range map[string]struct {
		isSilent, reconnects, hasResult bool
		expected                        string
	}{
		"a reset":                            {reconnects: true, hasResult: true, expected: "result"},
		"a cut of this host's link":          {isSilent: true, hasResult: true, expected: "result"},
		"a cut of all links":                 {isSilent: true, expected: failure},
		"a crash, which awaits no more time": {hasResult: true, expected: failure},
	} {
		d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE, nil)
		d.grantLastIntent(t)
		if test.isSilent {
			d.markSilent(d.now, d.workerByLink[testWorkerLink])
		}
		d.CloseLink(d.now, testWorkerLink)
		d.runFor(reconnectTimeout / 2)
		if test.reconnects {
			d.HandleWorkerMessage(d.now, testWorkerLink+1, &wire.FromWorker{Hello: newHello("a", "")})
		}
		d.runFor(reconnectTimeout)

		l := startLeader("x", "y")
		l.Accept(l.now, &Request{ID: RequestID{1, 1}, Route: []uint32{0}, Deadline: l.now + time.Minute})
		for _, report := range d.reports {
			l.handleReport(l.now, l.findHost("x"), report)
		}
		l.runWithEmptyInventories(time.Second)
		if test.hasResult {
			l.handleReport(l.now, l.findHost("x"), &wire.Item{Kind: wire.ItemKind_ITEM_KIND_COMPLETION, Term: 1, Sequence: 1, Step: 1, Input: []byte("result")})
		}
		l.runWithEmptyInventories(2 * intentLossDelay)
		outcome := l.records[slices.IndexFunc(l.records, func(record Record) bool { return record.Kind == RecordCompletion })].Item
		require.Contains(t, string(outcome.Input)+outcome.Failure.GetMessage(), test.expected, name)
	}
}

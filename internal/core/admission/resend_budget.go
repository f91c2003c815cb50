package admission

const (
	// resendBacklogFactor is how many times as long a backlog a resend may join as a new request, within the resendBudget.
	resendBacklogFactor = 2
	// That budget is the work that the gateway's share of the workers serves in resendBudgetDeadlines, of at least 1 s each.
	resendBudgetDeadlines = 2
	// resendRefillShare of the admitted work of first attempts refills it.
	resendRefillShare = 0.25
)

// resendBudget bounds the work for which resends have priority over first attempts. Without
// it, resends near the capacity keep the backlog above the limit of every first attempt.
type resendBudget struct {
	// usedShare is in [0, 1].
	usedShare float64
}

// computeBudgetShare returns the share of a resendBudget that a request takes at its bottleneck stage.
func computeBudgetShare(cost *prediction, terms streamTerms) (share float64) {
	for stage := range cost.route.All() {
		share = max(share, cost.work[stage]/max(cost.workers[stage]*resendBudgetDeadlines*terms.GetPeriod(), minimumWork))
	}
	return min(share, 1)
}

func (b *resendBudget) hasCredit(cost *prediction, terms streamTerms) bool {
	return b.usedShare+computeBudgetShare(cost, terms) <= 1
}

// chargeRequest counts an admitted request.
func (b *resendBudget) chargeRequest(cost *prediction, terms streamTerms, isResend bool) {
	if isResend {
		b.usedShare = min(b.usedShare+computeBudgetShare(cost, terms), 1)
	} else if b.usedShare > 0 {
		b.usedShare = max(b.usedShare-resendRefillShare*computeBudgetShare(cost, terms), 0)
	}
}

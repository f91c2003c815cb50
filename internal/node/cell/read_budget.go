package cell

import (
	"context"

	"google.golang.org/grpc/status"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/sys/bytebudget"
)

// readBudgetBytes bounds the pages of feeds and of failures that a node reads at one time. Each counts twice, for its encoding.
const readBudgetBytes = 64 << 20

// budgetedFailuresService lists failures within the node's budget for reads.
type budgetedFailuresService struct {
	*failuresService
	budget *bytebudget.Budget
}

func (s budgetedFailuresService) ListCellFailures(ctx context.Context, request *wire.ListCellFailuresRequest) (*wire.ListCellFailuresResponse, error) {
	// A listing waits for a commit, so it has another owner than the stream's feed.
	reservation, err := s.budget.Reserve(ctx, "failures of "+request.Filter.GetStream(), 2*ledger.FailurePageBytes)
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer reservation.Release()
	return s.failuresService.ListCellFailures(ctx, request)
}

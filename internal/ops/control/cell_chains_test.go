package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
)

type firstCellOutage struct{ *fakeCells }

func (c firstCellOutage) GetChain(ctx context.Context, request *pb.GetChainRequest, _ ...grpc.CallOption) (*pb.Chain, error) {
	if request.Cell == 0 {
		return nil, status.Error(codes.Unavailable, "cell 0 has no leader")
	}
	return c.fakeCells.GetChain(ctx, request)
}

func TestChainIsAvailableWithoutTheFirstCell(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	chain, err := FetchAvailableChain(ctx, firstCellOutage{newFakeCells(t)}, 3)
	require.NoError(t, err)
	require.Len(t, chain.Streams, 2)
}

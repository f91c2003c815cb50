package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
)

// fakeCells is the control plane of three cells.
type fakeCells struct {
	pb.AdminClient
	mutex  sync.Mutex
	chains []*pb.Chain
	// intercept, if set, can fail a request before or after it takes effect.
	intercept func(request *pb.ApplyChainRequest, hasCommitted bool) error
}

func parseChain(t *testing.T, streams string) *pb.Chain {
	t.Helper()
	file, err := config.Parse([]byte("stages: [{name: scan, effect: none}]\nstreams: " + streams))
	require.NoError(t, err)
	return file.Chain()
}

func newFakeCells(t *testing.T) *fakeCells {
	chain := parseChain(t, "[{name: a, deadline: 1s}, {name: b, deadline: 2s}]")
	_, token := config.GenerateToken("team", []string{"a"}, false)
	chain.Version, chain.Tokens = 1, []*pb.Token{token}
	return &fakeCells{chains: []*pb.Chain{chain, chain, chain}, intercept: func(*pb.ApplyChainRequest, bool) error { return nil }}
}

func (cells *fakeCells) GetStatus(context.Context, *pb.GetStatusRequest, ...grpc.CallOption) (*pb.CellStatus, error) {
	cells.mutex.Lock()
	defer cells.mutex.Unlock()
	inactiveCount := len(cells.chains[0].AddedCells) - cells.chains[0].CountActiveAddedCells()
	return &pb.CellStatus{CellCount: uint32(len(cells.chains) - inactiveCount)}, nil
}

func (cells *fakeCells) GetChain(_ context.Context, request *pb.GetChainRequest, _ ...grpc.CallOption) (*pb.Chain, error) {
	defer time.Sleep(time.Millisecond) // lets another editor run between a read and its swap
	cells.mutex.Lock()
	defer cells.mutex.Unlock()
	if int(request.Cell) >= len(cells.chains) {
		return nil, pb.NewUnknownCellError(uint64(request.Cell), len(cells.chains))
	}
	return proto.CloneOf(cells.chains[request.Cell]), nil
}

func (cells *fakeCells) ApplyChain(_ context.Context, request *pb.ApplyChainRequest, _ ...grpc.CallOption) (*pb.Chain, error) {
	cells.mutex.Lock()
	defer cells.mutex.Unlock()
	if !request.Follows(cells.chains[request.Cell]) {
		return nil, status.Error(codes.Aborted, "stale version")
	}
	if err := cells.intercept(request, false); err != nil || request.DryRun {
		return request.Chain, err
	}
	cells.chains[request.Cell] = proto.CloneOf(request.Chain)
	return request.Chain, cells.intercept(request, true)
}

func (cells *fakeCells) requireAll(t *testing.T, description string, holds func(*pb.Chain) bool) {
	t.Helper()
	for cell, chain := range cells.chains {
		if !holds(chain) {
			t.Errorf("cell %d: expected %s, got %v", cell, description, chain)
		}
	}
}

func TestApplyFileKeepsStreamIndexesAndTokens(t *testing.T) {
	cells := newFakeCells(t)
	edit := ApplyFile(parseChain(t, "[{name: c, deadline: 3s}, {name: b, deadline: 2s, paused: true}, {name: a, deadline: 1s, max_rate: 5}]"))
	expected := []string{
		`~ stream "a": max_rate unlimited -> 5`,
		`~ stream "b": paused false -> true`,
		`+ stream "c": deadline 3s, min_deadline 3s, reserved_rate 0, max_rate unlimited, retention 24h0m0s, keep_failed 0s, paused false, outcome_feed false, fail_late false, route ["scan"]`,
	}
	for _, step := range []struct {
		isDryRun bool
		changes  []string
		version  uint64
	}{{true, expected, 1}, {false, expected, 2}, {false, nil, 2}} {
		result, err := UpdateChain(t.Context(), cells, step.isDryRun, edit)
		if err != nil || !slices.Equal(config.ListChainChanges(result.Before, result.After), step.changes) {
			t.Fatalf("changes = %q, error = %v; expected %q", config.ListChainChanges(result.Before, result.After), err, step.changes)
		}
		cells.requireAll(t, fmt.Sprint("the token, and version ", step.version), func(chain *pb.Chain) bool {
			return chain.Version == step.version && len(chain.Tokens) == 1
		})
	}
	if _, err := UpdateChain(t.Context(), cells, false, ApplyFile(parseChain(t, "[{name: a, deadline: 1s}]"))); err == nil || !strings.Contains(err.Error(), `"b" is in the cluster`) {
		t.Errorf("omitted stream: error = %v", err)
	}
}

func TestRefusalByOneCellChangesNoCell(t *testing.T) {
	cells := newFakeCells(t)
	cells.intercept = func(request *pb.ApplyChainRequest, _ bool) error {
		if request.Cell == 2 {
			return status.Error(codes.FailedPrecondition, "too few workers")
		}
		return nil
	}
	if _, err := UpdateChain(t.Context(), cells, false, RevokeToken("team")); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("error = %v", err)
	}
	cells.requireAll(t, "version 1", func(chain *pb.Chain) bool { return chain.Version == 1 })
}

func TestLostRepliesDoNotRepeatAnEdit(t *testing.T) {
	cells := newFakeCells(t)
	cells.intercept = func(_ *pb.ApplyChainRequest, hasCommitted bool) error {
		if hasCommitted {
			return status.Error(codes.Unavailable, "the leader changed")
		}
		return nil
	}
	if _, err := UpdateChain(t.Context(), cells, false, RevokeToken("team")); err != nil {
		t.Fatal(err)
	}
	cells.requireAll(t, "version 2 without tokens", func(chain *pb.Chain) bool { return chain.Version == 2 && len(chain.Tokens) == 0 })
}

func TestRepeatingAnInterruptedUpdateCompletesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cells, isDown := newFakeCells(t), true
		cells.intercept = func(request *pb.ApplyChainRequest, _ bool) error {
			if isDown && request.Cell == 2 && !request.DryRun {
				return status.Error(codes.Unavailable, "no leader")
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := UpdateChain(ctx, cells, false, RevokeToken("team")); err == nil || !strings.Contains(err.Error(), "only some cells") {
			t.Fatalf("error = %v", err)
		}
		isDown = false
		if _, err := UpdateChain(t.Context(), cells, false, RevokeToken("team")); err == nil || !strings.Contains(err.Error(), "does not exist") {
			t.Errorf("error = %v", err)
		}
		cells.requireAll(t, "no token", func(chain *pb.Chain) bool { return len(chain.Tokens) == 0 })
	})
}

func TestConcurrentEditorsLoseNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const editorCount = 8
		cells := newFakeCells(t)
		var editors sync.WaitGroup
		for index := range editorCount {
			editors.Go(func() {
				_, token := config.GenerateToken(fmt.Sprint(index), nil, true)
				if _, err := UpdateChain(t.Context(), cells, false, AddToken(token)); err != nil {
					t.Error(err)
				}
			})
		}
		editors.Wait()
		cells.requireAll(t, "every token", func(chain *pb.Chain) bool { return len(chain.Tokens) == editorCount+1 })
	})
}

func TestEditKeepsTheChangesThatOneCellHasLost(t *testing.T) {
	addStream := ApplyFile(parseChain(t, "[{name: a, deadline: 1s}, {name: b, deadline: 2s}, {name: c, deadline: 3s}]"))
	_, token := config.GenerateToken("on-call", nil, true)
	for _, lostEdits := range [][]Edit{{RevokeToken("team")}, {RevokeToken("team"), addStream}} {
		for recoveredCell := range 3 {
			cells := newFakeCells(t)
			survivor := cells.chains[recoveredCell]
			for _, edit := range lostEdits {
				_, err := UpdateChain(t.Context(), cells, false, edit)
				require.NoError(t, err)
			}
			expected := proto.CloneOf(cells.chains[0])
			expected.Version, expected.Tokens = expected.Version+1, []*pb.Token{token}
			cells.chains[recoveredCell] = survivor

			_, err := UpdateChain(t.Context(), cells, false, AddToken(token))
			require.NoError(t, err)
			cells.requireAll(t, expected.String(), func(chain *pb.Chain) bool { return proto.Equal(chain, expected) })
		}
	}
}

// Earlier releases gave a copy the next version of its cell, however many changes that had missed.
func TestCopyWithTheVersionOfCellZeroIsNewer(t *testing.T) {
	cells := newFakeCells(t)
	cells.chains[2] = proto.CloneOf(cells.chains[2])
	cells.chains[2].Tokens = nil
	_, err := UpdateChain(t.Context(), cells, false, func(*pb.Chain) error { return nil })
	require.NoError(t, err)
	cells.requireAll(t, "version 2 without tokens", func(chain *pb.Chain) bool { return chain.Version == 2 && len(chain.Tokens) == 0 })
}

func TestInterruptedTokenCreationAdvisesARevocation(t *testing.T) {
	cells := newFakeCells(t)
	cells.intercept = func(request *pb.ApplyChainRequest, _ bool) error {
		if request.IsCopy {
			return status.Error(codes.DeadlineExceeded, "no reply")
		}
		return nil
	}
	_, token := config.GenerateToken("new", []string{"a"}, false)
	_, err := UpdateChain(t.Context(), cells, false, AddToken(token))
	require.ErrorContains(t, err, `revoke token "new" and create it again`)
}

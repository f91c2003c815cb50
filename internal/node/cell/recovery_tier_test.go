package cell

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

func TestRecoveredRequestKeepsItsAdmissionKind(t *testing.T) {
	const kind = wire.AdmissionKind_ADMISSION_KIND_SURPLUS
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // receiveSubmissions returns once it has encoded the accepts
	l := &leader{node: &Node{}, ctx: ctx}
	l.publishedTable.Store(route.NewTable(&pb.Chain{}))
	batch := &submissionBatch{submissions: []*wire.Submission{{Mode: wire.SubmissionMode_SUBMISSION_MODE_ACCEPT, AdmissionKind: kind}}}
	l.receiveSubmissions(batch)

	recovered := make([]*request, 1)
	require.NoError(t, new(recovery).rebuildRequests([]*wire.UnfinishedRequest{{Accept: batch.candidates[0].Accept}}, recovered))
	require.Equal(t, kind, recovered[0].AdmissionKind)
}

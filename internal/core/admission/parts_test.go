package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/predictor"
)

func TestRequestIsChargedTheWorkOfItsParts(t *testing.T) {
	var parts predictor.PartTable
	for _, count := range []float32{5, 15} {
		parts.Observe(0, predictor.PartClass{Type: "scan", Stages: 1, Count: count, PartBytes: 1000})
	}
	parts.Observe(0, predictor.PartClass{Type: "pdf", Stages: 1, Count: 1, PartBytes: 1000})
	for _, test := range []struct {
		request       Request
		expectedCount float64
	}{
		{Request{Type: "pdf"}, 100}, {Request{Type: "scan"}, 10}, {Request{Type: "scan", PartCount: 4}, 25},
	} {
		gate, model := newTestGate(), trainModel()
		model.Parts = parts
		encoded, err := model.MarshalBinary()
		require.NoError(t, err)
		require.NoError(t, gate.pool.model.UnmarshalBinary(encoded))
		installGrant(gate, 0, nil)
		// As one item, a document of this size would take half of the backlog of 1 s. A part takes 10 ms.
		test.request.SizeBytes, test.request.Remaining = 10e6, time.Second
		require.InEpsilon(t, test.expectedCount, countAdmitted(gate, 0, test.request), 0.25, "%+v", test.request)
	}
}

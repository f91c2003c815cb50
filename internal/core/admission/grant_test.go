package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestSetupWorkOfMicrosecondsIsSentOnceItChanges(t *testing.T) {
	var sent sentState
	sendSetupWork := func(seconds float32) []float32 {
		grant := &wire.Grant{ClassDeadlinesUs: []int64{1e6}, SetupWork: []float32{seconds}}
		sent.omitUnchangedTables(grant)
		return grant.SetupWork
	}
	require.NotEmpty(t, sendSetupWork(1e-6))
	require.NotEmpty(t, sendSetupWork(40e-6))
	require.Empty(t, sendSetupWork(40.1e-6))
}

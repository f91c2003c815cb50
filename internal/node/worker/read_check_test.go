package worker

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadThatFollowsASuccessfulOneNeedsNoProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var checker readChecker
		isProbed := func() (result bool) {
			require.NoError(t, checker.checkObject(t.Context(), time.Minute, func() error { result = true; return nil }))
			return result
		}
		checker.observeError(errors.New("denied"))
		require.True(t, isProbed())
		checker.observeRead(nil)
		require.False(t, isProbed())
		time.Sleep(readCheckTimeout)
		require.True(t, isProbed())
		checker.observeRead(nil)
		checker.observeRead(errors.New("stalled"))
		require.True(t, isProbed())
	})
}

package testxfail

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type recordingTest struct {
	testing.TB
	hasFailed bool
}

func (r *recordingTest) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyAPassingAssertionFailsTheTest(t *testing.T) {
	for _, isFixed := range []bool{false, true} {
		test := &recordingTest{TB: t}
		ExpectFailure(test, "example", func(t assert.TestingT) { assert.True(t, isFixed) })
		require.Equal(t, isFixed, test.hasFailed)
	}
}

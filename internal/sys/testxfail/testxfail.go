// Package testxfail marks the assertion of an open bug as an expected failure.
package testxfail

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

// ExpectFailure fails t if assertion passes. bugID is in the known issues of README.md. The test's
// set-up belongs outside assertion, where a failure still fails t.
func ExpectFailure(t testing.TB, bugID string, assertion func(assert.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	if assertion(&recorder); recorder.message == "" {
		t.Errorf("the assertion of %s passes: make it an ordinary assertion, and remove the bug from the known issues of README.md", bugID)
		return
	}
	t.Logf("expected failure of %s: %s", bugID, recorder.message)
}

type failureRecorder struct{ message string }

func (r *failureRecorder) Errorf(format string, values ...any) {
	r.message += fmt.Sprintf(format, values...)
}

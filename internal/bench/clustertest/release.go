package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// BuildPreviousRelease returns the path of the last released vireo. Without the repository's
// history the test is skipped, except under CI=true, where it fails.
func BuildPreviousRelease(tb testing.TB) string {
	tb.Helper()
	isShallow, _ := exec.Command("git", "rev-parse", "--is-shallow-repository").Output() // empty outside a repository
	if string(isShallow) != "false\n" && os.Getenv("CI") != "true" {
		tb.Skip("the previous release is built from a full git clone")
	}
	root, err := findModuleRoot()
	require.NoError(tb, err)
	build := exec.Command(filepath.Join(root, "scripts", "build-previous-release"))
	build.Stderr = tb.Output()
	path, err := build.Output()
	require.NoError(tb, err)
	return strings.TrimSpace(string(path))
}

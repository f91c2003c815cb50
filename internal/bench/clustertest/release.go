package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The releases that the upgrade tests start from.
const (
	// ReleaseWithoutObjects has disk format 1, and no objects, added cells or stage changes.
	ReleaseWithoutObjects = "4fdd9d6"
	// FirstReleaseWithObjects and LastReleaseWithGroups have disk format 2.
	FirstReleaseWithObjects = "05b570c"
	LastReleaseWithGroups   = "6f4d295"
	// LastRelease has disk format 3.
	LastRelease = "2752578e"
)

// RunForEachRelease runs test for each of those releases.
func RunForEachRelease(t *testing.T, test func(t *testing.T, release string)) {
	t.Parallel()
	for _, release := range []string{ReleaseWithoutObjects, FirstReleaseWithObjects, LastReleaseWithGroups, LastRelease} {
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

// BuildPreviousRelease returns the path of the vireo of the commit release. Without the repository's
// history the test is skipped, except under CI=true, where it fails.
func BuildPreviousRelease(tb testing.TB, release string) string {
	tb.Helper()
	isShallow, _ := exec.Command("git", "rev-parse", "--is-shallow-repository").Output() // empty outside a repository
	if string(isShallow) != "false\n" && os.Getenv("CI") != "true" {
		tb.Skip("the previous release is built from a full git clone")
	}
	root, err := findModuleRoot()
	require.NoError(tb, err)
	build := exec.Command(filepath.Join(root, "scripts", "build-previous-release"), release)
	build.Stderr = tb.Output()
	path, err := build.Output()
	require.NoError(tb, err)
	return strings.TrimSpace(string(path))
}

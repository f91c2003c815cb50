package knownissues

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	issueLinePattern     = regexp.MustCompile(`^- .+\. \(([A-Z]+\d+(?:, [A-Z]+\d+)*)\)$`)
	expectFailurePattern = regexp.MustCompile(`testxfail\.ExpectFailure\(t, "(\w+)"`)
)

func listReadmeBugIDs(t *testing.T) (bugIDs []string) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for line := range strings.SplitSeq(section, "\n") {
		if strings.HasPrefix(line, "- ") {
			match := issueLinePattern.FindStringSubmatch(line)
			require.NotNil(t, match, "the known issue does not end with its IDs: %s", line)
			bugIDs = append(bugIDs, strings.Split(match[1], ", ")...)
		}
	}
	return bugIDs
}

func listGoTestBugIDs(t *testing.T) (bugIDs []string) {
	directories, err := exec.Command("go", "list", "-f", "{{.Dir}}", "../../...").Output()
	require.NoError(t, err)
	for directory := range strings.Lines(string(directories)) {
		paths, err := filepath.Glob(filepath.Join(strings.TrimSpace(directory), "*_test.go"))
		require.NoError(t, err)
		for _, path := range paths {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			for _, match := range expectFailurePattern.FindAllSubmatch(source, -1) {
				bugIDs = append(bugIDs, string(match[1]))
			}
		}
	}
	return bugIDs
}

func TestReadmeListsExactlyTheExpectedFailures(t *testing.T) {
	testedIDs := listGoTestBugIDs(t)
	for _, failure := range readExpectedFailures(t) {
		require.FileExists(t, filepath.Join("testdata", "bugs", failure.script))
		testedIDs = append(testedIDs, failure.bugID)
	}
	slices.Sort(testedIDs)
	require.ElementsMatch(t, slices.Compact(testedIDs), listReadmeBugIDs(t), "list A has the expected failures, and list B the known issues of README.md")
}

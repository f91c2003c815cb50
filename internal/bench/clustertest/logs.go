package clustertest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/vireo/internal/ops/localcluster"
)

// These limits keep the output of a failed test within about 6 KB, whatever the number of nodes.
const (
	maxLogLines      = 30
	maxLogLineLength = 200
	maxCrashLines    = 20
)

var (
	// A line of a node starts with its time, which sorts as text.
	logTimePattern = regexp.MustCompile(`^time=\S+`)
	crashPattern   = regexp.MustCompile(fmt.Sprintf(`(?m)^(panic|fatal error): (.*\n){1,%d}`, maxCrashLines))
)

// readLogs returns the output of each node, by name.
func readLogs(cluster *localcluster.Cluster) map[string]string {
	logs := map[string]string{}
	for _, node := range cluster.ListNodes() {
		output, _ := os.ReadFile(node.GetLogPath()) // a node that never started has none
		logs[node.Name] = string(output)
	}
	return logs
}

// reportLogs prints any crash and the last lines of logs. `go test -artifacts` keeps the whole logs.
func reportLogs(tb testing.TB, logs map[string]string) {
	for name, output := range logs {
		if crash := crashPattern.FindString(output); crash != "" {
			tb.Logf("%s crashed:\n%s", name, crash)
		}
		if err := os.WriteFile(filepath.Join(tb.ArtifactDir(), name+".log"), []byte(output), 0o600); err != nil {
			tb.Log(err)
		}
	}
	tb.Logf("the last lines of the nodes:\n%s", mergeLogTails(logs))
}

// mergeLogTails returns the last maxLogLines of all logs in the order of their times. A line without a time follows its predecessor.
func mergeLogTails(logs map[string]string) string {
	type logLine struct{ time, text string }
	var lines []logLine
	for name, output := range logs {
		time := ""
		for text := range strings.Lines(output) {
			if prefix := logTimePattern.FindString(text); prefix != "" {
				time, text = prefix, strings.Replace(text[len(prefix):], " node="+name, "", 1)
			}
			lines = append(lines, logLine{time, fmt.Sprintf("%s %s | %s", time[strings.Index(time, "T")+1:], name, strings.TrimSpace(text))})
		}
	}
	slices.SortStableFunc(lines, func(a, b logLine) int { return strings.Compare(a.time, b.time) })
	var merged strings.Builder
	for _, line := range lines[max(0, len(lines)-maxLogLines):] {
		fmt.Fprintf(&merged, "%.*s\n", maxLogLineLength, line.text)
	}
	return merged.String()
}

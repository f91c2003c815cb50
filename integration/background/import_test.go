package background

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/importer"
	"example.com/vireo/internal/sys/testwait"
)

func TestImportSurvivesCrashesAndCanBePausedAndCancelled(t *testing.T) {
	t.Parallel()
	c, stateDirectory, source := startCluster(t, 1), t.TempDir(), filepath.Join(t.TempDir(), "scans")
	newCommand := func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(c.newContext(), c.GetBinary(), append([]string{"import", "--state-dir", stateDirectory}, arguments...)...)
		command.Env = append(os.Environ(), "VIREO_CLUSTER="+c.options.DataDirectory)
		return command
	}
	// runCommand repeats a command whose connection has timed out, which a stall of the machine can cause.
	runCommand := func(expectedStatus int, arguments ...string) (output string) {
		command := newCommand(arguments...)
		content, _ := command.CombinedOutput()
		for regexp.MustCompile(`(?m)^vireo: .*context deadline exceeded`).Match(content) {
			command = newCommand(arguments...)
			content, _ = command.CombinedOutput()
		}
		require.Equal(t, expectedStatus, command.ProcessState.ExitCode(), string(content))
		return string(content)
	}
	// startCommand returns once the command has connected and opened the import.
	startCommand := func(arguments ...string) *exec.Cmd {
		command := newCommand(arguments...)
		log, err := command.StderrPipe()
		require.NoError(t, errors.Join(err, command.Start()))
		lines := bufio.NewScanner(log)
		for lines.Scan() && strings.HasPrefix(lines.Text(), "Connecting again") {
			t.Log(lines.Text())
		}
		require.Contains(t, lines.Text(), "Its state is in")
		return command
	}
	const fileCount = 300
	require.NoError(t, os.Mkdir(source, 0o700))
	keys := listKeys("scans/", fileCount)
	for _, key := range keys {
		require.NoError(t, os.WriteFile(filepath.Join(source, filepath.Base(key)), []byte(key), 0o600))
	}
	large := bytes.Repeat([]byte("x"), 2*pb.MaxPayloadBytes)
	require.NoError(t, os.WriteFile(filepath.Join(source, "large"), large, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(source, "bad"), []byte("poison"), 0o600))

	c.stopStarts("import")
	arguments := []string{"--stream", "import", "--directory", source}
	crashed := startCommand(arguments...)
	testwait.Until(t, "a document is accepted", func() bool {
		answer, _ := c.client.Get(c.newContext(), client.Request{Stream: "import", Key: keys[0], NoWait: true})
		return answer.RequestID != nil
	})
	require.NoError(t, crashed.Process.Kill())
	require.Error(t, crashed.Wait())
	id := strings.Fields(runCommand(0, "status"))[0]

	paused := startCommand("resume", id)
	c.restartLeader()
	testwait.Until(t, "every document is accepted", func() bool {
		progress, _ := importer.Directory(filepath.Join(stateDirectory, id)).ReadProgress()
		return progress.Counts[importer.StateAccepted] == fileCount+2
	})
	require.Contains(t, runCommand(0, "pause", id, "--hold-backlog"), "302 accepted")
	require.Error(t, paused.Wait())
	require.Equal(t, pb.CodeStreamPaused, c.waitForRefusal("import"))
	c.editStream("import", func(stream *pb.Stream) { stream.MaxRate = 0 })
	require.Regexp(t, `paused .*\n  0%; 0 of 302 succeeded`, runCommand(0, "status", id))

	require.Regexp(t, `301 of 302 succeeded, 1 failed.\n  failed +"scans/bad": stage_error: .*bad document`, runCommand(1, arguments...))
	require.Contains(t, runCommand(0, "failures", id), `{"key":"scans/bad","path":"bad","state":"failed"`)
	c.requireResults("import", keys)
	require.Equal(t, large, c.get("import", "scans/large").Result)

	c.stopStarts("scan")
	manifest := filepath.Join(t.TempDir(), "references.csv")
	require.NoError(t, os.WriteFile(manifest, []byte("payload\r\n"+strings.Join(listKeys("s3://inbox/", fileCount), "\r\n")), 0o600))
	id = regexp.MustCompile(`Import (\w+)`).FindStringSubmatch(runCommand(0, "--stream", "scan", "--manifest", manifest, "--wait", "accept"))[1]
	require.Contains(t, runCommand(0, "cancel", id), fmt.Sprint(fileCount, " cancelled"))
	require.Equal(t, pb.CodeCancelled, c.get("scan", "s3://inbox/7").Error.Code)
	require.Contains(t, runCommand(1, "resume", id), "is cancelled")
	require.Equal(t, fileCount, strings.Count(runCommand(0, "failures", id), `"state":"cancelled"`))
	require.Contains(t, runCommand(1, "--stream", "absent", "--manifest", manifest), pb.CodeUnknownStream)
}

func TestImportContinuesTheStateOfTheLastReleaseAndKnowsItsCluster(t *testing.T) {
	t.Parallel()
	c, other, stateDirectory := startCluster(t, 1), startCluster(t, 1), t.TempDir()
	runImport := func(binary string, cluster *testCluster, arguments ...string) (output string) {
		testwait.Until(t, "the command connects", func() bool {
			command := exec.CommandContext(c.newContext(), binary, append([]string{"import", "--state-dir", stateDirectory, "--cluster", cluster.options.DataDirectory}, arguments...)...)
			content, _ := command.CombinedOutput() // the output shows the result
			output = string(content)
			return !regexp.MustCompile(`(?m)^vireo: .*context deadline exceeded`).MatchString(output)
		})
		return output
	}
	manifest := filepath.Join(t.TempDir(), "files.csv")
	arguments := []string{"--stream", "import", "--manifest", manifest}
	require.NoError(t, os.WriteFile(manifest, []byte("key,payload\n1,a\n2,b\n"), 0o600))
	output := runImport(clustertest.BuildPreviousRelease(t, clustertest.LastRelease), c, append(arguments, "--wait", "accept")...)
	require.Contains(t, output, "2 accepted")
	id := regexp.MustCompile(`Import (\w+)`).FindStringSubmatch(output)[1]

	require.Contains(t, runImport(c.GetBinary(), c, "resume", id), "2 of 2 succeeded")
	require.NoError(t, os.WriteFile(manifest, []byte("key,payload\n1,a\n2,other\n3,c\n"), 0o600))
	require.Contains(t, runImport(c.GetBinary(), c, arguments...), id+": 2 of 3 succeeded, 1 changed")
	require.Contains(t, runImport(c.GetBinary(), other, "resume", id), "belongs to cluster")
	require.Contains(t, runImport(c.GetBinary(), other, arguments...), "3 of 3 succeeded")

	otherID := &pb.RequestID{Term: 1, Sequence: 1}
	answer, _ := c.client.Cancel(c.newContext(), client.Request{Stream: "import", Key: "1", RequestID: otherID})
	require.Equal(t, pb.CodeNotFound, answer.Error.Code)
}

// waitForRefusal returns the code of the first refusal of stream that no overload or outage causes.
func (c *testCluster) waitForRefusal(stream string) (code string) {
	testwait.Until(c.tb, "the stream refuses", func() bool {
		answer := c.enqueue(client.Request{Stream: stream, Payload: []byte("probe")})
		if answer.Status == client.StatusRefused {
			code = answer.Error.Code
		}
		return code != ""
	})
	return code
}

package operations

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

func TestUpLeavesNoChildAndReopensItsData(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start()
	first, url := d.submit(d.Token, "alpha", "k1", "hello"), d.URL
	d.requireResult(first, "HELLO")
	d.run(1, "in use by a running cluster", listUpArguments()...)
	require.NoError(t, syscall.Kill(d.findNode(localcluster.RoleWorker).PID, syscall.SIGSTOP))
	d.stop(syscall.SIGKILL)

	d.run(1, "cell count of 1, not 2", listUpArguments("--cells", "2")...)
	d.writeConfig("\n  - {name: alpha, deadline: 20s}")
	d.run(1, `stream "beta" is in the cluster but not in the file`, listUpArguments()...)

	d.writeConfig(twoStreams + "  - {name: gamma, deadline: 20s}")
	d.start()
	if again := d.get(d.Token, "alpha", "k1"); again.RequestID != first.RequestID || d.URL != url {
		t.Errorf("after reopening: %s at %s, expected request %s at %s", again.body, d.URL, first.RequestID, url)
	}
	testwait.Until(t, "the added stream serves", func() bool { return string(d.submit(d.Token, "gamma", "k1", "new").Result) == "NEW" })
	d.stop(syscall.SIGTERM)
	if !d.process.ProcessState.Success() || d.readManifest() {
		t.Errorf("after SIGTERM: %v, expected status 0 and no cluster.json", d.process.ProcessState)
	}
	requirePrivate(t, filepath.Join(d.directory, "data"))
}

func TestUpAppliesChangedStages(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start()
	d.requireResult(d.submit(d.Token, "alpha", "old", "hello"), "HELLO")
	d.stop(syscall.SIGTERM)
	content, err := os.ReadFile(filepath.Join(d.directory, "vireo.yaml"))
	require.NoError(t, err)
	d.writeFile("vireo.yaml", strings.Replace(string(content), "name: upper", "name: capitals", 1))

	d.start()
	require.Contains(t, d.submit(d.Token, "alpha", "new", "hello").body, `"capitals"`)
	require.Contains(t, d.get(d.Token, "alpha", "old").body, `"upper"`)
	require.NotContains(t, d.run(0, "capitals", "status"), "upper")
}

// appendSlowStage adds a stage whose service starts only after delaySeconds.
func (d *deployment) appendSlowStage(name string, delaySeconds int) {
	content, err := os.ReadFile(filepath.Join(d.directory, "vireo.yaml"))
	require.NoError(d.t, err)
	executable, err := os.Executable()
	require.NoError(d.t, err)
	stage := fmt.Sprintf(`  - {name: %s, effect: none, handler_url: "http://127.0.0.1:$PORT/", command: [sh, -c, 'sleep %d; exec "$0" serve-stage "$1"', %q, $PORT]}`,
		name, delaySeconds, executable)
	d.writeFile("vireo.yaml", strings.Replace(string(content), "streams:", stage+"\nstreams:", 1))
}

func TestUpReopensDataWithADocumentThatCrashesItsService(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	d.appendSlowStage("slow", 3)
	d.start()
	require.Equal(t, http.StatusAccepted, d.call(http.MethodPost, "/v1/streams/alpha/requests?wait=accept", d.Token, "poison", "crash").code)
	d.stop(syscall.SIGKILL)
	d.writeFile("crash", "")

	d.start()
	testwait.Until(t, "the request has failed", func() bool { return strings.Contains(d.get(d.Token, "alpha", "poison").body, `"failed"`) })
}

func TestUpNamesAServiceThatCannotStart(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	d.writeFile("vireo.yaml", `stages: [{name: a, effect: none, handler_url: "http://127.0.0.1:$PORT/", command: [sh, -c, 'echo no model; exit 1', $PORT]}]
streams:`+twoStreams)
	d.run(1, "no model", listUpArguments()...)
}

func requirePrivate(t *testing.T, directory string) {
	t.Helper()
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
}

func TestUpRestartsADeadNode(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start()
	dead := d.findNode(localcluster.RoleWorker)
	require.NoError(t, syscall.Kill(dead.PID, syscall.SIGKILL))
	d.requireResult(d.submit(d.Token, "alpha", "", "again"), "AGAIN")
	testwait.Until(t, "cluster.json has the new PID", func() bool { return d.readManifest() && d.findNode(localcluster.RoleWorker).PID != dead.PID })
}

func TestNoRestartLeavesANodeToItsCommand(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start("--no-restart")
	dead := d.findNode(localcluster.RoleWorker)
	require.NoError(t, syscall.Kill(dead.PID, syscall.SIGKILL))
	time.Sleep(1500 * time.Millisecond) // longer than the restart delay
	if d.readManifest(); isAlive(d.findNode(localcluster.RoleWorker).PID) {
		t.Fatal("the worker was restarted")
	}
	restarted := exec.CommandContext(t.Context(), dead.Command[0], dead.Command[1:]...)
	require.NoError(t, restarted.Start())
	t.Cleanup(func() { _ = restarted.Wait() })
	d.requireResult(d.submit(d.Token, "alpha", "", "again"), "AGAIN")
}

func TestUpServesOtherInterfacesWithTLS(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start("--listen", "0.0.0.0:0")
	authority, err := os.ReadFile(d.AuthorityFile)
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}, DisableKeepAlives: true}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authority)
	url := d.URL + "/v1/streams/alpha/requests"
	testwait.Until(t, "HTTPS serves", func() bool {
		return string(sendRequest(t, &http.Client{Transport: transport}, http.MethodPost, url, d.Token, "k1", "secure").Result) == "SECURE"
	})
	if response, err := http.Get(strings.Replace(d.URL, "https:", "http:", 1) + "/healthz"); err == nil {
		if require.NoError(t, response.Body.Close()); response.StatusCode == http.StatusOK {
			t.Error("the gateway answered without TLS")
		}
	}
}

func TestUpNamesTheCauseOfAFailedStart(t *testing.T) {
	t.Parallel()
	const streams = "\nstreams: [{name: s, deadline: 1s}]"
	for expected, content := range map[string]string{
		"vireo.yaml: line 1: stages[0].effect: is required": "stages: [{name: a}]",
		`stage "a" needs a handler_url or a command`:        "stages: [{name: a, effect: none}]",
		`"fastest"`:        "policy: fastest\nstages: [{name: a, effect: none, command: [x]}]",
		"model is missing": "stages: [{name: a, effect: none, command: [sh, -c, 'echo model is missing; exit 1']}]",
	} {
		d := newDeployment(t)
		d.writeFile("vireo.yaml", content+streams)
		d.run(1, expected, listUpArguments("--no-restart")...)
	}
}

func TestInitBootstrapsOnceWithPrivateFiles(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	arguments := []string{"init", "--config", "vireo.yaml", "--output-dir", "cluster"}
	d.run(1, "cells is required", arguments...)
	d.writeConfig(twoStreams + "cells: [{members: [{name: a, address: 'a.invalid:1'}, {name: b, address: 'b.invalid:1'}, {name: c, address: 'c.invalid:1'}]}]")
	d.run(0, "Created", arguments...)
	d.run(1, "never overwritten", arguments...)
	requirePrivate(t, filepath.Join(d.directory, "cluster"))
	d.run(1, `role "worker", expected "log"`, "log", "--cluster-dir", "cluster/worker", "--name", "a", "--data-dir", "cluster/data/a")
}

func TestUpAddsACellAndReopensIt(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start()
	d.run(0, "Cell 1 is active", "cell", "add")
	d.stop(syscall.SIGKILL)
	d.start().run(0, "Cell 1 of 2", "status")
}

func TestUpAcceptsNoRequestUnderTheChainOfItsLastRun(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start()
	d.stop(syscall.SIGTERM)
	d.appendSlowStage("added", 3)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, d.URL+"/v1/streams/alpha/requests", http.NoBody)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+d.Token)
	request.Header.Set("Idempotency-Key", "first")
	firstResult := make(chan string, 1)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			if response, err := http.DefaultClient.Do(request); err == nil {
				body, _ := io.ReadAll(response.Body)
				if response.Body.Close() == nil && response.StatusCode == http.StatusOK {
					firstResult <- string(body)
					return
				}
			}
		}
	}()
	d.start()
	testwait.Until(t, "a request has finished", func() bool { return len(firstResult) > 0 })
	require.Contains(t, <-firstResult, `"added"`)
	require.Len(t, d.GatewayURLs, 2)
}

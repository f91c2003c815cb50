package integration

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

func TestGatewayReloadsItsCertificateOnSIGHUP(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, loadWorkload(t, 1), 1)
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "server.pem")
	writeCertificate := func(host string) {
		bundle, err := authority.IssueServer([]string{host})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bundle, 0o600))
	}
	writeCertificate("first.example")
	node := cluster.ListNodes(localcluster.RoleGateway)[0]
	require.NoError(t, node.Terminate(t.Context()))
	gateway := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append(node.Command[1:], "--tls-certificate", path)...)
	require.NoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() }) // the test's context has killed it
	waitForHost := func(host string) {
		testwait.Until(t, "the gateway serves "+host, func() bool {
			dialer := tls.Dialer{NetDialer: new(net.Dialer), Config: &tls.Config{InsecureSkipVerify: true}}
			connection, err := dialer.DialContext(t.Context(), "tcp", node.Address)
			if err != nil {
				return false
			}
			defer connection.Close()
			return connection.(*tls.Conn).ConnectionState().PeerCertificates[0].VerifyHostname(host) == nil
		})
	}
	waitForHost("first.example")
	writeCertificate("second.example")
	require.NoError(t, gateway.Process.Signal(syscall.SIGHUP))
	waitForHost("second.example")
}

func TestExtremeValidChainsStopNoLogNodeOrGateway(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	cluster, _ := startCluster(t, loadWorkload(t, 1), 1)
	sdk := dialCluster(t, cluster)
	admin, err := client.Dial(t.Context(), cluster.NewClientConfig(cluster.AdminToken))
	require.NoError(t, err)
	defer admin.Close()
	original := clustertest.GetChain(t, admin.Admin())
	chain := proto.CloneOf(original)
	addStream := func(stream *pb.Stream) {
		stream.Name = fmt.Sprint("added-", len(chain.Streams))
		chain.Streams = append(chain.Streams, stream)
	}
	addStream(&pb.Stream{DeadlineUs: 1, MinDeadlineUs: 1, ReservedRate: 1e-6, MaxRate: 1e-6, RetentionUs: 1e6})
	addStream(&pb.Stream{DeadlineUs: time.Hour.Microseconds(), MinDeadlineUs: 1, MaxRate: 1e9, RetentionUs: (10 * 365 * 24 * time.Hour).Microseconds()})
	for _, limits := range []*pb.Stage{{MaxBatch: 1 << 16, MaxAttempts: 1000, TimeoutUs: (24 * time.Hour).Microseconds()}, {MaxBatch: 1, MaxAttempts: 1}} {
		for _, stage := range chain.Stages {
			proto.Merge(stage, limits)
		}
		chain.Version++
		clustertest.ApplyChain(t, admin.Admin(), chain)
		startedAt := time.Now()
		testwait.Until(t, "a request succeeds", func() bool {
			for _, stream := range chain.Streams[len(original.Streams):] {
				_, err = sdk.Submit(t.Context(), client.Request{Stream: stream.Name, Key: fmt.Sprint(chain.Version), Resend: true, StartedAt: startedAt, NoWait: true})
			}
			return err == nil
		})
	}
	leader, err := cluster.FindLeader(t.Context(), 0)
	require.NoError(t, err)
	require.NoError(t, leader.Kill())
	testwait.Until(t, "the next leader serves", func() bool {
		_, err := sdk.Submit(t.Context(), client.Request{Stream: chain.Streams[len(chain.Streams)-1].Name})
		return err == nil
	})
	require.Empty(t, cluster.ListUnexpectedExits())
}

func TestAnotherModuleCanDependOnTheSDKsAsDocumented(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	documentation, err := os.ReadFile("../docs/api.md")
	require.NoError(t, err)
	_, script, _ := strings.Cut(string(documentation), "```sh\ngo mod edit")
	script, _, _ = strings.Cut(script, "```")
	repository, err := filepath.Abs("..")
	require.NoError(t, err)
	directory := t.TempDir()
	program := "package main\nimport (\"example.com/vireo/client\"; \"example.com/vireo/stage\")\nfunc main() { _, _ = client.Dial, stage.Run }\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "main.go"), []byte(program), 0o600))
	command := exec.CommandContext(t.Context(), "sh", "-ec", "go mod init team.example/program\ngo mod edit"+script+"go vet .")
	command.Dir, command.Env = directory, append(os.Environ(), "VIREO_CLONE="+repository)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

package uploads

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"

	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

// TestMain gives the server and every node the same credentials, and no source of others.
func TestMain(m *testing.M) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "vireo", "AWS_SECRET_ACCESS_KEY": rand.Text(), "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
	m.Run()
}

const bucketURLPrefix = "s3://documents?region=us-east-1&use_path_style=true&response_checksum_validation=when_required&endpoint="

// s3Server is SeaweedFS on loopback, with one bucket.
type s3Server struct {
	tb              testing.TB
	arguments       []string
	logPath         string
	masterDirectory string
	command         *exec.Cmd
	address, url    string
	bucket          *blob.Bucket
}

func startS3Server(tb testing.TB) *s3Server {
	program, directory, ports := clustertest.RequireProgram(tb, "weed"), tb.TempDir(), new(localcluster.PortSet)
	tb.Cleanup(ports.ReleaseAll)
	s := &s3Server{tb: tb, logPath: filepath.Join(directory, "log"), arguments: []string{
		program, "-logtostderr", "server", "-s3", "-ip=127.0.0.1", "-dir=" + directory, "-master.peers=none", "-master.telemetry=false",
		"-s3.port.iceberg=0", "-volume.max=32", "-volume.minFreeSpace=0",
		"-filer.localSocket=" + filepath.Join(directory, "f"), "-s3.localSocket=" + filepath.Join(directory, "s"),
	}}
	for _, name := range []string{"master.port", "volume.port", "filer.port", "s3.port"} {
		for _, flag := range []string{name + ".grpc", name} {
			address, err := ports.ReserveAny()
			require.NoError(tb, err)
			_, port, _ := net.SplitHostPort(address)
			s.arguments = append(s.arguments, fmt.Sprintf("-%s=%s", flag, port))
			switch flag {
			case "master.port":
				s.masterDirectory = filepath.Join(directory, "m"+port)
			case "s3.port":
				s.address, s.url = address, bucketURLPrefix+"http://"+address
			}
		}
	}
	var err error
	s.bucket, err = blob.OpenBucket(context.Background(), s.url)
	require.NoError(tb, err)
	tb.Cleanup(func() {
		s.kill()
		require.NoError(tb, s.bucket.Close())
		if output, _ := os.ReadFile(s.logPath); tb.Failed() {
			tb.Logf("log of SeaweedFS:\n%s", output[max(len(output)-2000, 0):])
		}
	})
	s.start()
	return s
}

// start returns once the server stores objects.
func (s *s3Server) start() {
	// The master rebuilds its state from the volumes. With its old state it first waits for an election.
	require.NoError(s.tb, os.RemoveAll(s.masterDirectory))
	output, err := os.Create(s.logPath)
	require.NoError(s.tb, err)
	defer output.Close()
	s.command = exec.Command(s.arguments[0], s.arguments[1:]...)
	s.command.Dir, s.command.Stdout, s.command.Stderr = filepath.Dir(s.logPath), output, output
	require.NoError(s.tb, s.command.Start())
	var service *s3.Client
	require.True(s.tb, s.bucket.As(&service))
	testwait.Until(s.tb, "SeaweedFS stores an object", func() bool {
		ctx, cancel := context.WithTimeout(s.tb.Context(), 500*time.Millisecond)
		defer cancel()
		_, _ = service.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("documents")}) // it exists after a restart
		return s.bucket.WriteAll(ctx, "probe", make([]byte, 64<<10), nil) == nil
	})
}

func (s *s3Server) sendSignal(signal syscall.Signal) {
	require.NoError(s.tb, s.command.Process.Signal(signal))
}

func (s *s3Server) kill() {
	_ = s.command.Process.Kill()
	_ = s.command.Wait()
}

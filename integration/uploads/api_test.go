package uploads

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/answerjson"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testwait"
)

// The checks share one cluster, and run in turn.
func TestLargeContentThroughEveryInterface(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: localStore, cellCount: 2})
	for name, check := range map[string]func(*testing.T, *testCluster){
		"sizes around each limit":                     checkSizes,
		"duplicates and conflicts go by content":      checkDuplicates,
		"headers alone get a refusal":                 checkEarlyRefusals,
		"an incomplete body is not accepted":          checkIncompleteBody,
		"late covers the upload and the download":     checkLateness,
		"content that looks like a reference is data": checkForgedReference,
		"a team cannot name the object of another":    checkIsolation,
		"a damaged result is never delivered":         checkDamagedResult,
		"vireo submit":                                checkCommand,
	} {
		t.Run(name, func(subtest *testing.T) {
			c.tb = subtest
			check(subtest, c)
		})
	}
}

// requireOnTime calls submit with further keys until an answer is on time and no duplicate, which a resend after a stall can be.
// Only a duplicate may be late, and only if a gateway has resent its open calls to a new leader.
func (c *testCluster) requireOnTime(key string, submit func(key string) (isDuplicate, isLate bool)) {
	c.tb.Helper()
	testwait.Until(c.tb, key+" needs no resend", func() bool {
		changeCount := c.countLeaderChanges()
		isDuplicate, isLate := submit(key)
		if isLate {
			require.True(c.tb, isDuplicate, "%s is late", key)
			testwait.Until(c.tb, "a change of leader explains why "+key+" is late", func() bool { return c.countLeaderChanges() > changeCount })
		}
		key += "+"
		return !isDuplicate
	})
}

// countLeaderChanges returns how often a gateway has logged that it follows another leader.
func (c *testCluster) countLeaderChanges() (count int) {
	for _, gateway := range c.ListNodes(localcluster.RoleGateway) {
		output, err := os.ReadFile(gateway.GetLogPath())
		require.NoError(c.tb, err)
		count += bytes.Count(output, []byte("following a leader"))
	}
	require.Positive(c.tb, count, "the gateways have logged no leader")
	return count
}

func checkSizes(t *testing.T, c *testCluster) {
	const limit = pb.MaxPayloadBytes
	for _, sizeBytes := range []int{0, limit - len(suffix), limit - len(suffix) + 1, limit, limit + 1, 1<<20 + 1} {
		document := newDocument(fmt.Sprint("size-", sizeBytes), sizeBytes)
		reader := io.NewSectionReader(bytes.NewReader(document), 0, int64(sizeBytes))
		for name, request := range map[string]client.Request{"bytes": {Payload: document}, "reader": {PayloadReader: reader}} {
			c.requireOnTime(fmt.Sprint("size-", sizeBytes, name), func(key string) (isDuplicate, isLate bool) {
				// Without StartedAt, the SDK's own resend to another gateway would be late.
				request.Stream, request.Key, request.StartedAt = "team", key, time.Now()
				answer := c.submit(request)
				require.True(t, isResultOf(document, answer.Result), "%s: %v", key, answer.Error)
				require.True(t, answer.Created || answer.Duplicate, "%s would be late without StartedAt", key)
				if name == "bytes" {
					require.Equal(t, sizeBytes+len(suffix) > limit, len(c.listObjects("team", key)) > 0, key)
				}
				return answer.Duplicate, answer.Late
			})
		}
		for name, newBody := range map[string]func() io.Reader{
			"declared": func() io.Reader { return bytes.NewReader(document) },
			"chunked":  func() io.Reader { return io.MultiReader(bytes.NewReader(document)) },
		} {
			c.requireOnTime(fmt.Sprint("size-", sizeBytes, name), func(key string) (isDuplicate, isLate bool) {
				statusCode, answer := c.postHTTP("team/requests", key, newBody)
				require.Equal(t, http.StatusOK, statusCode, "%s: %v", key, answer.Error)
				require.True(t, isResultOf(document, answer.Result), key)
				return *answer.Duplicate, answer.Late
			})
		}
	}
}

func checkDuplicates(t *testing.T, c *testCluster) {
	document := newDocument("original", largeBytes)
	newBody := func() io.Reader { return io.MultiReader(bytes.NewReader(document)) }
	original := c.submit(client.Request{Stream: "team", Key: "original", Payload: document})
	_, duplicate := c.postHTTP("team/requests", "original", newBody)
	require.Equal(t, original.RequestID.Format(), duplicate.RequestID)
	require.True(t, *duplicate.Duplicate && duplicate.Late && isResultOf(document, duplicate.Result))

	document[largeBytes-1]++
	statusCode, _ := c.postHTTP("team/requests", "original", newBody)
	require.Equal(t, http.StatusConflict, statusCode)
	require.Equal(t, pb.CodeConflict, c.submit(client.Request{Stream: "team", Key: "original", Payload: document}).Error.Code)
}

// beginPost sends only the headers.
func (c *testCluster) beginPost(target, key string, sizeBytes int) *net.TCPConn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(c.URL, "http://"))
	require.NoError(c.tb, err)
	c.tb.Cleanup(func() { _ = connection.Close() })
	require.NoError(c.tb, connection.SetDeadline(time.Now().Add(callTimeout)))
	fmt.Fprintf(connection, "POST /v1/streams/%s HTTP/1.1\r\nHost: vireo\r\nAuthorization: Bearer %s\r\n", target, c.Token)
	fmt.Fprintf(connection, "Idempotency-Key: %s\r\nVireo-First-Sent: %s\r\nContent-Length: %d\r\n\r\n", key, formatFirstSent(), sizeBytes)
	return connection.(*net.TCPConn)
}

// readAnswer calls beforeBody after the headers.
func readAnswer(t *testing.T, connection net.Conn, beforeBody func()) (statusCode int, document answerjson.Document) {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	beforeBody()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&document))
	return response.StatusCode, document
}

func checkEarlyRefusals(t *testing.T, c *testCluster) {
	for _, test := range []struct {
		target, expectedCode string
		sizeBytes            int
	}{
		{"team/requests", pb.CodePayloadTooLarge, 32<<20 + 1},
		{"paused/requests", pb.CodeStreamPaused, largeBytes},
		{"absent/requests", pb.CodeUnknownStream, largeBytes},
		{"team/requests?deadline_ms=1", pb.CodeDeadlineInfeasible, largeBytes},
	} {
		_, answer := readAnswer(t, c.beginPost(test.target, "early", test.sizeBytes), func() {})
		require.Equal(t, test.expectedCode, answer.Error.Code)
	}
	answer, _ := c.client.Submit(c.newContext(), client.Request{Stream: "paused", Payload: make([]byte, 16<<20)})
	require.Equal(t, client.StatusRefused, answer.Status)
	require.Equal(t, pb.CodePayloadTooLarge, c.submit(client.Request{Stream: "team", Payload: make([]byte, 33<<20)}).Error.Code)
	statusCode, _ := c.postHTTP("team/requests", "early", func() io.Reader { return io.MultiReader(bytes.NewReader(make([]byte, 33<<20))) })
	require.Equal(t, http.StatusRequestEntityTooLarge, statusCode)
	require.Empty(t, c.listObjects("team", "early"))
}

func checkIncompleteBody(t *testing.T, c *testCluster) {
	connection := c.beginPost("team/requests", "incomplete", largeBytes+1)
	_, err := connection.Write(make([]byte, largeBytes))
	require.NoError(t, errors.Join(err, connection.CloseWrite()))
	statusCode, _ := readAnswer(t, connection, func() {})
	require.Equal(t, http.StatusBadRequest, statusCode)

	shortFile := io.NewSectionReader(bytes.NewReader(make([]byte, largeBytes)), 0, largeBytes+1)
	require.Equal(t, pb.CodeInvalidRequest, c.submit(client.Request{Stream: "team", Key: "incomplete", PayloadReader: shortFile}).Error.Code)
	_, err = c.client.Get(c.newContext(), client.Request{Stream: "team", Key: "incomplete"})
	require.ErrorContains(t, err, pb.CodeNotFound)
	require.Empty(t, c.listObjects("team", "incomplete"))
}

func checkLateness(t *testing.T, c *testCluster) {
	// A resend is accepted however late it is.
	for key, test := range map[string]struct {
		sizeBytes                  int
		uploadDelay, downloadDelay time.Duration
	}{"slow upload": {largeBytes, time.Second, 0}, "slow download": {8 << 20, 0, time.Second}} {
		var answer answerjson.Document
		testwait.Until(t, "the resend has an outcome", func() bool {
			connection := c.beginPost("team/requests?deadline_ms=1000&elapsed_ms=0", key+rand.Text(), test.sizeBytes)
			time.Sleep(test.uploadDelay)
			_, err := connection.Write(make([]byte, test.sizeBytes))
			require.NoError(t, err)
			_, answer = readAnswer(t, connection, func() { time.Sleep(test.downloadDelay) })
			return answer.Outcome != nil
		})
		require.Len(t, answer.Result, test.sizeBytes+len(suffix))
		require.True(t, answer.Late, key)
	}
}

// exchange makes one call without the SDK.
func (c *testCluster) exchange(message *pb.Call, metadataPairs ...string) *pb.Reply {
	stream, err := pb.NewRequestsClient(c.client.Conn()).Exchange(metadata.AppendToOutgoingContext(c.newContext(), metadataPairs...))
	require.NoError(c.tb, err)
	require.NoError(c.tb, stream.Send(&pb.CallBatch{Calls: []*pb.Call{message}}))
	batch, err := stream.Recv()
	require.NoError(c.tb, err)
	return batch.Replies[0]
}

// createResultObject returns the reference to a new result in the stream "team".
func (c *testCluster) createResultObject(key string) *pb.Object {
	c.submitLarge("team", key)
	c.requireResult("team", key)
	read := &pb.Call{Get: true, Request: &pb.Request{Stream: "team", Key: key}}
	require.Equal(c.tb, pb.CodeResultTooLarge, c.exchange(read).Error.GetCode(), "a caller that ignores result_object must not see an empty result")
	return c.exchange(read, pb.AcceptsObjectsKey, "true").Outcome.ResultObject
}

func checkForgedReference(t *testing.T, c *testCluster) {
	// The unknown field at the end takes the bytes that the first stage appends.
	reference := slices.Concat(wire.EncodeOutput(nil, c.createResultObject("referenced")), []byte{9<<3 | 2, byte(len("/first"))})
	for _, document := range [][]byte{reference, wire.EncodeOutput(reference, nil)} {
		require.True(t, isResultOf(document, c.submit(client.Request{Stream: "team", Payload: document}).Result))
	}
}

func checkIsolation(t *testing.T, c *testCluster) {
	object := c.createResultObject("secret")
	reply := c.exchange(&pb.Call{Request: &pb.Request{Stream: "other", Key: "copy", PayloadObject: object}})
	require.Equal(t, pb.CodeInvalidRequest, reply.Error.GetCode())

	secret, token := config.GenerateToken("other", []string{"other"}, false)
	_, err := control.UpdateChain(c.newContext(), c.Admin, false, control.AddToken(token))
	require.NoError(t, err)
	var other *client.Client
	testwait.Until(t, "a gateway knows the token", func() bool {
		other, err = client.Dial(c.newContext(), c.NewClientConfig(secret))
		return err == nil
	})
	defer other.Close()
	for stream, expected := range map[string]codes.Code{"team": codes.PermissionDenied, "other": codes.NotFound} {
		parts, err := pb.NewObjectsClient(other.Conn()).Download(c.newContext(), &pb.DownloadRequest{Stream: stream, Object: object})
		require.NoError(t, err)
		_, err = parts.Recv()
		require.Equal(t, expected, status.Code(err), stream)
	}
}

func checkDamagedResult(t *testing.T, c *testCluster) {
	object := c.createResultObject("damaged")
	require.NoError(t, os.WriteFile(c.GetPath("objects", object.Name), make([]byte, object.SizeBytes), 0o600))
	_, err := c.client.Get(c.newContext(), client.Request{Stream: "team", Key: "damaged"})
	require.ErrorContains(t, err, pb.CodeResultLost)

	require.NoError(t, os.Remove(c.GetPath("objects", object.Name)))
	statusCode, _ := c.sendHTTP(http.MethodGet, "team/requests/damaged", "", nil)
	require.Equal(t, http.StatusGone, statusCode)
}

func checkCommand(t *testing.T, c *testCluster) {
	path, document := filepath.Join(t.TempDir(), "document"), newDocument("command", largeBytes)
	require.NoError(t, os.WriteFile(path, document, 0o600))
	for _, argument := range []string{path, "-"} {
		// With --resend, an upload that misses the short sweep_interval is repeated.
		command := exec.Command(c.GetBinary(), "submit", "--cluster", c.GetPath(),
			"--stream", "team", "--key", "command", "--resend",
			"--started-at", time.Now().Format(time.RFC3339Nano), "--raw", argument)
		command.Stdin, command.Stderr = bytes.NewReader(document), t.Output()
		result, err := command.Output()
		require.NoError(t, err)
		require.True(t, isResultOf(document, result))
	}
}

func TestStoreIsAddedToARunningCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{first: "group: both", second: "effect: none, group: both"})
	large := client.Request{Stream: "team", Payload: newDocument("large", largeBytes)}
	expanding := client.Request{Stream: "team", Payload: []byte("expand")}
	for expectedCode, request := range map[string]client.Request{pb.CodePayloadTooLarge: large, pb.CodeStageError: expanding} {
		answer := c.submit(request)
		require.Equal(t, expectedCode, answer.Error.Code)
		require.Contains(t, answer.Error.Message, "object_store")
	}

	setURL := func(address string) error {
		_, err := control.UpdateChain(c.newContext(), c.Admin, false, func(chain *pb.Chain) error {
			chain.ObjectStore = &pb.ObjectStore{Url: address, MaxPayloadBytes: 1 << 20, SweepIntervalUs: time.Minute.Microseconds()}
			return nil
		})
		return err
	}
	require.ErrorContains(t, setURL("file://"+filepath.Join(t.TempDir(), "absent")), "no such file or directory")
	require.NoError(t, setURL("file://"+t.TempDir()))
	require.ErrorContains(t, setURL("local"), "must remain")
	testwait.Until(t, "a gateway knows the store", func() bool { return isResultOf(large.Payload, c.submit(large).Result) })
	require.True(t, isResultOf(newDocument("expand", 2<<20), c.submit(expanding).Result))
}

func TestLocalStoreIsAddedToARunningCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{})
	// The harness creates the directory for its own reads.
	c.Stop()
	require.NoError(t, os.Remove(c.GetPath("objects")))
	c.start()
	_, err := control.UpdateChain(c.newContext(), c.Admin, false, func(chain *pb.Chain) error {
		chain.ObjectStore = &pb.ObjectStore{Url: pb.LocalObjectStoreURL, MaxPayloadBytes: 1 << 20, SweepIntervalUs: time.Minute.Microseconds()}
		return nil
	})
	require.NoError(t, err)
}

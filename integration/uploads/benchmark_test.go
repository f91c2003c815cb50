package uploads

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"

	"example.com/vireo/client"
	"example.com/vireo/internal/ops/localcluster"
)

// BenchmarkUpload times, in turn, an upload straight to the S3 server and one through each API
// until it is accepted. It reports the median and the worst time. A round at 1 GiB stores 3 GiB.
func BenchmarkUpload(b *testing.B) {
	for _, sizeBytes := range []int{100_000, 300_000, 20_000_000, 1 << 30} {
		b.Run(fmt.Sprint(sizeBytes), func(b *testing.B) {
			server := startS3Server(b)
			c, document := startCluster(b, settings{store: `{url: "` + server.url + `"}`}), newDocument("", sizeBytes)
			copy(document, discardPrefix)
			// SeaweedFS holds this write until it has run for 15 s.
			require.NoError(b, server.bucket.WriteAll(b.Context(), "first", document[:100_000], nil))
			names, times := []string{"direct", "http", "sdk"}, make([][]time.Duration, 3)
			for b.Loop() {
				for index, name := range names {
					key, startedAt := rand.Text(), time.Now()
					switch name {
					case "direct":
						options := &blob.WriterOptions{ContentType: "application/octet-stream"}
						require.NoError(b, server.bucket.Upload(b.Context(), key, bytes.NewReader(document), options))
					case "http":
						statusCode, _ := c.sendHTTP(http.MethodPost, "team/requests?wait=accept", key, bytes.NewReader(document))
						require.Equal(b, http.StatusAccepted, statusCode)
					case "sdk":
						answer := c.submit(client.Request{Stream: "team", Key: key, Payload: document, NoWait: true})
						require.Equal(b, client.StatusAccepted, answer.Status)
					}
					times[index] = append(times[index], time.Since(startedAt))
					_, err := c.client.Get(c.newContext(), client.Request{Stream: "team", Key: key})
					require.True(b, err == nil || name == "direct", err)
				}
			}
			for index, name := range names {
				slices.Sort(times[index])
				b.ReportMetric(times[index][len(times[index])/2].Seconds()*1000, name+"-ms")
				b.ReportMetric(slices.Max(times[index]).Seconds()*1000, name+"-max-ms")
			}
			b.ReportMetric(readPeakMiB(b, c.ListNodes(localcluster.RoleGateway)[0].PID()), "gateway-peak-MiB")
		})
	}
}

func readPeakMiB(b *testing.B, pid int) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(b, err)
	_, line, _ := bytes.Cut(status, []byte("VmHWM:"))
	var peakKiB float64
	_, err = fmt.Sscan(string(line), &peakKiB)
	require.NoError(b, err)
	return peakKiB / 1024
}

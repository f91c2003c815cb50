package client

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "example.com/vireo/api/vireov1"
)

// bulkCase is one of the cases that the tests of all SDKs share. Their file describes the fields.
type bulkCase struct {
	Name     string
	Requests []struct {
		Key, Payload, Type string
		PayloadCount       int  `json:"payload_count"`
		IsResend           bool `json:"is_resend"`
		Count              int
	}
	StatusCounts    [][2]any `json:"status_counts"`
	SubmissionCount int64    `json:"submission_count"`
	TimeoutMs       int      `json:"timeout_ms"`
	MaxBodyBytes    int      `json:"max_body_bytes"`
	IsRefusedWhole  bool     `json:"is_refused_whole"`
}

func (c *bulkCase) startGateway(t *testing.T) *scriptedGateway {
	var mutex sync.Mutex
	payloadsByKey := map[string]string{}
	return startGateway(t, func(call *pb.Call) *pb.Reply {
		mutex.Lock()
		defer mutex.Unlock()
		request := call.Request
		switch payload, isKnown := payloadsByKey[request.Key]; {
		case c.IsRefusedWhole:
			return newErrorReply(pb.Status_STATUS_REFUSED, pb.CodeUnavailable)
		case request.Type == "refused":
			return newErrorReply(pb.Status_STATUS_REFUSED, pb.CodeRateLimited)
		case request.Type == "down", request.Type == "recovering" && len(payloadsByKey) == 0:
			return newErrorReply(pb.Status_STATUS_UNKNOWN, pb.CodeUnavailable)
		case isKnown && payload != string(request.Payload):
			return newErrorReply(pb.Status_STATUS_ERROR, pb.CodeConflict)
		}
		payloadsByKey[strings.Clone(request.Key)] = string(request.Payload)
		return newAcceptedReply()
	}, grpc.MaxRecvMsgSize(cmp.Or(c.MaxBodyBytes, pb.MaxBulkBytes)))
}

func (c *bulkCase) listRequests() (requests []Request) {
	for _, item := range c.Requests {
		payload := strings.Repeat(cmp.Or(item.Payload, "a"), cmp.Or(item.PayloadCount, 1))
		for index := range cmp.Or(item.Count, 1) {
			request := Request{Stream: "s", Key: item.Key, Type: item.Type, Payload: []byte(payload), Resend: item.IsResend}
			if item.Count > 0 {
				request.Key += fmt.Sprint(index)
			}
			requests = append(requests, request)
		}
	}
	return requests
}

func TestBulkCasesOfAllSDKs(t *testing.T) {
	content, err := os.ReadFile("../api/testdata/bulk_cases.json")
	require.NoError(t, err)
	var file struct{ Cases []bulkCase }
	require.NoError(t, json.Unmarshal(content, &file))
	for _, test := range file.Cases {
		t.Run(test.Name, func(t *testing.T) {
			g, requests := test.startGateway(t), test.listRequests()
			answers, err := dialGateways(t, time.Duration(test.TimeoutMs)*time.Millisecond, g).SubmitMany(t.Context(), requests)
			require.NoError(t, err)
			var expected, actual []any
			for _, statusCount := range test.StatusCounts {
				expected = append(expected, slices.Repeat(statusCount[:1], int(statusCount[1].(float64)))...)
			}
			for index, answer := range answers {
				require.Equal(t, requests[index].Key, answer.Key)
				actual = append(actual, string(answer.Status))
			}
			require.Equal(t, expected, actual)
			if test.SubmissionCount > 0 {
				require.Equal(t, test.SubmissionCount, g.callCount.Load())
			}
		})
	}
}

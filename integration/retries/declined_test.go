package retries

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

func TestRequestThatAnAtMostOnceStageHasOnlyDeclinedNeedsNoFlagForItsRetry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "send, effect: at_most_once")
	c.breakStage("send", "not_started")
	answer := c.submit(client.Request{Stream: "mail", Key: "key", Deadline: time.Second})
	require.Equal(t, pb.CodeAttemptsExhausted, answer.Error.Code)
	require.False(t, c.listFailures(&pb.FailureFilter{Stream: "mail"})[0].AtMostOnceStarted)

	c.breakStage("send")
	request := selectStream("mail")
	request.DeadlineUs = time.Minute.Microseconds()
	require.Equal(t, map[string]int{"": 1}, c.retry(request))
	require.Equal(t, pb.CodeStageError, c.readGeneration("mail", "key", 2).Error.Code)
	request.Filter.Generation = 2
	require.Equal(t, map[string]int{pb.CodeAtMostOnceStarted: 1}, c.retry(request), "this attempt has started")
}

func TestDeclinedRetryKeepsTheStartOfAnEarlierGeneration(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "send, effect: at_most_once", "file, effect: none")
	c.breakStage("send")
	c.submitFailing("mail", "key")
	request := selectStream("mail")
	retryWithFlag := func(deadline time.Duration, expectedCode string) {
		request.RepeatAtMostOnce, request.DeadlineUs = true, deadline.Microseconds()
		require.Equal(t, map[string]int{"": 1}, c.retry(request))
		request.RepeatAtMostOnce, request.Filter.Generation = false, max(request.Filter.Generation, 1)+1
		require.Equal(t, expectedCode, c.readGeneration("mail", "key", request.Filter.Generation).Error.Code)
	}
	c.breakStage("send", "not_started")
	retryWithFlag(2*time.Second, pb.CodeAttemptsExhausted)
	require.Equal(t, map[string]int{pb.CodeAtMostOnceStarted: 1}, c.retry(request))

	c.repairStage("send")
	c.breakStage("file")
	retryWithFlag(time.Minute, pb.CodeStageError)
	require.Equal(t, map[string]int{"": 1}, c.retry(request), "the retry resumes after that stage")
}

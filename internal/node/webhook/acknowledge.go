package webhook

import (
	"context"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
)

// The timeout of a call that parks doubles from minParkingTimeout to maxParkingTimeout while no message is parked or delivered.
const minParkingTimeout, maxParkingTimeout = 5 * time.Second, 30 * time.Second

// acknowledgement moves a sink to endOffset, and parks the rejected messages before that. The cell may have no room
// for them until the sink has moved, so a message whose parking times out is sent again.
type acknowledgement struct {
	// replay makes those attempts.
	replay *replay
	// feed is the outcome feed or the parked feed, and status its status after the previous acknowledgement.
	feed      client.Feed
	status    *pb.FeedStatus
	endOffset uint64
	// rejections lists, in order, each message before endOffset that is neither delivered nor parked.
	rejections []*pb.Rejection
	// onParked is called after each call that may have parked a message.
	onParked func()

	deliveredCount uint64
}

func (a *acknowledgement) run(ctx context.Context) error {
	for timeout, hasTimedOut := minParkingTimeout, false; len(a.rejections) > 0; {
		previousCount := len(a.rejections)
		parkedCount := a.countNextRejections(hasTimedOut)
		callContext, cancel := context.WithTimeout(ctx, timeout)
		err := a.advanceSink(callContext, parkedCount)
		isTimeout := callContext.Err() != nil && ctx.Err() == nil
		cancel()
		if err != nil && isTimeout {
			hasTimedOut = true
			err = a.resendMessages(ctx)
		}
		if err != nil || len(a.rejections) == 0 {
			return err
		}
		if timeout = min(2*timeout, maxParkingTimeout); len(a.rejections) < previousCount {
			timeout = minParkingTimeout
		}
	}
	return a.advanceSink(ctx, 0)
}

// countNextRejections returns how many rejections the next call parks. If isMinimal, the
// call ends at the first delivered message, since passing that one can free space.
func (a *acknowledgement) countNextRejections(isMinimal bool) int {
	count := min(len(a.rejections), pb.MaxRejectionsPerCall)
	for index := 1; isMinimal && index < count; index++ {
		if a.rejections[index].Offset > a.rejections[index-1].Offset+1 {
			return index
		}
	}
	return count
}

// advanceSink parks the first parkedCount rejections, and moves the sink to the next one or to endOffset.
func (a *acknowledgement) advanceSink(ctx context.Context, parkedCount int) error {
	name, offset := a.replay.receiver.options.Name, a.endOffset
	if parkedCount < len(a.rejections) {
		offset = a.rejections[parkedCount].Offset
	}
	previousOffset := a.status.FindSink(name).GetOffset()
	feed, err := a.feed.WithPreviousOffset(previousOffset).AcknowledgeSink(ctx, a.status.ClusterId, name, offset, a.rejections[:parkedCount]...)
	if err != nil {
		return err
	}
	a.status = feed
	// The sink is beyond offset if a call has committed after its timeout.
	for len(a.rejections) > 0 && a.rejections[0].Offset < feed.FindSink(name).GetOffset() {
		a.rejections = a.rejections[1:]
		a.onParked()
	}
	return nil
}

// resendMessages sends the rejected messages until one fails again, and moves the sink to that one, which needs no disk space.
func (a *acknowledgement) resendMessages(ctx context.Context) error {
	for hasFailure := false; ; {
		err := a.advanceSink(ctx, 0)
		if err != nil || hasFailure || len(a.rejections) == 0 {
			return err
		}
		messages, err := a.readRejectedMessages(ctx)
		if err == nil {
			err = a.replay.postMessages(ctx, messages)
		}
		if err != nil || len(messages) == 0 {
			return err
		}
		var failures []*pb.Rejection
		for _, m := range messages {
			if m.rejection == nil {
				a.deliveredCount++
			} else {
				failures = append(failures, m.rejection)
			}
		}
		a.rejections, hasFailure = slices.Concat(failures, a.rejections[len(messages):]), len(failures) > 0
	}
}

// readRejectedMessages returns the messages of a prefix of rejections, which is empty in a gap of the feed.
func (a *acknowledgement) readRejectedMessages(ctx context.Context) (messages []*message, _ error) {
	page, _, err := a.replay.receiver.readMessages(ctx, a.feed, a.status, a.rejections[0].Offset)
	for _, m := range page {
		if index := len(messages); index < a.countNextRejections(false) && m.offset == a.rejections[index].Offset {
			m.rejection = a.rejections[index]
			messages = append(messages, m)
		}
	}
	return messages, err
}

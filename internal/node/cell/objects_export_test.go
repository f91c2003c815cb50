package cell

import "time"

// CountRecordsBehindFence handles the submissions that send causes, and then a sweep's fence, in one pass of
// the leader's loop. It returns the number of their records that are in no entry up to the fence's.
func (n *Node) CountRecordsBehindFence(send func()) (int, error) {
	l, isBlocked, resume, counts := n.leader.Load(), make(chan struct{}), make(chan struct{}), make(chan int, 1)
	go l.post(func() { close(isBlocked); <-resume })
	<-isBlocked
	send()
	for len(l.submissionSlots) == 0 {
		time.Sleep(time.Millisecond)
	}
	// A wait that is too short for a post can only hide records.
	time.Sleep(50 * time.Millisecond)
	time.AfterFunc(50*time.Millisecond, func() {
		l.post(func() {
			output := l.core.TakeOutput(l.now)
			if l.minUploadIndex > 0 {
				counts <- len(output.Records)
			}
			close(counts)
			l.carryOut(output)
		})
		close(resume)
	})
	_, err := l.commitMinUploadIndex(1)
	return <-counts, err
}

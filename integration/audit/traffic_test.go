package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/client"
)

const (
	maxSessions = 1024
	// failLateSessionInterval is the number of sessions of the other streams for each one of streamBulkFailLate.
	failLateSessionInterval = 4
)

// session is one client's use of one key.
type session struct {
	*harness
	random   *rand.Rand
	name     keyName
	document document
}

// runTraffic starts sessions at rate per second until ctx ends, and waits for them.
func (h *harness) runTraffic(ctx context.Context, sdk *client.Client, random *rand.Rand, stageCount, rate int) {
	var sessions, failLateSessions errgroup.Group
	sessions.SetLimit(maxSessions)
	failLateSessions.SetLimit(maxSessions / failLateSessionInterval)
	ticker := time.NewTicker(time.Second / time.Duration(rate))
	defer ticker.Stop()
	for index := 0; ctx.Err() == nil; index++ {
		h.waitWhileIdle()
		seed := random.Uint64()
		s := session{harness: h, random: rand.New(rand.NewPCG(seed, 0)), document: drawDocument(random, stageCount)}
		if h.getRecord().hasAborts && s.document.Stage+skipDistance < stageCount && index%5 == 0 {
			s.document.Behaviour = behaviourSkip
			if h.setup.initialStages != nil {
				s.document.Stage = skipSource
			}
		}
		s.name.stream = drawElement(random, streamBulk, streamBulk, streamUrgent, streamUrgent, streamExpiring, streamCapped)
		s.name.key = fmt.Sprintf("ключ/%d ?#%%", index)
		sessions.TryGo(func() error {
			s.run(ctx, sdk)
			return nil
		})
		if h.setup.hasAborts && index%failLateSessionInterval == 0 {
			// It draws nothing from random, so it does not change the other streams' sessions.
			added := session{harness: h, random: rand.New(rand.NewPCG(seed, 1)), name: keyName{streamBulkFailLate, fmt.Sprint("fail-late-", index)}}
			added.document = document{Nonce: seed, Behaviour: behaviourNormal}
			failLateSessions.TryGo(func() error {
				added.run(ctx, sdk)
				return nil
			})
		}
		<-ticker.C
	}
	_, _ = sessions.Wait(), failLateSessions.Wait() // no session returns an error
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawDocument(random *rand.Rand, stageCount int) document {
	d := document{Nonce: random.Uint64(), Behaviour: behaviourNormal, Stage: random.IntN(stageCount)}
	switch percentile := random.IntN(100); {
	case percentile < 2:
		d.Behaviour = drawElement(random, behaviourSlow, behaviourPoison, behaviourRetryable)
	case percentile < 12:
		d.Behaviour = drawElement(random, behaviourFinal, behaviourPermanent)
	}
	return d
}

func (s session) run(ctx context.Context, sdk *client.Client) {
	payload, other := s.document.encode(), s.document
	other.Nonce++
	startedAt := s.getTime()
	if s.getRecord().hasAborts && s.random.IntN(3) == 0 {
		s.submitHTTP(ctx, s.name, payload, "wait=accept")
		s.sendHTTP(attempt{keyName: s.name, isGet: true, isCancel: true}, "")
	}
	switch s.random.IntN(8) {
	case 0:
		s.sendBadInput()
	case 1, 2:
		s.submitSDK(sdk, s.name, payload)
	case 3: // duplicates and a conflict race each other
		var racers sync.WaitGroup
		racers.Go(func() { s.submitHTTP(ctx, s.name, payload, "wait=accept") })
		racers.Go(func() { s.submitHTTP(ctx, s.name, other.encode(), "") })
		racers.Go(func() { s.submitSDK(sdk, s.name, payload) })
		racers.Wait()
	default:
		s.submitHTTP(ctx, s.name, payload, drawElement(s.random, "", "wait=accept"))
	}
	// The pauses reach across the next fault and across the short retention.
	for range s.random.IntN(4) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(drawElement(s.random, 0, time.Duration(s.random.Int64N(int64(2*shortRetention))))):
		}
		s.waitWhileIdle()
		if s.random.IntN(3) == 0 {
			s.submitHTTP(ctx, s.name, drawElement(s.random, payload, other.encode()), "")
		} else {
			read := attempt{keyName: s.name, isGet: true, isMarked: s.random.IntN(2) == 0}
			read.elapsed = time.Duration(s.random.Int64N(int64(2 * getDeadline(s.name.stream))))
			s.sendHTTP(read, drawElement(s.random, "", "wait=outcome"))
		}
		if s.name.stream == streamExpiring {
			s.resendHTTP(attempt{keyName: s.name, payload: payload, firstSentAt: startedAt, followsAnswer: true}, "")
		}
	}
}

func (s session) sendBadInput() {
	a, query := attempt{keyName: s.name, payload: s.document.encode(), expectedCode: "invalid_request"}, ""
	switch s.random.IntN(8) {
	case 0:
		a.payload, a.expectedCode = strings.Repeat("x", 256<<10+1), "payload_too_large"
	case 1:
		a.stream, a.expectedCode = "absent", "unknown_stream"
	case 2:
		a.key = strings.Repeat("k", 257)
	default:
		query = drawElement(s.random, "size_bytes=-1", "deadline_ms=0", "deadline_ms=NaN", "wait=never", "dedline_ms=5", "type=%ff")
	}
	s.sendHTTP(a, query)
}

package admission

import (
	"testing"
	"time"
)

// floodWindow offers unlimited 256 KiB payloads to a link that carries
// getRate(now) of them a second, and counts the outcomes of the last 20 of 30 s.
func floodWindow(deadline time.Duration, getRate func(now time.Duration) float64) (onTimeCount, lateCount int) {
	window, transit := newPayloadWindow(), newTransitMeter()
	var queue []Ticket
	var credit float64
	for now := time.Duration(0); now < 30*time.Second; now += DemandInterval {
		for room := window.updateAvailableBytes(now); room > 0; room -= 256 << 10 {
			queue = append(queue, Ticket{addedAt: now, payload: window.add(deadline, 256<<10)})
		}
		finishedAt := now + DemandInterval
		for credit += getRate(now) * DemandInterval.Seconds(); credit >= 1 && len(queue) > 0; credit, queue = credit-1, queue[1:] {
			window.remove(transit.observeRequest(finishedAt, 0, finishedAt-queue[0].addedAt, transit.getRoute(1)), queue[0].payload)
			switch {
			case now < 10*time.Second:
			case finishedAt > queue[0].addedAt+deadline:
				lateCount++
			default:
				onTimeCount++
			}
		}
		credit = min(credit, 1)
	}
	return onTimeCount, lateCount
}

func TestLargePayloadsFillThePlatformWithoutLateness(t *testing.T) {
	for name, test := range map[string]struct {
		deadline               time.Duration
		initialRate, finalRate float64
	}{
		"slow platform, tight deadline": {150 * time.Millisecond, 200, 200},
		"slow platform, long deadline":  {2 * time.Second, 50, 50},
		"fast platform":                 {time.Second, 20_000, 20_000},
		"platform that slows down":      {time.Second, 2000, 200},
		"platform that had stalled":     {time.Second, 1, 1000},
	} {
		onTimeCount, lateCount := floodWindow(test.deadline, func(now time.Duration) float64 {
			if now < 5*time.Second {
				return test.initialRate
			}
			return test.finalRate
		})
		if capacity := 20 * test.finalRate; float64(onTimeCount) < 0.9*capacity || lateCount > onTimeCount/100 {
			t.Errorf("%s: %d on time and %d late, expected about %.0f and under 1%%", name, onTimeCount, lateCount, capacity)
		}
	}
}

func TestSmallPayloadsAreOutsideTheWindow(t *testing.T) {
	window := newPayloadWindow()
	window.remove(time.Hour, window.add(time.Second, largePayloadBytes-1))
	window.add(time.Second, largePayloadBytes-1)
	if room := window.updateAvailableBytes(time.Hour); room != initialWindowBytes {
		t.Errorf("the room is %v, expected %d", room, initialWindowBytes)
	}
}

func TestTimeInStagesDoesNotShrinkTheWindow(t *testing.T) {
	const stageTime, requestsPerInterval = 900 * time.Millisecond, 20
	window := newPayloadWindow()
	var queue []Ticket
	for now := time.Duration(0); now < 20*time.Second; now += DemandInterval {
		for ; len(queue) > 0 && now-queue[0].addedAt > stageTime; queue = queue[1:] {
			window.remove(now-queue[0].addedAt-stageTime, queue[0].payload)
		}
		room := window.updateAvailableBytes(now)
		if now > 10*time.Second && room < requestsPerInterval*64<<10 {
			t.Fatalf("at %v the room is %v bytes, expected enough for %d requests", now, room, requestsPerInterval)
		}
		for range min(requestsPerInterval, int(room)>>16) {
			queue = append(queue, Ticket{addedAt: now, payload: window.add(time.Second, 64<<10)})
		}
	}
}

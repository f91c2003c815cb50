package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	minReconnectDelay = 20 * time.Millisecond
	maxReconnectDelay = time.Second
	// maxAdditionDelay is shorter, because the added node may already dispatch the stage.
	maxAdditionDelay = 200 * time.Millisecond
	// An optional peer, such as a new leader, has other work, which 750 handshakes in maxAdditionDelay make late.
	maxOptionalDelay = 3 * time.Second
	// A worker needs one answer to find the shards. So it dials its first addresses in random order,
	// seedInterval apart, or all at once after a failure.
	seedInterval, maxSeedIntervals = time.Second, 2
)

// ServeFunc uses link until it fails or ctx is cancelled. The PeerSet closes
// link when ctx is cancelled and when the function returns.
type ServeFunc func(ctx context.Context, address string, link *Link) error

// PeerSet keeps one link to each of a changing set of nodes.
type PeerSet struct {
	// IsOptional may be set before Run. It reports whether the link to an added address can wait.
	IsOptional func(address string) bool
	// IsShard may be set before Run. It reports whether one of the first addresses has turned out to dispatch, which ends the wait for its turn.
	IsShard func(address string) bool

	dialer  Dialer
	channel Channel
	serve   ServeFunc
	logger  *slog.Logger
	changed chan struct{}
	// failed is closed by markFailed, once a dial or a link has failed.
	failed     chan struct{}
	markFailed func()
	// linkedNames, if set, has the address of each linked log node by its name. It keeps a second address of a node from getting a link.
	linkedNames *sync.Map

	mutex     sync.Mutex
	addresses []string
}

// NewPeerSet returns a set that connects to addresses once Run is called.
func NewPeerSet(dialer Dialer, channel Channel, addresses []string, serve ServeFunc, logger *slog.Logger) *PeerSet {
	set := &PeerSet{dialer: dialer, channel: channel, serve: serve, logger: logger, changed: make(chan struct{}, 1), failed: make(chan struct{})}
	set.markFailed = sync.OnceFunc(func() { close(set.failed) })
	set.SetAddresses(addresses)
	return set
}

// SetAddresses replaces the peers; links to those that remain are unaffected.
// It never blocks. An empty list is ignored, since no peer could correct it.
func (set *PeerSet) SetAddresses(addresses []string) {
	if len(addresses) == 0 {
		return
	}
	set.mutex.Lock()
	set.addresses = slices.Clone(addresses)
	set.mutex.Unlock()
	select {
	case set.changed <- struct{}{}:
	default:
	}
}

// Run returns once ctx is cancelled and every ServeFunc has returned.
func (set *PeerSet) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	cancels := make(map[string]context.CancelFunc)
	for {
		select {
		case <-ctx.Done():
			return
		case <-set.changed:
		}
		set.mutex.Lock()
		addresses := set.addresses
		set.mutex.Unlock()
		for address, cancel := range cancels {
			if !slices.Contains(addresses, address) {
				cancel()
				delete(cancels, address)
			}
		}
		isAddition := len(cancels) > 0
		for order, index := range rand.Perm(len(addresses)) {
			address := addresses[index]
			if cancels[address] != nil {
				continue
			}
			peerContext, cancel := context.WithCancel(ctx)
			cancels[address] = cancel
			goroutines.Go(func() {
				switch {
				case !set.spreadsDials():
				case isAddition:
					set.waitBeforeFirstDial(peerContext, address)
				default:
					set.waitForSeedTurn(peerContext, address, order)
				}
				set.maintainLink(peerContext, address)
			})
		}
	}
}

// A node that has just become a shard has no traffic yet, so hundreds of workers
// dial it at random times. All their handshakes at once take
// seconds of CPU time, which delays any leader on the same machines.
func (set *PeerSet) spreadsDials() bool { return set.channel == ChannelWorker }

// sleepUnlessCancelled reports whether duration passed before ctx ended.
func sleepUnlessCancelled(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (set *PeerSet) waitBeforeFirstDial(ctx context.Context, address string) {
	remaining := rand.N(maxOptionalDelay)
	for step := remaining % maxAdditionDelay; sleepUnlessCancelled(ctx, step); step = maxAdditionDelay {
		remaining -= step
		if remaining == 0 || set.IsOptional == nil || !set.IsOptional(address) {
			return
		}
	}
}

func (set *PeerSet) waitForSeedTurn(ctx context.Context, address string, order int) {
	turn := time.After(time.Duration(min(order, maxSeedIntervals)) * seedInterval)
	for step := rand.N(maxAdditionDelay); ; step = maxAdditionDelay {
		select {
		case <-ctx.Done():
		case <-set.failed:
		case <-turn:
		case <-time.After(step):
			if set.IsShard == nil || !set.IsShard(address) {
				continue
			}
		}
		return
	}
}

func (set *PeerSet) maintainLink(ctx context.Context, address string) {
	delay := minReconnectDelay
	var hasWarned, hasLasted, wasOtherHistory bool
	for ctx.Err() == nil {
		startTime := time.Now()
		isConnected, err := set.serveLink(ctx, address)
		if ctx.Err() != nil {
			return
		}
		set.markFailed()
		// Only a link that lasted resets the backoff: a peer that accepts and
		// closes at once must not be redialled in a tight loop.
		if isConnected && time.Since(startTime) > maxReconnectDelay {
			delay, hasWarned, hasLasted = minReconnectDelay, false, true
		} else if hasLasted && set.spreadsDials() && errors.Is(err, syscall.ECONNREFUSED) {
			delay = maxReconnectDelay // the process has ended
		} else if set.spreadsDials() && time.Since(startTime) > maxReconnectDelay {
			delay = maxReconnectDelay // a handshake has timed out, probably among many
		}
		// A peer that is down is routine. Anything else, such as a rejected
		// certificate, is reported once per outage.
		level, isOtherHistory := slog.LevelDebug, errors.Is(err, ErrOtherHistory)
		if !hasWarned && !errors.Is(err, syscall.ECONNREFUSED) || isOtherHistory && !wasOtherHistory {
			level, hasWarned = slog.LevelWarn, true
		}
		wasOtherHistory = isOtherHistory
		set.logger.Log(ctx, level, "a link is down", "channel", set.channel, "address", address, "error", err)
		if !sleepUnlessCancelled(ctx, delay/2+rand.N(delay/2)) {
			return
		}
		delay = min(2*delay, maxReconnectDelay)
	}
}

func (set *PeerSet) serveLink(ctx context.Context, address string) (isConnected bool, err error) {
	connection, greeting, err := set.dialer.openChannel(ctx, address, set.channel)
	if err != nil {
		return false, err
	}
	if name := greeting.LogNode.GetName(); name != "" && set.linkedNames != nil {
		if linkedAddress, isLinked := set.linkedNames.LoadOrStore(name, address); isLinked {
			return false, errors.Join(fmt.Errorf("log node %q is already linked at %s", name, linkedAddress), connection.Close())
		}
		defer set.linkedNames.Delete(name)
	}
	link := NewLink(connection)
	defer link.Close()
	if set.channel == ChannelWorker {
		link.shareTicks()
	}
	ctx, cancel := set.dialer.watchHistory(ctx, greeting.LogNode)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = link.Close() })()
	return true, set.serve(ctx, address, link)
}

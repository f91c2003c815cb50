package goruntime

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/shirou/gopsutil/v4/mem"
)

// SharedMachineVariable tells a node that other nodes run on its machine, if it is not empty in the environment.
const SharedMachineVariable = "VIREO_SHARED_MACHINE"

// A default heap is at most 1/memoryLimitDivisor of a container's memory limit.
const memoryLimitDivisor = 4

// Profile holds the runtime settings of one role of node. The measurements are in journal/runtime-defaults.md.
type Profile struct {
	maxThreads, hugePageBytes int
	// A node with a machine to itself spends CPU and memory on its tail latency.
	dedicated, shared budget
}

type budget struct {
	// minThreads is as in followLoad.
	minThreads int
	// The heap is heapBytesPerRate for each reserved request/s, up to maxHeapBytes and 1/memoryDivisor of the available memory.
	heapBytesPerRate, maxHeapBytes, memoryDivisor float64
}

// NewLogProfile returns the profile of a log node. Its heap holds 30 s of a leader's garbage, or 3 s on a shared
// machine. Its fewest threads leave most cores to the kernel's network work, and its heap most memory to the index.
func NewLogProfile() Profile {
	return Profile{
		maxThreads: 10, hugePageBytes: 3 << 30,
		dedicated: budget{minThreads: max(runtime.NumCPU()*3/8, 3), heapBytesPerRate: 256 << 10, maxHeapBytes: 4 << 30, memoryDivisor: 6},
		shared:    budget{minThreads: 4, heapBytesPerRate: 24 << 10, maxHeapBytes: 2 << 30, memoryDivisor: 16},
	}
}

// NewDispatcherProfile returns the profile of a dispatcher, which has one busy thread for its core and others for its links.
func NewDispatcherProfile() Profile {
	return Profile{
		maxThreads: 4, hugePageBytes: 512 << 20,
		dedicated: budget{minThreads: 2, heapBytesPerRate: 64 << 10, maxHeapBytes: 4 << 30, memoryDivisor: 4},
		shared:    budget{minThreads: 1, heapBytesPerRate: 8 << 10, maxHeapBytes: 2 << 30, memoryDivisor: 16},
	}
}

// NewGatewayProfile returns the profile of a gateway. It has no huge pages: its heap grows when a flood
// begins, and the first touch of one can take 30 ms, which is longer than a refusal may.
func NewGatewayProfile() Profile {
	return Profile{
		maxThreads: 6,
		dedicated:  budget{minThreads: 1, heapBytesPerRate: 32 << 10, maxHeapBytes: 2 << 30, memoryDivisor: 4},
		shared:     budget{minThreads: 1, heapBytesPerRate: 4 << 10, maxHeapBytes: 512 << 20, memoryDivisor: 16},
	}
}

// ComputeNeededMemory returns the bytes that a dedicated machine needs for the whole default heap at reservedRate.
func (p Profile) ComputeNeededMemory(reservedRate float64) float64 {
	return p.dedicated.memoryDivisor * p.dedicated.computeFullHeap(reservedRate)
}

func (b budget) computeFullHeap(reservedRate float64) float64 {
	return min(reservedRate*b.heapBytesPerRate, b.maxHeapBytes)
}

func (b budget) computeHeapBytes(reservedRate float64, memory memoryStatus) int {
	return int(min(b.computeFullHeap(reservedRate), float64(memory.availableBytes)/b.memoryDivisor, float64(memory.limitBytes)/memoryLimitDivisor))
}

// selectBudget counts a pod without a memory limit as shared, since it sees the memory of its neighbours.
func (p Profile) selectBudget(memory memoryStatus) budget {
	isUnlimitedPod := os.Getenv("KUBERNETES_SERVICE_HOST") != "" && memory.limitBytes >= memory.totalBytes
	if isUnlimitedPod || os.Getenv(SharedMachineVariable) != "" {
		return p.shared
	}
	return p.dedicated
}

// Tuner applies a Profile to this process.
type Tuner struct {
	budget       budget
	hasFixedHeap bool
	request      *threadRequest
	// isAdjusted means that reserveHeap has run. bufferBytes is the last result of the argument of DiscountBuffers.
	isAdjusted  bool
	bufferBytes atomic.Int64
}

// DiscountBuffers follows Run, and returns when ctx ends. getBufferBytes tells the part of the heap that is
// long-lived and has no pointers. It costs a collection nothing, so it gets no room for garbage.
func (t *Tuner) DiscountBuffers(ctx context.Context, getBufferBytes func() int64) {
	for ticker := time.Tick(time.Second); ctx.Err() == nil; {
		t.bufferBytes.Store(getBufferBytes())
		if t.bufferBytes.Load() > 0 && !t.isAdjusted {
			t.reserveHeap(ctx, 0, nil)
		}
		select {
		case <-ctx.Done():
		case <-ticker:
		}
	}
}

func (t *Tuner) reserveHeap(ctx context.Context, sizeBytes int, canGrow func() bool) {
	t.isAdjusted = true
	reserveHeap(ctx, sizeBytes, canGrow, &t.bufferBytes)
}

// RequestThreads precedes work that does not block, which on one thread delays all other work by up to 20 ms.
// The process then has all of its threads for at least a second.
func (t *Tuner) RequestThreads() { t.request.send() }

// Apply is called before the node serves. It reserves heapBytes at once, or leaves the default heap to Run if that is nil.
func (p Profile) Apply(ctx context.Context, heapBytes *int) *Tuner {
	Tune(p.maxThreads, p.hugePageBytes)
	tuner := &Tuner{budget: p.selectBudget(readMemoryStatus(ctx)), hasFixedHeap: heapBytes != nil, request: newThreadRequest()}
	if heapBytes != nil && *heapBytes > 0 {
		tuner.reserveHeap(ctx, *heapBytes, func() bool { return true })
	}
	return tuner
}

// TuneTemporarily limits the threads and reserves heapBytes in huge pages, for one phase of a process that is no node.
func TuneTemporarily(maxThreads, heapBytes int) (restore func()) {
	ctx, cancel := context.WithCancel(context.Background())
	threadCount := runtime.GOMAXPROCS(0)
	Profile{maxThreads: maxThreads, hugePageBytes: 2 * heapBytes}.Apply(ctx, &heapBytes)
	return func() {
		cancel()
		runtime.GOMAXPROCS(threadCount)
	}
}

// Run reserves the default heap once the reserved rate is known, and sets the thread count until
// ctx ends. isUrgent is as in followLoad, and may be nil.
func (t *Tuner) Run(ctx context.Context, waitForReservedRate func(context.Context) float64, isUrgent func() bool) {
	// The page faults of a reservation occupy a thread for up to 4 s per GiB.
	var isReserving atomic.Bool
	go followLoad(ctx, t.budget.minThreads, func() bool { return isUrgent != nil && isUrgent() || isReserving.Load() }, t.request)
	if t.hasFixedHeap {
		return
	}
	reservedRate := waitForReservedRate(ctx)
	memory := readMemoryStatus(ctx)
	if heapBytes := t.budget.computeHeapBytes(reservedRate, memory); heapBytes > 0 {
		isReserving.Store(true)
		// Nodes that start together on one machine have all seen the same available memory.
		t.reserveHeap(ctx, heapBytes, func() bool { return readMemoryStatus(ctx).availableBytes > memory.availableBytes/2 })
		isReserving.Store(false)
	}
}

// memoryStatus has the machine's memory, and the result of ReadMemoryLimit.
type memoryStatus struct {
	totalBytes, availableBytes, limitBytes uint64
}

// readMemoryStatus returns zeros, which reserve no heap, if the memory is unknown.
func readMemoryStatus(ctx context.Context) memoryStatus {
	machine, err := mem.VirtualMemoryWithContext(ctx)
	limitBytes, limitErr := ReadMemoryLimit()
	if err != nil || limitErr != nil {
		return memoryStatus{}
	}
	return memoryStatus{totalBytes: machine.Total, availableBytes: machine.Available, limitBytes: limitBytes}
}

// ReadMemoryLimit returns the machine's memory, or a container's limit if that is lower.
func ReadMemoryLimit() (limitBytes uint64, err error) {
	limitBytes, err = memlimit.FromSystem()
	if containerBytes, containerErr := memlimit.FromCgroup(); containerErr == nil {
		limitBytes = min(limitBytes, containerBytes)
	}
	return limitBytes, err
}

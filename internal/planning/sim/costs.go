package sim

import (
	"bytes"
	_ "embed" // for costs.json
	"encoding/json"
	"fmt"
	"time"
)

// measuredCosts is an output of `vireo bench calibrate`; see journal/platform-costs.md.
//
//go:embed costs.json
var measuredCosts []byte

// Cost is the CPU time of one role's processes, the kernel's included.
type Cost struct {
	// ProcessCores is what each process uses once it carries any traffic, mostly to wake up.
	ProcessCores float64 `json:"process_cores"`
	// The others are for each message that it sends or receives, and each item and KiB in one.
	MessageMicros float64 `json:"message_us"`
	ItemMicros    float64 `json:"item_us"`
	KiBMicros     float64 `json:"kib_us"`
	// LoopShare is the part of those three that the one event loop of a leader or a dispatcher
	// spends. The rest, such as garbage collection and the disk, runs in parallel.
	LoopShare float64 `json:"loop_share,omitempty"`
}

// Costs has the Cost of each role. The zero value is a platform that takes no CPU time.
type Costs struct {
	Leader     Cost `json:"leader"`
	Follower   Cost `json:"follower"`
	Dispatcher Cost `json:"dispatcher"`
	Gateway    Cost `json:"gateway"`
	Worker     Cost `json:"worker"`
}

// NewMeasuredCosts returns the costs of this release on one Intel Xeon machine.
func NewMeasuredCosts() Costs {
	costs, err := ParseCosts(measuredCosts)
	if err != nil {
		panic(err)
	}
	return costs
}

// ParseCosts reads the JSON encoding of Costs.
func ParseCosts(encoded []byte) (costs Costs, err error) {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&costs); err != nil {
		return costs, err
	}
	return costs, costs.validate()
}

// ListRoles returns the costs in the order of Usage.ListRoles.
func (c *Costs) ListRoles() []*Cost {
	return []*Cost{&c.Leader, &c.Follower, &c.Dispatcher, &c.Gateway, &c.Worker}
}

// Scale returns the costs on machines that take factor times as long.
func (c *Costs) Scale(factor float64) Costs {
	if factor == 0 {
		return Costs{}
	}
	scaled := *c
	for _, cost := range scaled.ListRoles() {
		*cost = Cost{factor * cost.ProcessCores, factor * cost.MessageMicros, factor * cost.ItemMicros, factor * cost.KiBMicros, cost.LoopShare}
	}
	return scaled
}

func (c *Costs) validate() error {
	const maxCost = 1e6
	for _, cost := range c.ListRoles() {
		for _, value := range []float64{cost.ProcessCores, cost.MessageMicros, cost.ItemMicros, cost.KiBMicros} {
			if !(value >= 0 && value <= maxCost) {
				return fmt.Errorf("a platform cost is %g, expected between 0 and %g", value, float64(maxCost))
			}
		}
		if !(cost.LoopShare >= 0 && cost.LoopShare <= 1) {
			return fmt.Errorf("loop_share is %g, expected between 0 and 1", cost.LoopShare)
		}
	}
	return nil
}

// ComputeCores returns the cores that activity keeps busy.
func (c *Cost) ComputeCores(activity Activity) float64 {
	return activity.Processes*c.ProcessCores + c.sumMicros(activity)/1e6
}

// ComputeLoopUtilization returns the share of the time that the event loop of one process is busy.
func (c *Cost) ComputeLoopUtilization(activity Activity) float64 {
	return c.LoopShare * c.sumMicros(activity) / 1e6
}

func (c *Cost) sumMicros(activity Activity) float64 {
	return activity.Messages*c.MessageMicros + activity.Items*c.ItemMicros + activity.Bytes/1024*c.KiBMicros
}

func convertMicros(micros float64) time.Duration {
	return time.Duration(micros * float64(time.Microsecond))
}

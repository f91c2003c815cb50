package main

import (
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"example.com/vireo/internal/planning/workload"
)

// autoscaleFlags are shared by `vireo sim` and `vireo bench`.
type autoscaleFlags struct {
	isEnabled  bool
	autoscaler workload.Autoscaler
}

func (f *autoscaleFlags) register(flags *pflag.FlagSet) {
	flags.BoolVar(&f.isEnabled, "autoscale", false, "after warm-up, resize the fleet to the desired replicas, and report replica-hours")
	flags.DurationVar(&f.autoscaler.Interval, "scaling-interval", 15*time.Second, "with --autoscale, the time between two decisions")
	flags.DurationVar(&f.autoscaler.StartDelay, "start-delay", time.Minute, "with --autoscale, the time that a new replica takes to start")
	flags.DurationVar(&f.autoscaler.StabilizationWindow, "scale-down-window", time.Minute, "with --autoscale, how long the largest desired count is kept")
}

// buildAutoscaler returns the zero value without --autoscale.
func (f *autoscaleFlags) buildAutoscaler() (workload.Autoscaler, error) {
	switch {
	case !f.isEnabled:
		return workload.Autoscaler{}, nil
	case f.autoscaler.Interval <= 0:
		return workload.Autoscaler{}, fmt.Errorf("--scaling-interval is %v, expected a positive duration", f.autoscaler.Interval)
	}
	return f.autoscaler, nil
}

package main

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/planning/sim"
	"example.com/vireo/internal/planning/workload"
)

const localDelays, sharedDelays, measuredCosts = "local", "shared", "measured"

const maxCostFactor = 100

const zonesUsage = "spread the nodes of each role over this `number` of zones, named a, b, c and so on"

// delayFlagNames are the flags that --delays sets.
var delayFlagNames = []string{"round-trip", "commit-delay", "jitter", "fixed-share", "host-spread", "host-interval", "slow-share", "worker-steal", "client-linger"}

// platformFlags fills a sim.Platform.
type platformFlags struct {
	flags       *pflag.FlagSet
	platform    *sim.Platform
	source      string
	costsSource string
	costFactor  float64
}

func addPlatformFlags(flags *pflag.FlagSet, platform *sim.Platform) *platformFlags {
	f := &platformFlags{flags: flags, platform: platform}
	flags.StringVar(&f.source, "delays", localDelays,
		"`source` of the delays: local for one machine, shared for VMs on shared hosts, or a file with the output of \"vireo status --json\"")
	flags.DurationVar(&platform.RoundTrip, "round-trip", platform.RoundTrip, "median network round trip between two nodes")
	flags.DurationVar(&platform.Commit, "commit-delay", platform.Commit, "median time to commit a log entry")
	flags.Float64Var(&platform.FixedShare, "fixed-share", platform.FixedShare, "`share` of those medians that does not vary")
	flags.Float64Var(&platform.Jitter, "jitter", platform.Jitter, "sigma of the log-normal factor on the rest of each network and commit delay")
	flags.Float64Var(&platform.HostSpread, "host-spread", platform.HostSpread,
		"sigma of a log-normal factor on delays that each machine keeps for --host-interval")
	flags.DurationVar(&platform.HostInterval, "host-interval", platform.HostInterval, "mean time between the changes of that factor; 0 for none")
	flags.Float64Var(&platform.SlowShare, "slow-share", platform.SlowShare,
		"`share` of the time that each machine spends in slow periods of 50 to 500ms")
	flags.Float64Var(&platform.WorkerSteal, "worker-steal", platform.WorkerSteal, "mean `share` by which busy hosts lengthen the handlers")
	flags.DurationVar(&platform.ClientLinger, "client-linger", platform.ClientLinger,
		"wait of a call, and of its outcome, to share a message between a client and a gateway")
	flags.DurationVar(&platform.BatchOverhead, "batch-overhead", platform.BatchOverhead, "a worker's own time per batch")
	flags.StringVar(&f.costsSource, "costs", measuredCosts,
		"`source` of the platform's CPU costs: measured for the built-in ones, or a file from \"vireo bench calibrate\"")
	flags.Float64Var(&f.costFactor, "cost-factor", 1,
		fmt.Sprintf("`factor` on those costs, 0 for a free platform; %g with --delays shared and the built-in costs", sim.SharedCostFactor))
	flags.Float64Var(&platform.LinkBytesPerSecond, "link-bytes-per-second", platform.LinkBytesPerSecond,
		"limit of each connection of a dispatcher; 0 for none")
	flags.IntVar(&platform.DispatcherCount, "dispatchers", 0, dispatchersUsage)
	flags.IntVar(&platform.GatewayCount, "gateways", platform.GatewayCount, "`number` of gateways")
	flags.IntVar(&platform.ZoneCount, "zones", 0, zonesUsage)
	flags.DurationVar(&platform.Failover, "failover", platform.Failover, "time without a leader after one is lost")
	flags.DurationVar(&platform.MaxPause, "max-pause", platform.MaxPause, "longest random pause of a log node or a dispatcher; 0 for none")
	flags.Float64Var(&platform.Congestion, "congestion", platform.Congestion,
		"share by which delays rise for 3s at a time, such as 1 for twice as long")
	flags.DurationVar(&platform.InterferenceInterval, "interference-interval", platform.InterferenceInterval,
		"mean time between pauses, and between periods of congestion")
	markAdvancedFlags(flags, delayFlagNames...)
	markAdvancedFlags(flags, "batch-overhead", "cost-factor", "link-bytes-per-second", "failover", "max-pause", "congestion", "interference-interval")
	return f
}

// apply completes the platform, and writes the delays on output unless they are the default.
func (f *platformFlags) apply(output io.Writer) (err error) {
	costs := sim.NewMeasuredCosts()
	if f.costsSource != measuredCosts {
		if costs, err = loadCosts(f.costsSource); err != nil {
			return fmt.Errorf(`--costs is %q, expected measured or a file from "vireo bench calibrate": %w`, f.costsSource, err)
		}
	} else if f.source == sharedDelays && !f.flags.Changed("cost-factor") {
		f.costFactor = sim.SharedCostFactor
	}
	if !f.flags.Changed("gateways") {
		f.platform.GatewayCount = max(f.platform.GatewayCount, min(f.platform.ZoneCount, workload.MaxZoneCount))
	}
	if !(f.costFactor >= 0 && f.costFactor <= maxCostFactor) {
		return fmt.Errorf("--cost-factor is %g, expected between 0 and %d", f.costFactor, maxCostFactor)
	}
	f.platform.Costs = costs.Scale(f.costFactor)
	return f.applyDelays(output)
}

func loadCosts(path string) (sim.Costs, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return sim.Costs{}, err
	}
	return sim.ParseCosts(encoded)
}

// applyDelays lets --delays fill the flags that are not set, and writes the result on output.
func (f *platformFlags) applyDelays(output io.Writer) error {
	if f.source == localDelays {
		return nil
	}
	loaded, err := f.loadDelays()
	if err != nil {
		return fmt.Errorf(`--delays is %q, expected local, shared or the output of "vireo status --json" under load: %w`, f.source, err)
	}
	loadedFlags := addPlatformFlags(new(pflag.FlagSet), &loaded).flags
	var settings []string
	for _, name := range delayFlagNames {
		flag := f.flags.Lookup(name)
		if !flag.Changed {
			err = flag.Value.Set(loadedFlags.Lookup(name).Value.String())
		}
		if err != nil {
			return err
		}
		settings = append(settings, "--"+name, flag.Value.String())
	}
	_, err = fmt.Fprintf(output, "Delays: %s\n", strings.Join(settings, " "))
	return err
}

func (f *platformFlags) loadDelays() (sim.Platform, error) {
	if f.source == sharedDelays {
		return sim.NewSharedPlatform(), nil
	}
	encoded, err := os.ReadFile(f.source)
	if err != nil {
		return sim.Platform{}, err
	}
	cells, err := control.ParseStatusJSON(encoded)
	if err != nil {
		return sim.Platform{}, err
	}
	return sim.FitPlatform(cells)
}

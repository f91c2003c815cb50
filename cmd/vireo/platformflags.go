package main

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/planning/sim"
)

const localDelays, sharedDelays = "local", "shared"

// platformFlags fills a sim.Platform.
type platformFlags struct {
	flags    *pflag.FlagSet
	platform *sim.Platform
	source   string
}

func addPlatformFlags(flags *pflag.FlagSet, platform *sim.Platform) *platformFlags {
	f := &platformFlags{flags: flags, platform: platform}
	flags.StringVar(&f.source, "delays", localDelays,
		"`source` of the delays: local for one machine, shared for VMs on shared hosts, or a file with the output of \"vireo status --json\"")
	flags.DurationVar(&platform.RoundTrip, "round-trip", platform.RoundTrip, "median network round trip between two nodes")
	flags.DurationVar(&platform.Commit, "commit-delay", platform.Commit, "median time to commit a log entry")
	flags.Float64Var(&platform.Jitter, "jitter", platform.Jitter, "sigma of the log-normal factor on network and commit delays")
	flags.Float64Var(&platform.HostSpread, "host-spread", platform.HostSpread,
		"sigma of a log-normal factor on delays that each machine keeps for a run")
	flags.Float64Var(&platform.SlowShare, "slow-share", platform.SlowShare,
		"`share` of the time that each machine spends in slow periods of 50 to 500ms")
	flags.DurationVar(&platform.BatchOverhead, "batch-overhead", platform.BatchOverhead, "a worker's own time per batch")
	flags.DurationVar(&platform.MessageCost, "message-cost", platform.MessageCost, "a leader's or a dispatcher's time per message")
	flags.DurationVar(&platform.ItemCost, "item-cost", platform.ItemCost, "a leader's or a dispatcher's time per request in a message")
	flags.Float64Var(&platform.LinkBytesPerSecond, "link-bytes-per-second", platform.LinkBytesPerSecond,
		"limit of each connection of a dispatcher; 0 for none")
	flags.IntVar(&platform.DispatcherCount, "dispatchers", 0, dispatchersUsage)
	flags.IntVar(&platform.GatewayCount, "gateways", platform.GatewayCount, "`number` of gateways")
	flags.DurationVar(&platform.Failover, "failover", platform.Failover, "time without a leader after one is lost")
	flags.DurationVar(&platform.MaxPause, "max-pause", platform.MaxPause, "longest random pause of a log node or a dispatcher; 0 for none")
	flags.Float64Var(&platform.Congestion, "congestion", platform.Congestion,
		"share by which delays rise for 3s at a time, such as 1 for twice as long")
	flags.DurationVar(&platform.InterferenceInterval, "interference-interval", platform.InterferenceInterval,
		"mean time between pauses, and between periods of congestion")
	return f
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
	for _, name := range []string{"round-trip", "commit-delay", "jitter", "host-spread", "slow-share"} {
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

package config

import (
	"fmt"
	"slices"
	"strings"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
)

// Canary limits the workers of one version to a part of a stage's requests.
type Canary struct {
	Version string `yaml:"version,required"`
	// Share is 1 if it is absent, which needs Streams.
	Share   *float64 `yaml:"share"`
	Streams []string `yaml:"streams"`
}

func (canary *Canary) convert() *pb.Canary {
	if canary == nil {
		return nil
	}
	converted := &pb.Canary{Version: canary.Version, Share: 1, Streams: canary.Streams}
	if canary.Share != nil {
		converted.Share = *canary.Share
	}
	return converted
}

// validateCanaryKeys refuses the spellings that would select every request by accident.
func (v *validator) validateCanaryKeys(path string, canary *Canary) {
	if canary != nil {
		v.require(canary.Streams == nil || len(canary.Streams) > 0, path+".streams", "is empty; use share: 0 to select no request")
		v.require(canary.Share != nil || canary.Streams != nil, path, "needs share, streams or both")
	}
}

func (v *validator) validateCanaries(chain *pb.Chain, streamNames map[string]bool) {
	for index, stage := range chain.GetStages() {
		canary, path := stage.GetCanary(), fmt.Sprintf("stages[%d].canary", index)
		if canary == nil {
			continue
		}
		v.requireKnownFields(path, canary)
		v.requireName(path+".version", canary.Version, map[string]bool{})
		v.require(canary.Share >= 0 && canary.Share <= 1, path+".share", "is %v, expected 0 to 1", canary.Share)
		for position, name := range canary.Streams {
			v.require(streamNames[name], path+".streams", "stream %q does not exist", name)
			v.require(slices.Index(canary.Streams, name) == position, path+".streams", "%q is used twice", name)
		}
		v.require(scheduler.IsDeadlinePolicy(chain.GetPolicy()), path, "needs the policy %s", pb.DefaultPolicy)
	}
}

// restrictCanary returns canary if chain has its policy and streams. Otherwise it returns nil or one that selects no request.
func restrictCanary(canary *pb.Canary, chain *pb.Chain) *pb.Canary {
	if !scheduler.IsDeadlinePolicy(chain.GetPolicy()) {
		return nil
	}
	for _, name := range canary.GetStreams() {
		if !slices.ContainsFunc(chain.GetStreams(), func(stream *pb.Stream) bool { return stream.GetName() == name }) {
			return &pb.Canary{Version: canary.Version}
		}
	}
	return canary
}

func formatCanary(canary *pb.Canary) string {
	if canary == nil {
		return "none"
	}
	streams := ""
	if len(canary.Streams) > 0 {
		streams = ", streams: [" + strings.Join(canary.Streams, ", ") + "]"
	}
	return fmt.Sprintf("{version: %q, share: %v%s}", canary.Version, canary.Share, streams)
}

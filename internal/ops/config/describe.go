package config

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

// setting is a key of the cluster file with its value.
type setting struct {
	key   string
	value any
}

// ListChainChanges describes, one line each, how the policy, stages and streams
// changed, using the cluster file's keys. The change must be a valid one.
func ListChainChanges(before, after *pb.Chain) []string {
	changes := compareSettings("chain", listChainSettings(before), listChainSettings(after))
	if before.GetObjectStore() != nil {
		changes = append(changes, compareSettings(objectStoreKey, listObjectStoreSettings(before), listObjectStoreSettings(after))...)
	} else if after.GetObjectStore() != nil {
		changes = append(changes, "+ "+formatSettings(objectStoreKey, listObjectStoreSettings(after)))
	}
	changes = append(changes, listStageChanges(before, after)...)
	changes = append(changes, listCellChanges(before, after)...)
	for index, stream := range after.GetStreams() {
		subject, settings := fmt.Sprintf("stream %q", stream.GetName()), listStreamSettings(after, stream)
		if index < len(before.GetStreams()) {
			previous := listStreamSettings(before, before.Streams[index])
			if len(stream.Route)+len(before.Streams[index].Route) == 0 { // the line about the chain's stages covers its route
				previous = listStreamSettings(after, before.Streams[index])
			}
			changes = append(changes, compareSettings(subject, previous, settings)...)
			changes = append(changes, compareSettings(subject, listClassSettings(before.Streams[index]), listClassSettings(stream))...)
			changes = append(changes, listOptionChanges(subject, before.Streams[index], stream)...)
			continue
		}
		changes = append(changes, "+ "+formatSettings(subject, append(settings, listBackgroundSettings(stream)...)))
		changes = append(changes, listOptionChanges(subject, nil, stream)...)
	}
	return changes
}

func listStageChanges(before, after *pb.Chain) (changes []string) {
	for id, stage := range after.GetStages() {
		subject, settings := fmt.Sprintf("stage %q", stage.GetName()), listStageSettings(stage)
		switch {
		case id >= len(before.GetStages()):
			changes = append(changes, "+ "+formatStage(stage))
		case stage.Inactive && !before.Stages[id].Inactive:
			changes = append(changes, "- "+subject)
		default:
			changes = append(changes, compareSettings(subject, listStageSettings(before.Stages[id]), settings)...)
			changes = append(changes, compareSettings(subject, listSplitSettings(before.Stages[id]), listSplitSettings(stage))...)
			// It is not among the settings, since no cluster file has it.
			changes = append(changes, compareSettings(subject, []setting{{"held", before.Stages[id].Held}}, []setting{{"held", stage.Held}})...)
		}
	}
	listOrder := func(chain *pb.Chain) []setting { return []setting{{"stages", formatRoute(chain, nil)}} }
	return append(changes, compareSettings("chain", listOrder(before), listOrder(after))...)
}

// DescribeChain returns one line for each stage and stream, and one for a policy other than the default.
func DescribeChain(chain *pb.Chain) []string {
	var lines []string
	if cmp.Or(chain.GetPolicy(), pb.DefaultPolicy) != pb.DefaultPolicy {
		lines = append(lines, formatSettings("chain", listChainSettings(chain)))
	}
	if chain.GetObjectStore() != nil {
		lines = append(lines, formatSettings(objectStoreKey, listObjectStoreSettings(chain)))
	}
	for _, stage := range chain.GetStages() {
		lines = append(lines, formatStage(stage))
	}
	for _, stream := range chain.GetStreams() {
		settings := slices.Concat(listStreamSettings(chain, stream), listBackgroundSettings(stream), listOptionSettings(stream))
		lines = append(lines, formatSettings(fmt.Sprintf("stream %q", stream.GetName()), settings))
	}
	return lines
}

// formatSettings leaves out an empty list.
func formatStage(stage *pb.Stage) string {
	settings := listStageSettings(stage)
	if stage.GetSplit() != nil || stage.GetJoin() != nil {
		settings = append(settings, listSplitSettings(stage)...)
	}
	return formatSettings(fmt.Sprintf("stage %q", stage.GetName()), settings)
}

func formatSettings(subject string, settings []setting) string {
	var values []string
	for _, setting := range settings {
		if setting.value != "[]" && (setting.key != "ignores_payload" || setting.value != false) {
			values = append(values, fmt.Sprintf("%s %v", setting.key, setting.value))
		}
	}
	return subject + ": " + strings.Join(values, ", ")
}

func compareSettings(subject string, before, after []setting) (changes []string) {
	for index, setting := range after {
		if setting != before[index] {
			changes = append(changes, fmt.Sprintf("~ %s: %s %v -> %v", subject, setting.key, before[index].value, setting.value))
		}
	}
	return changes
}

func listChainSettings(chain *pb.Chain) []setting {
	return []setting{{"policy", cmp.Or(chain.GetPolicy(), pb.DefaultPolicy)}}
}

func listStageSettings(stage *pb.Stage) []setting {
	settings := []setting{
		{"effect", FormatEffect(stage.GetEffect())},
		{"max_batch", stage.GetMaxBatch()},
		{"timeout", time.Duration(stage.GetTimeoutUs()) * time.Microsecond},
		{"max_attempts", stage.GetMaxAttempts()},
		{"batch_by", "[" + strings.Join(stage.GetBatchBy(), ", ") + "]"},
		{"ignores_payload", stage.GetIgnoresPayload()},
		{"canary", formatCanary(stage.GetCanary())},
	}
	return settings
}

func listStreamSettings(chain *pb.Chain, stream *pb.Stream) []setting {
	var rateLimit any = unlimited
	if stream.GetMaxRate() > 0 {
		rateLimit = stream.GetMaxRate()
	}
	return []setting{
		{"deadline", time.Duration(stream.GetDeadlineUs()) * time.Microsecond},
		{"min_deadline", time.Duration(stream.GetMinDeadlineUs()) * time.Microsecond},
		{"reserved_rate", stream.GetReservedRate()},
		{"max_rate", rateLimit},
		{"retention", time.Duration(stream.GetRetentionUs()) * time.Microsecond},
		{"keep_failed", time.Duration(stream.GetKeepFailedUs()) * time.Microsecond},
		{"paused", stream.GetPaused()},
		{"outcome_feed", stream.GetOutcomeFeed()},
		{"fail_late", stream.GetFailLate()},
		{"route", formatRoute(chain, stream)},
	}
}

// formatRoute lists every stage for a stream without a route.
func formatRoute(chain *pb.Chain, stream *pb.Stream) string {
	var names []string
	for _, index := range route.ListRouteStages(chain, stream.GetRoute()) {
		names = append(names, strconv.Quote(chain.Stages[index].Name))
	}
	return "[" + strings.Join(names, ", ") + "]"
}

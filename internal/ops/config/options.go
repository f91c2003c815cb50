package config

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/optionheader"
)

func (v *validator) validateStreamOptions(path string, options []*pb.Option) {
	err := pb.CheckOptions(options)
	v.require(err == nil, path, "%v", err)
	for _, option := range options {
		v.requireKnownFields(path, option)
	}
}

func (v *validator) validateBatchBy(path string, names []string) {
	v.require(len(names) <= pb.MaxOptionCount, path, "has %d entries, limit is %d", len(names), pb.MaxOptionCount)
	for index, name := range names[:min(len(names), pb.MaxOptionCount)] {
		err := pb.CheckOptionName(name)
		v.require(err == nil, path, "%v", err)
		v.require(!slices.Contains(names[:index], name), path, "%q is listed twice", name)
	}
}

// validateOptionTargets checks the keys that pass options to a service which does not speak the batch protocol.
func (v *validator) validateOptionTargets(prefix string, service *Service) {
	validateMapping := func(path string, targets map[string]string, normalize func(string) string) {
		v.require(len(targets) == 0 || !service.IsBatchProtocol(), path, "applies only to the protocols document and inference")
		seen := map[string]bool{}
		for _, name := range slices.Sorted(maps.Keys(targets)) {
			err, target := pb.CheckOptionName(name), normalize(targets[name])
			v.require(err == nil, path, "%v", err)
			v.require(target != "" && !seen[target], path, "option %q is sent as %q, expected a name that no other option has", name, targets[name])
			seen[target] = true
		}
	}
	validateMapping(prefix+"option_parameters", service.OptionParameters, func(name string) string { return name })
	validateMapping(prefix+"option_headers", service.OptionHeaders, strings.ToLower)
	reserved := append(listComputedHeaders(), "connection", "transfer-encoding", strings.ToLower(optionheader.Name))
	for _, header := range slices.Sorted(maps.Values(service.OptionHeaders)) {
		v.require(httpguts.ValidHeaderFieldName(header), prefix+"option_headers", "%q is not a header name", header)
		v.require(!slices.Contains(reserved, strings.ToLower(header)), prefix+"option_headers", "%q cannot be set by an option", header)
	}
}

// listOptionChanges leaves the values out, because its result is logged.
func listOptionChanges(subject string, before, after *pb.Stream) (changes []string) {
	previous, next := pb.MergeOptions(before.GetOptions(), nil), pb.MergeOptions(after.GetOptions(), nil)
	for _, name := range slices.Sorted(maps.Keys(pb.MergeOptions(before.GetOptions(), after.GetOptions()))) {
		previousValue, wasSet := previous[name]
		switch value, isSet := next[name]; {
		case !isSet:
			changes = append(changes, fmt.Sprintf("~ %s: option %q is removed", subject, name))
		case !wasSet:
			changes = append(changes, fmt.Sprintf("~ %s: option %q is added", subject, name))
		case value != previousValue:
			changes = append(changes, fmt.Sprintf("~ %s: option %q has a new value", subject, name))
		}
	}
	return changes
}

// listOptionSettings returns the options with their values, for an operator's terminal.
func listOptionSettings(stream *pb.Stream) (settings []setting) {
	for _, option := range stream.GetOptions() {
		settings = append(settings, setting{"options." + option.GetName(), fmt.Sprintf("%q", option.GetValue())})
	}
	return settings
}

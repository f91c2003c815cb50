package trace

import (
	"maps"
	"slices"

	"example.com/vireo/internal/planning/workload"
)

// streamIndex holds the streams of a profile, by their names under foldName.
type streamIndex map[string]workload.ProfileStream

func indexStreams(profile *workload.Profile) streamIndex {
	streams := streamIndex{}
	for _, stream := range profile.Streams {
		streams[foldName(stream.Name)] = stream
	}
	return streams
}

func (s streamIndex) hasRoutes() bool {
	for _, stream := range s {
		if len(stream.Route) > 0 {
			return true
		}
	}
	return false
}

func (r *Replay) warnOfUnknownStreams(streams streamIndex) {
	if !streams.hasRoutes() {
		return
	}
	names := map[string]bool{}
	for index := range r.requests {
		names[r.requests[index].stream] = true
	}
	unknown := slices.DeleteFunc(slices.Sorted(maps.Keys(names)), func(name string) bool { return streams[foldName(name)].Name != "" })
	if len(unknown) > 0 {
		r.addWarning("The chain lacks %d of the trace's streams, such as %.80q, so they are taken to use every stage.",
			len(unknown), unknown[:min(len(unknown), maxListedNames)])
	}
}

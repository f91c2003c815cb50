package timeline

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/config"
)

const maxListedChanges = 8

// DescribeChainChange returns the message of a configuration event.
func DescribeChainChange(old, next *pb.Chain) string {
	changes := config.ListChainChanges(old, next)
	if !slices.EqualFunc(old.Tokens, next.Tokens, func(a, b *pb.Token) bool { return proto.Equal(a, b) }) {
		changes = append(changes, "tokens changed")
	}
	if len(changes) > maxListedChanges {
		changes = append(changes[:maxListedChanges], fmt.Sprintf("%d more changes", len(changes)-maxListedChanges))
	}
	return strings.Join(append([]string{fmt.Sprintf("chain version %d applied", next.Version)}, changes...), "; ")
}

// RecordStateChanges records an event for each name whose state differs between
// old and next, which map names to phrases such as "is a voter".
func (r *Recorder) RecordStateChanges(kind pb.EventKind, old, next map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(next)) {
		if next[name] != old[name] {
			r.RecordEvent(kind, name+" "+next[name])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(old)) {
		if _, isPresent := next[name]; !isPresent {
			r.RecordEvent(kind, name+" left")
		}
	}
}

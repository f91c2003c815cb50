package timeline

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
)

const maxListedChanges = 8

// DescribeChainChange returns the message of a configuration event.
func DescribeChainChange(old, next *pb.Chain) string {
	changes := slices.Concat(config.ListChainChanges(old, next),
		describeMissingTokens(old.Tokens, next.Tokens, "revoked"), describeMissingTokens(next.Tokens, old.Tokens, "created"))
	if len(changes) > maxListedChanges {
		changes = append(changes[:maxListedChanges], fmt.Sprintf("%d more changes", len(changes)-maxListedChanges))
	}
	return strings.Join(append([]string{fmt.Sprintf("chain version %d applied", next.Version)}, changes...), "; ")
}

// describeMissingTokens applies verb to each of tokens that others lacks.
func describeMissingTokens(tokens, others []*pb.Token, verb string) (changes []string) {
	digests := map[string]bool{}
	for _, other := range others {
		digests[string(other.Sha256)] = true
	}
	for _, token := range tokens {
		if !digests[string(token.Sha256)] {
			changes = append(changes, fmt.Sprintf("token %q %s", token.Name, verb))
		}
	}
	return changes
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

package config

import (
	"fmt"

	pb "example.com/vireo/api/vireov1"
)

// ListWarnings describes what after requires of clients that before, which may be nil, did not.
func ListWarnings(before, after *pb.Chain) (warnings []string) {
	needsFirstSent := func(stream *pb.Stream) bool {
		return stream.GetRetentionUs() > 0 && stream.RetentionUs < pb.MinUndatedRetention.Microseconds()
	}
	for index, stream := range after.GetStreams() {
		if needsFirstSent(stream) && (index >= len(before.GetStreams()) || !needsFirstSent(before.Streams[index])) {
			warnings = append(warnings, fmt.Sprintf("Warning: stream %q has a retention below %v, so an HTTP submission without the header "+
				"Vireo-First-Sent gets 400. The SDKs and commands send it.", stream.Name, pb.MinUndatedRetention))
		}
	}
	return warnings
}

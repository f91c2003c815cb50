package config

import (
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
)

const (
	classPrefix, autoscalePrefix = "STREAM_CLASS_", "AUTOSCALE_"
	// defaultBackgroundMinDeadline lets an import name its own deadline. A tighter one takes nothing from other classes.
	defaultBackgroundMinDeadline = time.Minute
)

// parseEnum returns 0 for "", and -1 for a name that values lacks.
func parseEnum(values map[string]int32, prefix, name string) int32 {
	value, isKnown := values[prefix+strings.ToUpper(name)]
	if !isKnown && name != "" {
		return -1
	}
	return value
}

func formatEnum(prefix, name string) string { return strings.ToLower(strings.TrimPrefix(name, prefix)) }

// ParseClass takes the value of the key class. ValidateChain refuses the result for an unknown one.
func ParseClass(name string) pb.StreamClass {
	return pb.StreamClass(parseEnum(pb.StreamClass_value, classPrefix, name))
}

// ParseAutoscale is ParseClass for the key autoscale.
func ParseAutoscale(name string) pb.Autoscale {
	return pb.Autoscale(parseEnum(pb.Autoscale_value, autoscalePrefix, name))
}

func (stream *Stream) getDefaultMinDeadline() time.Duration {
	if ParseClass(stream.Class) == pb.StreamClass_STREAM_CLASS_BACKGROUND {
		return min(stream.Deadline, defaultBackgroundMinDeadline)
	}
	return stream.Deadline
}

// validateClass returns the longest deadline that the stream's class allows.
func (v *validator) validateClass(path string, stream *pb.Stream) (deadlineLimit time.Duration) {
	v.require(pb.StreamClass_name[int32(stream.GetClass())] != "", path+".class", "must be interactive or background")
	v.require(pb.Autoscale_name[int32(stream.GetAutoscale())] != "", path+".autoscale", "must be to_meet_deadline or never")
	if stream.IsBackground() {
		v.require(stream.ReservedRate == 0, path+".reserved_rate", "does not apply to class background, which uses only spare capacity")
		return pb.MaxBackgroundDeadline
	}
	v.require(!stream.IsBestEffort(), path+".autoscale", "applies only to class background")
	v.require(stream.GetMaxBacklog() == 0, path+".max_backlog", "applies only to class background")
	return maxDeadline
}

func listClassSettings(stream *pb.Stream) []setting {
	var backlogLimit any = unlimited
	if stream.GetMaxBacklog() > 0 {
		backlogLimit = stream.GetMaxBacklog()
	}
	return []setting{
		{"class", formatEnum(classPrefix, stream.GetClass().String())},
		{"autoscale", formatEnum(autoscalePrefix, stream.GetAutoscale().String())},
		{"max_backlog", backlogLimit},
	}
}

// listBackgroundSettings returns nil for an interactive stream.
func listBackgroundSettings(stream *pb.Stream) []setting {
	if !stream.IsBackground() {
		return nil
	}
	return listClassSettings(stream)
}

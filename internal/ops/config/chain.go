package config

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

const (
	maxNameBytes = 128
	maxBatchSize = 1 << 16
	// maxDeadline keeps a stage budget inside StageTiming's uint32 microseconds.
	maxDeadline  = time.Hour
	maxTimeout   = 24 * time.Hour
	maxRetention = 10 * 365 * 24 * time.Hour
	// A worker exits when a batch exceeds its timeout, which a shorter one makes certain.
	minTimeout  = time.Millisecond
	maxAttempts = 1000
	// The range of a rate keeps sums and quotients of rates finite, in float32 too.
	minRate, maxRate = 1e-6, 1e9
	// Every credit grant and timeline record has an entry for each stream.
	maxStreamCount = 10_000
	// maxChainBytes keeps a chain within one log entry and gRPC's default limit for a message.
	maxChainBytes = 2 << 20

	// AllStreams in a token's stream list matches every stream.
	AllStreams = "*"
)

// fieldError is a validation error at a path such as "streams[2].deadline",
// which Parse maps to a line.
type fieldError struct {
	path, cause string
}

func (err *fieldError) Error() string { return err.path + ": " + err.cause }

// validator keeps the first failed check, so that rules read as a list.
type validator struct {
	err error
}

func (v *validator) require(condition bool, path, format string, arguments ...any) {
	if !condition && v.err == nil {
		v.err = &fieldError{path, fmt.Sprintf(format, arguments...)}
	}
}

func (v *validator) requireName(path, name string, seen map[string]bool) {
	v.require(name != "", path, "is required")
	v.require(len(name) <= maxNameBytes, path, "has %d bytes, limit is %d", len(name), maxNameBytes)
	v.require(utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl), path, "%q is not printable UTF-8", name)
	v.require(name == strings.TrimSpace(name), path, "%q begins or ends with white space", name)
	v.require(name != AllStreams && name != "." && name != "..", path, "%q is reserved", name)
	v.require(!seen[name], path, "%q is used twice", name)
	seen[name] = true
}

func (v *validator) requireDuration(path string, microseconds int64, least, limit time.Duration) {
	v.require(microseconds > 0 && microseconds <= limit.Microseconds(), path,
		"is %v, expected more than 0 and at most %v", wire.FromMicroseconds(microseconds), limit)
	v.require(microseconds >= least.Microseconds(), path, "is %v, expected at least %v", wire.FromMicroseconds(microseconds), least)
}

func (v *validator) requireRate(path string, rate float64) {
	v.require(rate == 0 || rate >= minRate && rate <= maxRate, path, "is %v, expected 0, or %f to %.0f requests per second", rate, minRate, maxRate)
}

// requireKnownFields refuses the settings of a newer release, which this one would store and ignore.
func (v *validator) requireKnownFields(path string, message proto.Message) {
	v.require(len(message.ProtoReflect().GetUnknown()) == 0, path, "has a field that this release does not know")
}

// ValidateChain checks a chain by itself. The scheduler checks its policy.
func ValidateChain(chain *pb.Chain) error {
	var v validator
	v.requireKnownFields("chain", chain)
	v.require(proto.Size(chain) <= maxChainBytes, "chain", "has %d bytes, limit is %d; revoke unused tokens", proto.Size(chain), maxChainBytes)
	v.validateStageCount(chain)
	if v.err != nil {
		return v.err
	}
	stageNames, streamNames, tokenNames := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for index, stage := range chain.GetStages() {
		v.validateStage(fmt.Sprintf("stages[%d]", index), stage, stageNames)
	}
	v.validateAddedCells(chain.GetAddedCells())
	v.validateObjectStore(chain.GetObjectStore())
	v.require(len(chain.GetStreams()) > 0, "streams", "needs at least one entry")
	v.require(len(chain.GetStreams()) <= maxStreamCount, "streams", "has %d entries, limit is %d", len(chain.GetStreams()), maxStreamCount)
	for index, stream := range chain.GetStreams() {
		v.validateStream(fmt.Sprintf("streams[%d]", index), stream, streamNames)
		err := route.CheckRoute(chain, stream.GetRoute())
		v.require(err == nil, fmt.Sprintf("streams[%d].route", index), "%v", err)
	}
	v.validateCanaries(chain, streamNames)
	v.validateSplits(chain)
	routeCount := len(route.ListDistinctRoutes(chain))
	v.require(routeCount <= route.MaxRouteCount, "streams", "have %d different routes, limit is %d", routeCount, route.MaxRouteCount)
	digests := map[string]bool{}
	for index, token := range chain.GetTokens() {
		path := fmt.Sprintf("tokens[%d]", index)
		v.requireName(path+".name", token.GetName(), tokenNames)
		v.require(len(token.GetSha256()) == sha256.Size, path+".sha256", "has %d bytes, expected %d", len(token.GetSha256()), sha256.Size)
		// A second entry would shadow the first, which may be the only admin token.
		v.require(!digests[string(token.GetSha256())], path+".sha256", "is that of an earlier token")
		digests[string(token.GetSha256())] = true
		v.requireKnownFields(path, token)
		for _, name := range token.GetStreams() {
			v.require(name == AllStreams || streamNames[name], path+".streams", "stream %q does not exist", name)
		}
	}
	return v.err
}

func (v *validator) validateStage(path string, stage *pb.Stage, names map[string]bool) {
	v.requireKnownFields(path, stage)
	v.requireName(path+".name", stage.GetName(), names)
	_, isKnown := pb.EffectMode_name[int32(stage.GetEffect())]
	v.require(isKnown && stage.GetEffect() != pb.EffectMode_EFFECT_MODE_UNSPECIFIED, path+".effect",
		"must be none, transactional, idempotent or at_most_once")
	v.require(stage.GetMaxBatch() >= 1 && stage.GetMaxBatch() <= maxBatchSize, path+".max_batch", "is %d, expected 1 to %d", stage.GetMaxBatch(), maxBatchSize)
	v.requireDuration(path+".timeout", stage.GetTimeoutUs(), minTimeout, maxTimeout)
	v.require(stage.GetMaxAttempts() >= 1 && stage.GetMaxAttempts() <= maxAttempts, path+".max_attempts", "is %d, expected 1 to %d", stage.GetMaxAttempts(), maxAttempts)
	v.validateBatchBy(path+".batch_by", stage.GetBatchBy())
}

func (v *validator) validateStream(path string, stream *pb.Stream, names map[string]bool) {
	v.requireKnownFields(path, stream)
	v.requireName(path+".name", stream.GetName(), names)
	v.requireDuration(path+".deadline", stream.GetDeadlineUs(), 0, v.validateClass(path, stream))
	v.requireDuration(path+".min_deadline", stream.GetMinDeadlineUs(), 0, wire.FromMicroseconds(stream.GetDeadlineUs()))
	v.requireDuration(path+".retention", stream.GetRetentionUs(), pb.MinRetention, maxRetention)
	if stream.GetKeepFailedUs() != 0 {
		v.requireDuration(path+".keep_failed", stream.GetKeepFailedUs(), pb.MinRetention, maxRetention)
	}
	v.validateStreamOptions(path+".options", stream.GetOptions())
	v.requireRate(path+".reserved_rate", stream.GetReservedRate())
	v.requireRate(path+".max_rate", stream.GetMaxRate())
	v.require(stream.GetMaxRate() == 0 || stream.GetMaxRate() >= stream.GetReservedRate(), path+".max_rate",
		"%v is below reserved_rate %v", stream.GetMaxRate(), stream.GetReservedRate())
}

// ValidateChainChange checks that next is valid and may replace current.
// Logged requests refer to stages and streams by index, and were accepted under
// their stages' effect modes, so both lists can only be extended.
func ValidateChainChange(current, next *pb.Chain) error {
	v := validator{err: ValidateChain(next)}
	v.validateStageChange(current, next)
	v.require(len(next.GetStreams()) >= len(current.GetStreams()), "streams", "cannot be removed; pause the stream instead")
	v.validateObjectStoreChange(current, next)
	v.validateAddedCellsChange(current.GetAddedCells(), next.GetAddedCells())
	if v.err != nil {
		return v.err
	}
	for index, stream := range current.GetStreams() {
		nextName := next.GetStreams()[index].GetName()
		v.require(nextName == stream.GetName(), fmt.Sprintf("streams[%d].name", index),
			"is %q but the cluster has %q; streams can only be appended", nextName, stream.GetName())
	}
	v.require(slices.ContainsFunc(next.GetTokens(), (*pb.Token).GetAdmin) || !slices.ContainsFunc(current.GetTokens(), (*pb.Token).GetAdmin),
		"tokens", "the last admin token cannot be revoked; create another first")
	return v.err
}

const effectPrefix = "EFFECT_MODE_"

// FormatEffect returns mode as the cluster file spells it.
func FormatEffect(mode pb.EffectMode) string {
	return strings.ToLower(strings.TrimPrefix(mode.String(), effectPrefix))
}

// ParseEffect returns EFFECT_MODE_UNSPECIFIED for an unknown name.
func ParseEffect(name string) pb.EffectMode {
	return pb.EffectMode(pb.EffectMode_value[effectPrefix+strings.ToUpper(name)])
}

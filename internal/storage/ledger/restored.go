package ledger

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

// HasEffect reports whether any of stageIDs has one. The original of a restored cluster may have applied it after the backup.
func HasEffect(chain *pb.Chain, stageIDs []uint32) bool {
	return slices.ContainsFunc(stageIDs, func(id uint32) bool { return chain.Stages[id].Effect != pb.EffectMode_EFFECT_MODE_NONE })
}

// NewRestoreError returns the failure of a request that had such a stage ahead in the backup.
func NewRestoreError() *pb.Error {
	return &pb.Error{Code: pb.CodeEffectUnknown, Message: "the cluster was restored from a backup in which this request was unfinished"}
}

// IsRestoreError reports whether cause comes from NewRestoreError.
func IsRestoreError(cause *pb.Error) bool { return proto.Equal(cause, NewRestoreError()) }

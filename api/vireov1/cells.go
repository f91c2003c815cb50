package vireov1

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// NewUnknownCellError returns a gateway's gRPC status for a call that names a cell beyond the cellCount that it knows.
func NewUnknownCellError(cell uint64, cellCount int) error {
	failure := status.Newf(codes.InvalidArgument, "cell is %d; expected 0 to %d", cell, cellCount-1)
	failure, _ = failure.WithDetails(&ClusterLayout{CellCount: uint32(cellCount)}) // it fails only for codes.OK
	return failure.Err()
}

// IsUnknownCellError reports whether err is from NewUnknownCellError. If the cell exists,
// it was added recently, and the call can be repeated.
func IsUnknownCellError(err error) bool {
	for _, detail := range status.Convert(err).Details() {
		if _, isLayout := detail.(*ClusterLayout); isLayout {
			return true
		}
	}
	return false
}

package control

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
)

// ForgetNode removes a node from the list of every cell. After an error, a repeated call completes it.
func ForgetNode(ctx context.Context, admin pb.AdminClient, cellCount int, name string) (failures error) {
	isListed := false
	for cell := range uint32(cellCount) {
		_, err := admin.ForgetNode(ctx, &pb.ForgetNodeRequest{Cell: cell, Name: name})
		switch status.Code(err) {
		case codes.OK:
			isListed = true
		case codes.NotFound:
		case codes.FailedPrecondition:
			return errors.New(status.Convert(err).Message())
		default:
			failures = errors.Join(failures, fmt.Errorf("cell %d: %s", cell, status.Convert(err).Message()))
		}
	}
	if failures == nil && !isListed {
		return fmt.Errorf("the cluster expects no node %q; \"vireo status\" lists the nodes", name)
	}
	return failures
}

package cell_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/storage/objectstore"
	"example.com/vireo/internal/sys/testwait"
)

// The test is a gateway that pauses between storing a payload and submitting it.
func TestRemovedPayloadIsNeverAccepted(t *testing.T) {
	c := startCell(t, "none")
	settings := &pb.ObjectStore{Url: "file://" + t.TempDir(), MaxPayloadBytes: 1 << 20, SweepIntervalUs: 100_000}
	role := c.loadRole(pki.RoleGateway)
	store, err := objectstore.NewOpener(role.ClusterID, "").GetStore(t.Context(), &pb.Chain{ObjectStore: settings})
	require.NoError(t, err)
	payload, err := store.Write(t.Context(), objectname.New(store.GetOwner(0), streamName, "key"), strings.NewReader("content"), nil)
	require.NoError(t, err)
	requireRefusal := func(expectedCause string) {
		gateway := c.connectGateway()
		submission := gateway.newSubmission(modeAccept, "key", "")
		submission.Request.PayloadObject = payload
		gateway.send(submission)
		reply := gateway.receiveReply(submission)
		require.Equal(t, pb.Status_STATUS_REFUSED, reply.Status)
		require.Contains(t, reply.Error.Message, expectedCause)
	}
	requireRefusal("has not reached this cell")

	conn, err := control.NewLogNodeConn(transport.Dialer{Credentials: role.Credentials}, c.address)
	require.NoError(t, err)
	defer conn.Close()
	_, err = control.UpdateChain(t.Context(), pb.NewAdminClient(conn), false, func(chain *pb.Chain) error {
		chain.ObjectStore = settings
		return nil
	})
	require.NoError(t, err)
	testwait.Until(t, "the payload is removed", func() bool {
		_, err := store.ReadAll(t.Context(), streamName, payload)
		return errors.Is(err, objectstore.ErrLost)
	})
	requireRefusal("sweep_interval")
	c.restart()
	requireRefusal("sweep_interval")
}

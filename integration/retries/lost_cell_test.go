package retries

import (
	"context"
	"crypto/rand"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/sys/testwait"
)

func TestRevocationAndHoldNeedNoLeaderInTheFirstCell(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, "ocr, effect: none")
	secret, _, _ := strings.Cut(c.runCommand(c.AdminToken, 0, "token", "create", "leaked", "--stream", "mail"), "\n")
	leaked, lostNodes := c.dial(secret), c.ListNodes(localcluster.RoleLog)[:2]
	for _, node := range lostNodes {
		require.NoError(t, node.Kill())
	}
	isChanged := func(cell uint32) bool {
		chain, err := c.Admin.GetChain(c.newContext(), &pb.GetChainRequest{Cell: cell})
		return err == nil && chain.Stages[0].Held && !strings.Contains(chain.String(), "leaked")
	}
	testwait.Until(t, "cell 0 has no leader", func() bool {
		_, err := c.Admin.GetChain(c.newContext(), &pb.GetChainRequest{})
		return err != nil
	})
	commands := []*exec.Cmd{c.newCommand(c.AdminToken, "token", "revoke", "leaked"), c.newCommand(c.AdminToken, "stage", "hold", "ocr")}
	for _, command := range commands {
		require.NoError(t, command.Start())
	}
	testwait.Until(t, "cell 1 has both changes", func() bool { return isChanged(1) })
	for _, command := range commands {
		_ = command.Process.Kill() // it waits for cell 0
		require.Error(t, command.Wait())
	}
	testwait.Until(t, "the token is refused", func() bool {
		_, err := pb.NewRecoveryClient(leaked.Conn()).ListFailures(c.newContext(), &pb.ListFailuresRequest{Filter: &pb.FailureFilter{Stream: "mail"}})
		return err != nil && strings.Contains(err.Error(), "Unauthenticated")
	})
	testwait.Until(t, "the dispatchers of cell 1 have the hold", func() bool {
		cellStatus, _ := c.Admin.GetStatus(c.newContext(), &pb.GetStatusRequest{Cell: 1})
		return cellStatus.GetIsChainInEffect()
	})
	heldKey := c.acceptAnyKey()
	require.Never(t, func() bool { return len(c.listItems("ocr", heldKey)) > 0 }, time.Second, 10*time.Millisecond)

	for _, node := range lostNodes {
		require.NoError(t, node.Start())
	}
	require.NoError(t, c.admin.HoldStage(c.newContext(), "ocr"))
	require.True(t, isChanged(0) && isChanged(1))
	require.NoError(t, c.admin.ReleaseStage(c.newContext(), "ocr"))
	require.Equal(t, client.StatusSucceeded, c.submit(client.Request{Stream: "mail", Key: "key"}).Status)
	require.Equal(t, client.StatusSucceeded, c.readGeneration("mail", heldKey, 1).Status)
}

func TestReleaseThatLostItsAnswerDuringAnOutageKeepsALaterHold(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, "ocr, effect: none")
	require.NoError(t, c.admin.HoldStage(c.newContext(), "ocr"))
	waitUntilHoldIs := func(isHeld bool) {
		testwait.Until(t, "cell 1 has the expected hold", func() bool {
			chain, err := c.Admin.GetChain(c.newContext(), &pb.GetChainRequest{Cell: 1})
			return err == nil && chain.Stages[0].Held == isHeld
		})
	}
	lostNodes, gateways := c.ListNodes(localcluster.RoleLog)[:3], c.ListNodes(localcluster.RoleGateway)
	for _, node := range lostNodes {
		require.NoError(t, node.Kill())
	}
	release := c.newCommand(c.AdminToken, "stage", "release", "ocr")
	require.NoError(t, release.Start())
	t.Cleanup(func() { _ = release.Process.Kill() })
	waitUntilHoldIs(false)
	require.NoError(t, release.Process.Signal(syscall.SIGSTOP))
	for _, node := range gateways {
		require.NoError(t, node.Kill())
	}
	for _, node := range slices.Concat(lostNodes, gateways) {
		require.NoError(t, node.Start())
	}
	testwait.Until(t, "the later hold succeeds", func() bool { return c.admin.HoldStage(c.newContext(), "ocr") == nil })
	require.NoError(t, release.Process.Signal(syscall.SIGCONT))
	_ = release.Wait() // it succeeds if an attempt has ended before the hold
	waitUntilHoldIs(true)
}

// acceptAnyKey returns the first key whose cell accepts it.
func (c *testCluster) acceptAnyKey() (key string) {
	testwait.Until(c.tb, "a request is accepted", func() bool {
		ctx, cancel := context.WithTimeout(c.tb.Context(), time.Second)
		defer cancel()
		key = rand.Text()
		answer, _ := c.client.Submit(ctx, client.Request{Stream: "mail", Key: key, NoWait: true})
		return answer.RequestID != nil
	})
	return key
}

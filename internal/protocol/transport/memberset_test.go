package transport

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/wire"
)

func TestOnlyTheNewestLeaderRemovesAnAddress(t *testing.T) {
	before, after := []string{"a", "b", "old"}, []string{"a", "b", "new"}
	set := NewMemberSet(Dialer{}, ChannelDispatch, 0, before, nil, nil)
	set.HandleLeadership("b", &wire.Leadership{MemberAddresses: after})
	require.Subset(t, set.peers.addresses, []string{"old", "new"})
	set.HandleLeadership("new", &wire.Leadership{Term: 2, Leading: true, MemberAddresses: after})
	require.NotContains(t, set.peers.addresses, "old")
	set.HandleLeadership("b", &wire.Leadership{MemberAddresses: before})
	set.HandleLeadership("a", &wire.Leadership{Term: 1, Leading: true, MemberAddresses: before})
	require.Contains(t, set.peers.addresses, "new")
}

func TestSecondAddressOfALogNodeGetsNoLink(t *testing.T) {
	authority, logger := mustSucceed(pki.NewAuthority()), slog.New(slog.DiscardHandler)
	mux := mustSucceed(ListenAsNode(&wire.LogNodeIdentity{Name: "log"}, "", "127.0.0.1:0", mustSucceed(authority.Issue(pki.RoleLog)), logger))
	defer mux.Close()
	address, dialer := mux.Addr().String(), Dialer{Credentials: mustSucceed(authority.Issue(pki.RoleGateway))}
	var aliasError error
	var set *MemberSet
	set = NewMemberSet(dialer, ChannelGateway, 0, nil, func(ctx context.Context, linkedAddress string, _ *Link) error {
		if linkedAddress == address {
			_, aliasError = set.peers.serveLink(ctx, strings.Replace(address, "127.0.0.1", "localhost", 1))
		}
		return nil
	}, logger)
	_, _ = set.peers.serveLink(t.Context(), address)
	require.ErrorContains(t, aliasError, "already linked at "+address)
}

func TestMemberSetWithoutALinkDialsTheReloadedAddresses(t *testing.T) {
	authority, logger := mustSucceed(pki.NewAuthority()), slog.New(slog.DiscardHandler)
	mux := mustSucceed(ListenAsNode(&wire.LogNodeIdentity{Name: "log", Cell: 1}, "", "127.0.0.1:0", mustSucceed(authority.Issue(pki.RoleLog)), logger))
	defer mux.Close()
	addresses := map[int][]string{1: {mux.Addr().String()}}
	dialer := Dialer{Credentials: mustSucceed(authority.Issue(pki.RoleGateway)), LoadAddresses: func(cell int) []string { return addresses[cell] }}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	set := NewMemberSet(dialer, ChannelGateway, 1, nil, func(context.Context, string, *Link) error {
		cancel()
		return nil
	}, logger)
	set.Run(ctx)
	require.ErrorIs(t, ctx.Err(), context.Canceled)

	set.HandleLeadership("a", &wire.Leadership{Term: 2, Leading: true, MemberAddresses: []string{"a"}})
	set.linkCount.Add(1)
	set.reloadSeeds()
	require.NotContains(t, set.peers.addresses, mux.Addr().String())
}

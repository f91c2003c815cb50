package config

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTopologyMayHaveAByteOrderMark(t *testing.T) {
	directory := t.TempDir()
	content := "\uFEFF{\"cells\": [{}],\r\n\"added_cell_count\": 7}\r\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, TopologyFileName), []byte(content), 0o600))
	_, err := LoadNode(directory)
	require.ErrorContains(t, err, "added_cell_count is 7, expected 0 to 0", "both fields must be decoded")
}

func TestErrorForATopologyInUTF16NamesTheEncoding(t *testing.T) {
	_, err := ParseTopology([]byte("\xff\xfe{\x00}\x00"))
	require.ErrorContains(t, err, "UTF-8")
}

func TestReloadAddressesIgnoresAnUnusableTopology(t *testing.T) {
	node := &Node{Topology: Topology{ClusterID: "own"}, Directory: t.TempDir()}
	require.Nil(t, node.ReloadAddresses(0))
	for content, expected := range map[string][]string{
		`{"cluster_id": "own", "cells": [{"members": [{"address": "a:1"}]}]}`:   {"a:1"},
		`{"cluster_id": "other", "cells": [{"members": [{"address": "a:1"}]}]}`: nil,
		`{"cluster_id": "own", "cells": []}`:                                    nil,
		`{"cluster_id": "own", "cel`:                                            nil,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(node.Directory, TopologyFileName), []byte(content), 0o600))
		require.Equal(t, expected, node.ReloadAddresses(0), content)
	}
}

func TestReloadAddressesFollowsEditsOfTheSameSize(t *testing.T) {
	node := &Node{Topology: Topology{ClusterID: "own"}, Directory: t.TempDir()}
	path, now := filepath.Join(node.Directory, TopologyFileName), time.Now()
	// The last two edits share a modification time that is not old enough for the cache.
	for _, edit := range []struct {
		address string
		age     time.Duration
	}{{"a:1", 2 * time.Hour}, {"a:2", time.Hour}, {"a:3", -time.Hour}, {"a:4", -time.Hour}} {
		content := `{"cluster_id": "own", "spares": [{"address": "s:1"}], "cells": [{"members": [{"address": "` + edit.address + `"}]}]}`
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.NoError(t, os.Chtimes(path, now, now.Add(-edit.age)))
		for range 2 {
			require.Equal(t, []string{edit.address, "s:1"}, node.ReloadAddresses(0))
		}
	}
}

package config

import (
	"os"
	"path/filepath"
	"testing"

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

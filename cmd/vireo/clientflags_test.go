package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/client"
)

func TestSourcesOfTheClusterAddress(t *testing.T) {
	directory := t.TempDir()
	manifest := "\uFEFF" + `{"url": "http://file", "token": "file-token", "admin_token": "file-admin"}`
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.json"), []byte(manifest), 0o600))
	for name, value := range map[string]string{
		"VIREO_CLUSTER": directory, "VIREO_URL": "http://variable", "VIREO_TOKEN": "", "VIREO_ADMIN_TOKEN": "variable-admin", "VIREO_CA_FILE": "",
	} {
		t.Setenv(name, value)
	}
	for name, test := range map[string]struct {
		flags                          clientFlags
		expectedAddress, expectedToken string
	}{
		"flags override variables":         {clientFlags{needsAdmin: true, urls: "http://flag", token: "flag-token"}, "http://flag", "flag-token"},
		"--cluster overrides $VIREO_URL":   {clientFlags{needsAdmin: true, clusterPath: directory}, "http://file", "variable-admin"},
		"--token overrides --cluster":      {clientFlags{clusterPath: directory, token: "flag-token"}, "http://file", "flag-token"},
		"a submission uses no admin token": {clientFlags{}, "http://variable", "file-token"},
	} {
		t.Run(name, func(t *testing.T) {
			config, err := test.flags.buildConfig()
			require.NoError(t, err)
			require.Equal(t, client.Config{Addresses: []string{test.expectedAddress}, Token: test.expectedToken}, config)
		})
	}
	_, err := (&clientFlags{needsAdmin: true}).buildConfig()
	require.ErrorContains(t, err, "VIREO_CLUSTER selects http://file, but VIREO_URL selects http://variable")
}

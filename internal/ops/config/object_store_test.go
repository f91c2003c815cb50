package config_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
)

func TestObjectStoreSettings(t *testing.T) {
	const chain = "stages: [{name: scan, effect: none}]\nstreams: [{name: team, deadline: 1s}]\nobject_store: "
	for store, expectedError := range map[string]string{
		`{url: local}`: "",
		`{url: "s3://bucket?endpoint=http://store.example&disable_https=true"}`: "",
		`{url: "s3://bucket?endpoint=http://store.example"}`:                    "line 3: object_store.url: would send documents unencrypted",

		`{url: ""}`:                           "object_store.url",
		`{url: "s3://key:secret@bucket"}`:     "holds a credential",
		`{url: "s3://bucket/documents"}`:      "?prefix=",
		`{url: "file://objects"}`:             "absolute path",
		`{url: /mnt/objects}`:                 "file:///DIRECTORY",
		`{max_payload_mib: 1}`:                "object_store.url: is required",
		`{url: local, max_payload_mib: 1025}`: "expected 1 to 1024",
		`{url: local, sweep_interval: 1ms}`:   "at least 100ms",
	} {
		_, err := config.Parse([]byte(chain + store))
		if expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError, store)
			require.NotContains(t, err.Error(), "secret")
		}
	}
}

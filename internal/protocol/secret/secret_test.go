package secret

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadAcceptsOneTokenAsEditorsSaveIt(t *testing.T) {
	const token = "0123456789abcdef"
	for content, isValid := range map[string]bool{
		token: true, "\uFEFF" + token + "\r\n": true, "": false, "\n": false, "short": false, token + "\n" + token: false,
	} {
		path := filepath.Join(t.TempDir(), "token")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if loaded, err := Load(path); (err == nil) != isValid || loaded.Matches(token) != isValid || loaded.Matches("") {
			t.Errorf("content %q: Load returned %q, %v", content, loaded, err)
		}
	}
}

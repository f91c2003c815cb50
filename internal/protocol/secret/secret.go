// Package secret handles the tokens of the listeners beside a cluster: metrics,
// stage handlers and the simulated index service. They must work while no cell
// has a leader, so such a token is a private file that both ends read.
package secret

import (
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/google/renameio/v2"
)

var tokenPattern = regexp.MustCompile(`^[!-~]{16,256}$`)

// Token is printable ASCII without spaces. The zero value means no token.
type Token string

// Generate returns a token with 128 random bits.
func Generate() Token { return Token(rand.Text()) }

// Load reads the token in the file at path. An empty path gives no token.
func Load(path string) (Token, error) {
	if path == "" {
		return "", nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	text := strings.TrimSpace(strings.TrimPrefix(string(content), "\uFEFF"))
	if !tokenPattern.MatchString(text) {
		return "", fmt.Errorf("%s must hold one token of 16 to 256 ASCII characters, without spaces", path)
	}
	return Token(text), nil
}

// Save writes the token to a file that only its owner can read.
func (token Token) Save(path string) error {
	return renameio.WriteFile(path, []byte(token+"\n"), 0o600)
}

// Matches compares in constant time. Nothing matches the zero value.
func (token Token) Matches(presented string) bool {
	return token != "" && subtle.ConstantTimeCompare([]byte(token), []byte(presented)) == 1
}

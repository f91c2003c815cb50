package httpstage

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/vireo/internal/protocol/secret"
)

const (
	// TokenHeader carries the handler token. It leaves Authorization to the URL's user.
	TokenHeader = "Vireo-Handler-Token"
	// TokenFileVariable names the token's file to both a service and its caller.
	TokenFileVariable = "VIREO_HANDLER_TOKEN_FILE"
	// UserTokenFile is relative to the home directory. The Python stage server
	// creates it when TokenFileVariable is not set, so that a service and a worker
	// that one user starts by hand share a token that no other user can read.
	UserTokenFile = ".vireo/handler.token"
)

// loadToken returns the token for the service, or none if no file applies.
func (h *Handler) loadToken() (secret.Token, error) {
	// Another kind of service is not ours, and gets no token that opens other stages.
	if h.options.TokenPath == "" && !h.options.IsBatchProtocol() {
		return "", nil
	}
	if path := cmp.Or(h.options.TokenPath, os.Getenv(TokenFileVariable)); path != "" {
		return secret.Load(path)
	}
	// The user's token opens all of that user's stages, so it never leaves the machine.
	home, _ := os.UserHomeDir() // a service account may have none
	if home == "" || !h.isLoopback {
		return "", nil
	}
	token, err := secret.Load(filepath.Join(home, UserTokenFile))
	if _, isUnreadable := errors.AsType[*fs.PathError](err); isUnreadable {
		return "", nil // a service that needs the token fails the readiness check
	}
	return token, err
}

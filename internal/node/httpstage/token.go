package httpstage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/vireo/internal/ops/config"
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
	if h.options.TokenPath != "" {
		return secret.Load(h.options.TokenPath)
	}
	// Another kind of service is not ours, and gets no token that opens other stages.
	path := os.Getenv(TokenFileVariable)
	if !h.options.IsBatchProtocol() || (!h.isHandlerLoopback && h.isClusterToken(path)) {
		return "", nil
	}
	if path != "" {
		return secret.Load(path)
	}
	// The user's token opens all of that user's stages, so it never leaves the machine.
	home, _ := os.UserHomeDir() // a service account may have none
	if home == "" || !h.isHandlerLoopback {
		return "", nil
	}
	token, err := secret.Load(filepath.Join(home, UserTokenFile))
	if _, isUnreadable := errors.AsType[*fs.PathError](err); isUnreadable {
		return "", nil // a service that needs the token fails the readiness check
	}
	return token, err
}

// isClusterToken also recognizes the token by the credentials beside it, for a caller without a cluster directory.
func (h *Handler) isClusterToken(path string) bool {
	if isSameFile(path, h.options.ClusterTokenPath) {
		return true
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil || filepath.Base(target) != config.HandlerTokenFileName {
		return false
	}
	_, err = os.Stat(filepath.Join(filepath.Dir(target), config.CredentialsFileName))
	return err == nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

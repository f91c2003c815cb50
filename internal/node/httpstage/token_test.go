package httpstage

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/secret"
)

func saveToken(t *testing.T, path string) secret.Token {
	token := secret.Generate()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, token.Save(path))
	return token
}

func TestTokenThatTheServiceCreatesLaterIsSent(t *testing.T) {
	home, token := t.TempDir(), secret.Generate()
	t.Setenv("HOME", home)
	t.Setenv(TokenFileVariable, "")
	handler, _ := startService(t, 1, func(response http.ResponseWriter, request *http.Request) {
		if !token.Matches(request.Header.Get(TokenHeader)) {
			response.WriteHeader(http.StatusUnauthorized)
		}
	})
	require.ErrorContains(t, handler.CheckReadiness(t.Context()), "--handler-token-file")
	require.NoError(t, os.Mkdir(filepath.Join(home, filepath.Dir(UserTokenFile)), 0o700))
	require.NoError(t, token.Save(filepath.Join(home, UserTokenFile)))
	require.NoError(t, handler.CheckReadiness(t.Context()))
}

func TestTokenFileIsChosenByFlagThenVariableThenHome(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	flagPath, variablePath := filepath.Join(home, "flag"), filepath.Join(home, "variable")
	flagToken, variableToken, userToken := saveToken(t, flagPath), saveToken(t, variablePath), saveToken(t, filepath.Join(home, UserTokenFile))
	clusterPath := filepath.Join(home, "worker", config.HandlerTokenFileName)
	saveToken(t, clusterPath)
	require.NoError(t, os.WriteFile(filepath.Join(home, "worker", config.CredentialsFileName), nil, 0o600))
	const local, remote = "http://127.0.0.1:1/", "https://stage.invalid/" // NewHandler contacts neither
	for name, c := range map[string]struct {
		options  Options
		variable string
		expected secret.Token
	}{
		"flag":                 {Options{Service: config.Service{HandlerURL: remote}, TokenPath: flagPath}, variablePath, flagToken},
		"variable":             {Options{Service: config.Service{HandlerURL: remote}}, variablePath, variableToken},
		"cluster's, local":     {Options{Service: config.Service{HandlerURL: local}, ClusterTokenPath: variablePath}, variablePath, variableToken},
		"cluster's, remote":    {Options{Service: config.Service{HandlerURL: remote}, ClusterTokenPath: variablePath}, variablePath, ""},
		"beside credentials":   {Options{Service: config.Service{HandlerURL: remote}}, clusterPath, ""},
		"home":                 {Options{Service: config.Service{HandlerURL: local}}, "", userToken},
		"remote handler":       {Options{Service: config.Service{HandlerURL: remote}}, "", ""},
		"remote readiness URL": {Options{Service: config.Service{HandlerURL: local, ReadyURL: remote}}, "", userToken},
	} {
		t.Setenv(TokenFileVariable, c.variable)
		c.options.Concurrency = 1
		handler, err := NewHandler(c.options)
		require.NoError(t, err, name)
		require.Equal(t, c.expected, handler.token, name)
	}
	t.Setenv(TokenFileVariable, "")
	t.Setenv("HOME", os.DevNull)
	_, err := NewHandler(Options{Service: config.Service{HandlerURL: local}})
	require.NoError(t, err, "a service account's home need not be a directory")
	_, err = NewHandler(Options{Service: config.Service{HandlerURL: local}, TokenPath: filepath.Join(home, "absent")})
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestTokenOfALocalServiceIsNotSentToARemoteReadinessURL(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "token")
	token, receivedTokens := saveToken(t, tokenPath), make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { receivedTokens <- request.Header.Get(TokenHeader) }))
	defer server.Close()
	for urls, expected := range map[[2]string]secret.Token{
		{"http://127.0.0.1/", "http://ready.invalid/"}:     "",
		{"http://127.0.0.1/", "http://localhost:1/"}:       token,
		{"http://stage.invalid/", "http://ready.invalid/"}: token,
	} {
		handler, err := NewHandler(Options{Service: config.Service{HandlerURL: urls[0], ReadyURL: urls[1]}, TokenPath: tokenPath, AllowPlaintext: true})
		require.NoError(t, err)
		handler.transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
			return dialService(ctx, network, server.Listener.Addr().String())
		}
		require.NoError(t, handler.CheckReadiness(t.Context()))
		require.EqualValues(t, expected, <-receivedTokens, urls)
	}
}

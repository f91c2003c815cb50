package options

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/client"
)

func TestStageThatIgnoresThePayloadGetsItOnlyAsTheFirstOfARoute(t *testing.T) {
	const file = `
stages:
  - {name: first, effect: none, handler_url: $SERVICE/first}
  - {name: second, effect: none, ignores_payload: true, handler_url: $SERVICE/second}
  - {name: third, effect: idempotent, ignores_payload: %t, handler_url: $SERVICE/third}
streams:
  - {name: mail, deadline: 10m, options: {language: deu}}
  - {name: scans, deadline: 10m, route: [third]}
`
	c := startCluster(t, fmt.Sprintf(file, true))
	submitAndGetPayload := func(stream, key, stage string) string {
		require.Equal(t, client.StatusSucceeded, c.submit(client.Request{Stream: stream, Key: key, Payload: []byte("text")}).Status)
		return string(c.listItems(stage, key)[0].Payload)
	}
	require.Equal(t, "text", submitAndGetPayload("mail", "a", "first"))
	require.Empty(t, submitAndGetPayload("mail", "b", "third"))
	require.Equal(t, options{"language": "deu"}, c.listItems("third", "b")[0].Options)
	require.Equal(t, "text", submitAndGetPayload("scans", "c", "third"))

	output := c.runCommand(c.AdminToken, 0, "config", "apply", c.writeFile(fmt.Sprintf(file, false)))
	require.Contains(t, output, "ignores_payload true -> false")
	require.Equal(t, "text", submitAndGetPayload("mail", "d", "third"))
}

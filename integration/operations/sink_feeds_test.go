package operations

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each call for a feed's status takes a commit, and a cluster can have 10,000 feeds.
func TestCommandForOneSinkReadsNoOtherOutcomeFeed(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	d.writeConfig(" [{name: selected, deadline: 1s, outcome_feed: true}, {name: unrelated, deadline: 1s, outcome_feed: true}]")
	d.start()
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer proxy.Close()
	gateway, err := net.Dial("tcp", strings.TrimPrefix(d.URL, "http://"))
	require.NoError(t, err)
	defer gateway.Close()
	requests := make(chan string, 1)
	go func() {
		if caller, err := proxy.Accept(); assert.NoError(t, err) {
			defer caller.Close()
			go func() { _, _ = io.Copy(caller, gateway) }()
			content, _ := io.ReadAll(io.TeeReader(caller, gateway)) // the command's exit can reset the connection
			requests <- string(content)
		}
	}()
	d.run(1, "no cell has a sink", "sink", "parked", "list", "--stream", "selected", "--url", "http://"+proxy.Addr().String())
	content := <-requests
	require.Contains(t, content, "selected")
	require.NotContains(t, content, "unrelated")
}

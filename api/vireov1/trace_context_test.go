package vireov1

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitTraceContext(t *testing.T) {
	longestEntry := "a=" + strings.Repeat("x", MaxTracestateBytes-2)
	for name, test := range map[string]struct{ given, expected [2]string }{
		"valid":               {[2]string{"00-t", "a=1, b=2"}, [2]string{"00-t", "a=1, b=2"}},
		"no traceparent":      {[2]string{"", "a=1"}, [2]string{}},
		"invalid traceparent": {[2]string{"00\r\n", "a=1"}, [2]string{}},
		"invalid tracestate":  {[2]string{"00-t", "a=\xff"}, [2]string{"00-t", ""}},
		"too many entries":    {[2]string{"00-t", longestEntry + ",b=2"}, [2]string{"00-t", longestEntry}},
		"too long an entry":   {[2]string{"00-t", longestEntry + "x"}, [2]string{"00-t", ""}},
	} {
		traceparent, tracestate := LimitTraceContext(test.given[0], test.given[1])
		require.Equal(t, test.expected, [2]string{traceparent, tracestate}, name)
	}
}

package main

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockedLogOutputBlocksNoCaller(t *testing.T) {
	reader, writer := io.Pipe()
	queue := startLogQueue(writer)
	defer close(queue.lines)
	for index := range maxQueuedLogLines + 7 {
		fmt.Fprintln(queue, index)
	}
	var lines []string
	for scanner := bufio.NewScanner(reader); len(lines) <= maxQueuedLogLines && scanner.Scan(); {
		lines = append(lines, scanner.Text())
	}
	require.Equal(t, "0", lines[0])
	require.Contains(t, lines[1], "count=7")
	require.Equal(t, fmt.Sprint(maxQueuedLogLines-1), lines[maxQueuedLogLines])
}

package goruntime

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPopulateMakesPagesResidentAndKeepsTheirContent(t *testing.T) {
	chunk, err := unix.Mmap(-1, 0, heapChunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(chunk)) })
	chunk[1] = 7
	if err := unix.Madvise(chunk[:1], unix.MADV_POPULATE_WRITE); err != nil {
		t.Skipf("the kernel has no MADV_POPULATE_WRITE: %v", err)
	}
	address := reflect.ValueOf(chunk).Pointer()
	HeapRange{address}.populate(4 * hugePageBytes)

	residency := make([]byte, heapChunkBytes/unix.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, heapChunkBytes, reflect.ValueOf(residency).Pointer())
	require.Zero(t, errno)
	require.EqualValues(t, 1, residency[4*hugePageBytes/unix.Getpagesize()-1]&1, "the last page of the range")
	require.Zero(t, residency[len(residency)-1]&1, "a page beyond the range")
	require.EqualValues(t, 7, chunk[1])
}

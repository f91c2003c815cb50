package goruntime

import "golang.org/x/sys/unix"

// adviseHugePages ignores errors: a kernel without huge pages is only slower.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

package goruntime

import "golang.org/x/sys/unix"

// AdviseHugePages asks for huge pages behind memory. It ignores errors: a kernel
// without them is only slower.
func AdviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

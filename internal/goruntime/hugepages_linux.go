package goruntime

import "golang.org/x/sys/unix"

// AdviseHugePages asks for huge pages behind memory. It ignores errors: a kernel
// without them is only slower.
func AdviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// populatePages makes a mapped range resident without changing its content. It
// ignores errors too: a kernel before 5.14 leaves the pages to their first use.
func populatePages(address, sizeBytes uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, sizeBytes, unix.MADV_POPULATE_WRITE)
}

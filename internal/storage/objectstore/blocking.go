package objectstore

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"time"
)

// No context interrupts a call of the file system, which blocks for as long as the server of a hard
// NFS mount is down. So each use of a directory has its own goroutine, which its caller can abandon.

const (
	// Each blocked call holds a thread, and the runtime ends a process that has 10,000.
	maxBlockedCalls = 256
	// An abandoned call counts as blocked after blockedCallDelay.
	blockedCallDelay = time.Second
)

// blockedCallCount covers all stores, since they share the threads of the process.
var blockedCallCount atomic.Int64

// callFileSystem returns when call does, or when ctx ends. call may then still be running.
func callFileSystem(ctx context.Context, call func() error) error {
	if count := blockedCallCount.Load(); count >= maxBlockedCalls {
		return fmt.Errorf("the file system has not answered %d earlier calls", count)
	}
	result := make(chan error, 1)
	go func() { result <- call() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	time.AfterFunc(blockedCallDelay, func() {
		if len(result) == 0 {
			blockedCallCount.Add(1)
			<-result //nolint:errcheck // no caller is left for the error
			blockedCallCount.Add(-1)
		}
	})
	return context.Cause(ctx)
}

// queryFileSystem is callFileSystem for a call with a result.
func queryFileSystem[T any](ctx context.Context, call func() (T, error)) (zero T, _ error) {
	var result T
	err := callFileSystem(ctx, func() (err error) {
		result, err = call()
		return err
	})
	if err != nil {
		return zero, err
	}
	return result, nil
}

// cancellableFS passes the calls of fs.WalkDir to callFileSystem.
type cancellableFS struct {
	fs.FS
	ctx context.Context // one walk is the scope of this context
}

func (c cancellableFS) Stat(name string) (fs.FileInfo, error) {
	return queryFileSystem(c.ctx, func() (fs.FileInfo, error) { return fs.Stat(c.FS, name) })
}

func (c cancellableFS) ReadDir(name string) ([]fs.DirEntry, error) {
	return queryFileSystem(c.ctx, func() ([]fs.DirEntry, error) { return fs.ReadDir(c.FS, name) })
}

// pipeFile calls open, and returns the file's content through a pipe whose reads end with ctx.
func pipeFile(ctx context.Context, open func() (io.ReadCloser, error)) (io.ReadCloser, error) {
	reader, writer := io.Pipe()
	opened := make(chan error, 2) // the first element is the result of opening
	go func() {
		err := callFileSystem(ctx, func() error {
			file, err := open()
			if err != nil {
				return err
			}
			defer file.Close()
			opened <- nil
			_, err = io.Copy(writer, file)
			return err
		})
		opened <- err
		writer.CloseWithError(err)
	}()
	return reader, <-opened
}

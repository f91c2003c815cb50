package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/transport"
)

// formatVersion describes the build. The Go toolchain derives the module's
// version from the tag or commit that was checked out.
func formatVersion() string {
	version := "(devel)"
	if build, found := debug.ReadBuildInfo(); found && build.Main.Version != "" {
		version = build.Main.Version
	}
	return fmt.Sprintf("%s (wire version %d, feature level %d, %s, %s/%s)",
		version, transport.WireVersion, feature.Supported, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

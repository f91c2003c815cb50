// Package integration tests the vireo binary as a whole: real processes under
// load and faults, judged by the history checker.
//
// The tests assert safety and eventual progress, never speed, so they hold on a
// slow machine. With -tags mutation, the package also shows that the checker
// catches deliberately broken builds.
package integration

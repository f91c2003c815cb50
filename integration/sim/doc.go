// Package sim guards the results of `vireo sim` on the reference workload. Its tests use no real time.
package sim

// Package chart tests what the Helm chart renders. scripts/test-kubernetes runs it.
package chart

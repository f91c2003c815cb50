// Package monitoring tests a real cluster's metrics, alerts, Grafana queries and traces
// against the programs that consume them.
package monitoring

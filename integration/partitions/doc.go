// Package partitions tests real clusters of several partitions under load, with the history checker.
package partitions

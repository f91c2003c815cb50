// Package storage tests what real clusters make of stored data: that of the previous
// release, and backups.
package storage

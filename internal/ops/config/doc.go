// Package config reads the user's cluster file and the directories that
// `vireo init` derives from it, and validates chains and changes to them.
//
// Reading is strict: an unknown key or a value out of range is an error that
// names the line and the cause, and is never replaced by a default.
package config

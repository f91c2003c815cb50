package vireov1

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

// Limits on the options of a request, and on those of a stream.
const (
	MaxOptionCount     = 16
	MaxOptionNameBytes = 64
	MaxOptionBytes     = 1024 // limits the sum of the names and values
)

// NewOptions returns values in the order of their names, or nil if there are none.
func NewOptions(values map[string]string) (options []*Option) {
	if len(values) == 0 {
		return nil // an iterator would allocate
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		options = append(options, &Option{Name: name, Value: values[name]})
	}
	return options
}

// MergeOptions returns defaults with overrides applied, or nil if both are empty.
func MergeOptions(defaults, overrides []*Option) map[string]string {
	if len(defaults)+len(overrides) == 0 {
		return nil
	}
	values := make(map[string]string, len(defaults)+len(overrides))
	for _, options := range [][]*Option{defaults, overrides} {
		for _, option := range options {
			values[option.GetName()] = option.GetValue()
		}
	}
	return values
}

// CountOptionBytes returns the size of the names and values.
func CountOptionBytes(options []*Option) (sizeBytes int) {
	for _, option := range options {
		sizeBytes += len(option.GetName()) + len(option.GetValue())
	}
	return sizeBytes
}

// CheckOptions returns the first limit that options exceed, or nil. The error quotes no value.
func CheckOptions(options []*Option) error {
	if len(options) > MaxOptionCount {
		return fmt.Errorf("there are %d options; expected at most %d", len(options), MaxOptionCount)
	}
	if sizeBytes := CountOptionBytes(options); sizeBytes > MaxOptionBytes {
		return fmt.Errorf("the names and values of the options have %d bytes; expected at most %d", sizeBytes, MaxOptionBytes)
	}
	for index, option := range options {
		name := option.GetName()
		if err := CheckOptionName(name); err != nil {
			return err
		}
		if !utf8.ValidString(option.GetValue()) {
			return fmt.Errorf("the value of option %q is not valid UTF-8", name)
		}
		if slices.ContainsFunc(options[:index], func(earlier *Option) bool { return earlier.GetName() == name }) {
			return fmt.Errorf("option %q is given twice", name)
		}
	}
	return nil
}

// CheckOptionName returns an error unless an option can have name.
func CheckOptionName(name string) error {
	const alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-."
	if name == "" || len(name) > MaxOptionNameBytes || strings.Trim(name, alphabet) != "" {
		return fmt.Errorf(`the option name is %.80q; expected 1 to %d ASCII letters, digits, "_", "-" and "."`, name, MaxOptionNameBytes)
	}
	return nil
}

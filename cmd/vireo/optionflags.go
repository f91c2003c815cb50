package main

import (
	"errors"
	"fmt"
	"strings"
)

// addAssignment adds the text "NAME=VALUE" of a repeatable flag to values. VALUE is taken as it is, with any commas and quotes.
func addAssignment(values *map[string]string, text string) error {
	name, value, hasValue := strings.Cut(text, "=")
	if !hasValue {
		return errors.New("expected NAME=VALUE")
	}
	if _, isRepeated := (*values)[name]; isRepeated {
		return fmt.Errorf("option %q is given twice", name)
	}
	if *values == nil {
		*values = map[string]string{}
	}
	(*values)[name] = value
	return nil
}

// Package optionheader defines the HTTP header that carries options, from a client to a
// gateway and from a worker to a service: NAME=VALUE, separated by commas, with
// percent-encoded values. Unlike in a form, "+" is not a space.
package optionheader

import (
	"fmt"
	"net/url"
	"strings"

	pb "example.com/vireo/api/vireov1"
)

// Name is that of the header.
const Name = "Vireo-Options"

// Format returns a header value in ASCII, which a form decoder also reads once it is split at the commas.
func Format(options []*pb.Option) string {
	pairs := make([]string, len(options))
	for index, option := range options {
		pairs[index] = option.Name + "=" + strings.ReplaceAll(url.QueryEscape(option.Value), "+", "%20")
	}
	return strings.Join(pairs, ",")
}

// Parse takes every line of the header. It checks the syntax, and pb.CheckOptions the rest.
func Parse(lines []string) (options []*pb.Option, _ error) {
	for _, line := range lines {
		for pair := range strings.SplitSeq(line, ",") {
			if strings.Trim(pair, " \t") == "" {
				continue
			}
			name, encoded, hasValue := strings.Cut(pair, "=")
			name = strings.Trim(name, " \t")
			value, err := url.PathUnescape(strings.Trim(encoded, " \t"))
			// With "&", a form of several options would pass for the value of its first.
			if !hasValue || err != nil || strings.Contains(encoded, "&") {
				return nil, fmt.Errorf(`header %s is malformed at element %d; expected NAME=VALUE, separated by commas, with "%%", "," and "&" in a value percent-encoded`,
					Name, len(options)+1)
			}
			if len(options) == pb.MaxOptionCount {
				return nil, fmt.Errorf("header %s has more than %d options", Name, pb.MaxOptionCount)
			}
			options = append(options, &pb.Option{Name: name, Value: value})
		}
	}
	return options, nil
}

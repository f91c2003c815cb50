package gateway

import "regexp"

var (
	// quotedKeyPattern is a String of RFC 9651, except that it allows any character inside.
	quotedKeyPattern = regexp.MustCompile(`^"((?:[^"\\]|\\["\\])*)"$`)
	escapePattern    = regexp.MustCompile(`\\(.)`)
)

// unquoteKey returns the content of a quoted string, and any other key as it is.
func unquoteKey(key string) string {
	if key == "" || key[0] != '"' {
		return key
	}
	if match := quotedKeyPattern.FindStringSubmatch(key); match != nil {
		return escapePattern.ReplaceAllString(match[1], "$1")
	}
	return key
}

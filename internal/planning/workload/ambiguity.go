package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

const rootPath = "the top-level value"

// ambiguityScanner finds what encoding/json accepts silently: a null, which it
// reads as 0, and a repeated key, of which it keeps the last value.
type ambiguityScanner struct {
	data    []byte
	decoder *json.Decoder
}

// findAmbiguity expects data to begin with a valid JSON value.
func findAmbiguity(data []byte) error {
	return ambiguityScanner{data, json.NewDecoder(bytes.NewReader(data))}.scanValue(rootPath, "")
}

// isOptionalSection reports whether null for key can only mean "none".
func isOptionalSection(key string) bool {
	return slices.Contains([]string{"comment", "noise", "events", "faults", "type_factor", "burst", "rate_series", "poison"}, key)
}

// scanValue consumes one value. key is its name in its object, or "".
func (s ambiguityScanner) scanValue(path, key string) error {
	token, err := s.decoder.Token()
	switch {
	case err != nil:
		return err
	case token == nil && !isOptionalSection(key):
		return s.newError("%s is null; give it a value or remove it", path)
	case token == json.Delim('['):
		for index := 0; err == nil && s.decoder.More(); index++ {
			err = s.scanValue(fmt.Sprintf("%s[%d]", path, index), "")
		}
	case token == json.Delim('{'):
		err = s.scanMembers(path, key)
	default:
		return nil
	}
	if err == nil {
		_, err = s.decoder.Token() // the closing delimiter
	}
	return err
}

func (s ambiguityScanner) scanMembers(path, parentKey string) error {
	// The keys of these two objects are the user's document types. All others are
	// struct fields, which match in any case.
	hasTypeKeys := parentKey == "types" || parentKey == "type_factor"
	isSeen := map[string]bool{}
	for s.decoder.More() {
		token, err := s.decoder.Token()
		if err != nil {
			return err
		}
		name := fmt.Sprint(token)
		memberPath, identity, key := strings.TrimPrefix(path+"."+name, rootPath+"."), name, ""
		if !hasTypeKeys {
			identity, key = strings.ToLower(name), strings.ToLower(name)
		}
		if isSeen[identity] {
			return s.newError("%s is given twice", memberPath)
		}
		isSeen[identity] = true
		if err := s.scanValue(memberPath, key); err != nil {
			return err
		}
	}
	return nil
}

func (s ambiguityScanner) newError(format, path string) error {
	return fmt.Errorf("line %d: "+format, countLines(s.data, s.decoder.InputOffset()), path)
}

package httpstage

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// This file keeps the elements of tensors from changing silently on their way through JSON.

const (
	datatypeBytes = "BYTES"
	datatypeBool  = "BOOL"
	// float16Overflow is the least magnitude that FP16 rounds to infinity.
	float16Overflow = 65520
)

// decodeJSON keeps numbers as text, so that 64-bit integers stay exact. It skips a byte order mark.
func decodeJSON(content []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\uFEFF"))))
	decoder.UseNumber()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("text follows the first JSON value")
	}
	return nil
}

// surrogatePattern matches an escaped backslash, a surrogate pair, or in 6 bytes a lone surrogate.
var surrogatePattern = regexp.MustCompile(`\\(?:\\|u[dD][89abAB]..\\u[dD][c-fC-F]..|u[dD][89a-fA-F]..)`)

// isUnicodeJSON reports whether decodeJSON keeps the strings of content. It replaces invalid
// UTF-8 and lone surrogates with U+FFFD.
func isUnicodeJSON(content []byte) bool {
	for _, escape := range surrogatePattern.FindAll(content, -1) {
		if len(escape) == len(`\ud800`) {
			return false
		}
	}
	return utf8.Valid(content)
}

// convertElement returns element as a server reads it, and reports whether datatype can hold
// it. Servers would truncate a fraction, wrap an integer or overflow a float without an error.
func convertElement(datatype string, element any) (_ any, isValid bool) {
	switch value := element.(type) {
	case string:
		return element, datatype == datatypeBytes
	case bool:
		return element, datatype == datatypeBool
	case json.Number:
		return convertNumber(datatype, string(value))
	default:
		return element, false
	}
}

func convertNumber(datatype, text string) (_ json.Number, isValid bool) {
	kind := strings.TrimRight(datatype, "0123456789")
	bitCount, err := strconv.Atoi(datatype[len(kind):])
	if err != nil {
		return "", false
	}
	if kind == "FP" || kind == "BF" {
		value, err := strconv.ParseFloat(text, max(bitCount, 32))
		return json.Number(text), err == nil && (datatype != "FP16" || math.Abs(value) < float16Overflow)
	}
	// An encoder that has only floats writes 2 as 2.0.
	integer, fraction, _ := strings.Cut(text, ".")
	if kind == "UINT" {
		_, err = strconv.ParseUint(integer, 10, bitCount)
	} else {
		_, err = strconv.ParseInt(integer, 10, bitCount)
	}
	return json.Number(integer), err == nil && strings.Trim(fraction, "0") == ""
}

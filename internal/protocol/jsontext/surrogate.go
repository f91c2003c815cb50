// Package jsontext finds what encoding/json would alter without an error.
package jsontext

import (
	"bytes"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// HasUnpairedSurrogate reports whether valid JSON has an escape that stands for no character.
func HasUnpairedSurrogate(encoded []byte) bool {
	cutCodeUnit := func() rune {
		digits, isEscape := bytes.CutPrefix(encoded, []byte(`\u`))
		if !isEscape {
			encoded = encoded[min(2, len(encoded)):]
			return 0
		}
		unit, _ := strconv.ParseUint(string(digits[:4]), 16, 16) // the decoder has checked the digits
		encoded = digits[4:]
		return rune(unit)
	}
	for {
		index := bytes.IndexByte(encoded, '\\')
		if index < 0 {
			return false
		}
		encoded = encoded[index:]
		if unit := cutCodeUnit(); utf16.IsSurrogate(unit) && utf16.DecodeRune(unit, cutCodeUnit()) == utf8.RuneError {
			return true
		}
	}
}

package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.com/vireo/workloads"
)

// Load reads and validates a workload file. A path that names no file but a
// built-in workload, such as "reference", selects that workload.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if builtin, builtinErr := LoadBuiltin(path); builtinErr == nil {
			return builtin, nil
		}
		return nil, fmt.Errorf("workload %q is neither a file nor one of %s or random-N", path, strings.Join(listBuiltinNames(), ", "))
	}
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	workload, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return workload, nil
}

func listBuiltinNames() (names []string) {
	entries, _ := workloads.Files.ReadDir(".") // an embedded directory cannot fail
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), ".json"))
	}
	return names
}

// LoadBuiltin returns the embedded workload with the given name, such as "demo".
// The name "random-N" selects Generate(N), and "varied-N" GenerateVaried(N).
func LoadBuiltin(name string) (*Workload, error) {
	if prefix, digits, ok := strings.Cut(name, "-"); ok {
		generate := map[string]func(uint64) *Workload{"random": Generate, "varied": GenerateVaried}[prefix]
		if seed, err := strconv.ParseUint(digits, 10, 64); err == nil && generate != nil {
			return generate(seed), nil
		}
	}
	data, err := workloads.Files.ReadFile(name + ".json")
	if err != nil {
		return nil, fmt.Errorf("read built-in workload: %w", err)
	}
	return Parse(data)
}

// Parse decodes and validates the content of a workload file.
func Parse(data []byte) (*Workload, error) {
	workload := new(Workload)
	if err := decodeStrict(data, workload); err != nil {
		return nil, err
	}
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	return workload, nil
}

// decodeStrict decodes one JSON value, in UTF-8 or in the encoding that a byte
// order mark names, and refuses unknown keys, repeated keys and null numbers.
func decodeStrict(data []byte, value any) error {
	data, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return fmt.Errorf("decode text: %w", err)
	}
	if index := bytes.IndexRune(data, utf8.RuneError); index >= 0 {
		return fmt.Errorf("line %d: the text is not valid UTF-8; save the file as UTF-8", countLines(data, int64(index)))
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return describeJSONError(data, err)
	}
	end := decoder.InputOffset()
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("line %d: unexpected text after the top-level object", countLines(data, end))
	}
	return findAmbiguity(data)
}

func describeJSONError(data []byte, err error) error {
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: invalid JSON: %w", countLines(data, syntaxError.Offset), err)
	}
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("line %d: key %q: expected %s, got %s",
			countLines(data, typeError.Offset), typeError.Field, typeError.Type.Kind(), typeError.Value)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("invalid JSON: the file is empty or truncated")
	}
	// The standard library has no error type for an unknown key.
	if key, ok := strings.CutPrefix(err.Error(), "json: unknown field "); ok {
		return fmt.Errorf("unknown key %s", key)
	}
	return err
}

func countLines(data []byte, offset int64) int {
	return 1 + bytes.Count(data[:offset], []byte("\n"))
}

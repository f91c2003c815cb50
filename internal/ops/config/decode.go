package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

const unlimited = "unlimited"

// lineIndex maps the path of each decoded value to its line.
type lineIndex map[string]int

// findLine returns the line of path or, for an absent key, of its parent.
func (lines lineIndex) findLine(path string) int {
	for path != "" && lines[path] == 0 {
		path = path[:max(0, strings.LastIndexAny(path, ".["))]
	}
	return lines[path]
}

// decodeStrict fills target, a pointer to a struct, from one YAML document.
//
// The library's own decoder names Go types in its errors, truncates 1.5 to an
// integer, reads 010 as 8, and keeps no lines for later validation. So the
// library parses, and this walk assigns. A field's tag is "KEY" or
// "KEY,OPTION", where OPTION is required, positive or limit. A limit is
// positive or the word "unlimited", which leaves the field zero.
func decodeStrict(content []byte, target any) (lineIndex, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	var root *yaml.Node
	for {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, errors.New(strings.NewReplacer("yaml: ", "", "cannot start any token",
				"cannot start any token, such as a tab used for indentation or an unquoted `, @ or %").Replace(err.Error()))
		}
		if node := document.Content[0]; !isNull(node) {
			if root != nil {
				return nil, fmt.Errorf("line %d: a second YAML document begins, expected one", document.Line)
			}
			root = node
		}
	}
	if root == nil || root.Kind != yaml.MappingNode {
		return nil, errors.New("expected a YAML mapping with the keys stages and streams")
	}
	lines := lineIndex{}
	return lines, lines.decodeValue(root, reflect.ValueOf(target).Elem(), "")
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

func (lines lineIndex) decodeValue(node *yaml.Node, target reflect.Value, path string) error {
	if lines[path] == 0 {
		lines[path] = node.Line
	}
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	switch {
	case isNull(node):
		return &fieldError{path, "has no value"}
	case target.Kind() == reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return lines.decodeValue(node, target.Elem(), path)
	case target.Kind() == reflect.Struct:
		return lines.decodeMapping(node, target, path)
	case target.Kind() == reflect.Map:
		return decodeTextMap(node, target, path)
	case target.Kind() != reflect.Slice:
		return decodeScalar(node, target, path)
	case node.Kind != yaml.SequenceNode:
		return &fieldError{path, "expected a list, such as [first, second]"}
	}
	target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
	for index, element := range node.Content {
		if err := lines.decodeValue(element, target.Index(index), fmt.Sprintf("%s[%d]", path, index)); err != nil {
			return err
		}
	}
	return nil
}

func (lines lineIndex) decodeMapping(node *yaml.Node, target reflect.Value, path string) error {
	if node.Kind != yaml.MappingNode {
		return &fieldError{path, "expected a mapping of keys to values"}
	}
	// Decoding into a map applies merge keys and refuses duplicate keys.
	var values map[string]yaml.Node
	if err := node.Decode(&values); err != nil {
		if typeError, isType := errors.AsType[*yaml.TypeError](err); isType {
			return errors.New(typeError.Errors[0])
		}
		return &fieldError{path, err.Error()}
	}
	joinPath := func(key string) string { return strings.TrimPrefix(path+"."+key, ".") }
	// A block value begins below its key, and the key is what the user looks for.
	for pair := range slices.Chunk(node.Content, 2) {
		lines[joinPath(pair[0].Value)] = pair[0].Line
	}
	keys, options := listKeys(target.Type())
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if !slices.Contains(keys, key) {
			return &fieldError{joinPath(key), "unknown key, expected one of " + strings.Join(keys, ", ")}
		}
	}
	for index, key := range keys {
		value, isPresent := values[key]
		if !isPresent {
			if options[index] == "required" {
				return &fieldError{joinPath(key), "is required"}
			}
			continue
		}
		if options[index] == "limit" && strings.EqualFold(value.Value, unlimited) {
			continue
		}
		field := target.FieldByIndex(listFields(target.Type())[index].Index)
		if err := lines.decodeValue(&value, field, joinPath(key)); err != nil {
			return err
		}
		if (options[index] == "positive" || options[index] == "limit") && !(field.Convert(reflect.TypeFor[float64]()).Float() > 0) {
			return &fieldError{joinPath(key), fmt.Sprintf("is %v, expected more than 0", field)}
		}
	}
	return nil
}

// listFields returns the fields that have a key, with those of embedded structs.
func listFields(structType reflect.Type) []reflect.StructField {
	return slices.DeleteFunc(reflect.VisibleFields(structType), func(field reflect.StructField) bool {
		return field.Anonymous || field.Tag.Get("yaml") == "-"
	})
}

// listKeys returns the key and option of each of listFields.
func listKeys(structType reflect.Type) (keys, options []string) {
	for _, field := range listFields(structType) {
		key, option, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		keys, options = append(keys, key), append(options, option)
	}
	return keys, options
}

func decodeTextMap(node *yaml.Node, target reflect.Value, path string) error {
	if node.Kind != yaml.MappingNode || node.Decode(target.Addr().Interface()) != nil {
		return &fieldError{path, "expected a mapping of distinct names to text, such as {Accept: text/plain}"}
	}
	for pair := range slices.Chunk(node.Content, 2) {
		if isNull(pair[1]) { // the library would turn the words null and ~ into empty text
			return &fieldError{path, fmt.Sprintf("%q has no value; put its text in quotes", pair[0].Value)}
		}
	}
	return nil
}

// octalPattern matches what YAML 1.1 reads as octal and YAML 1.2 as decimal.
var octalPattern = regexp.MustCompile(`^[-+]?0[0-9_]+$`)

func decodeScalar(node *yaml.Node, target reflect.Value, path string) error {
	if node.Kind == yaml.ScalarNode && target.Kind() != reflect.String {
		node = &yaml.Node{Kind: yaml.ScalarNode, Value: node.Value} // "64" in quotes is 64
	}
	var expected string
	isValid := true
	switch target.Interface().(type) {
	case string:
		expected = "text"
	case bool:
		expected = "true or false"
	case time.Duration:
		expected = "a duration with a unit, such as 150ms, 2s or 24h"
		if text, hasDays := strings.CutSuffix(node.Value, "d"); hasDays {
			if dayCount, err := strconv.ParseUint(text, 10, 16); err == nil {
				node.Value = fmt.Sprintf("%dh", 24*dayCount)
			}
		}
	case float64:
		expected, isValid = "a number such as 2500 or 0.5", !octalPattern.MatchString(node.Value)
	default:
		expected, isValid = "a whole number such as 64", node.ShortTag() == "!!int" && !octalPattern.MatchString(node.Value)
	}
	if node.Kind != yaml.ScalarNode {
		return &fieldError{path, "is a list or a mapping, expected " + expected}
	}
	if !isValid || isNull(node) || node.Decode(target.Addr().Interface()) != nil {
		return &fieldError{path, fmt.Sprintf("is %q, expected %s", node.Value, expected)}
	}
	return nil
}

package httpstage

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"example.com/vireo/internal/ops/config"
)

// optionMapping sends options under the names that a service already knows. Both maps are keyed by the option's name.
type optionMapping struct{ headers, parameters map[string]string }

// mappedOptions is keyed by the service's names. Each value replaces a fixed one of the same name.
type mappedOptions struct{ headers, parameters map[string]string }

func newOptionMapping(service *config.Service) optionMapping {
	return optionMapping{headers: service.OptionHeaders, parameters: service.OptionParameters}
}

// apply fails for a value that a header would not carry unchanged. The error quotes no value.
func (m optionMapping) apply(options map[string]string) (mappedOptions, error) {
	for name, header := range m.headers {
		if value := options[name]; !httpguts.ValidHeaderFieldValue(value) || value != strings.Trim(value, " \t") {
			return mappedOptions{}, fmt.Errorf("option %q has a control character or surrounding white space, which header %s cannot carry", name, header)
		}
	}
	return mappedOptions{headers: renameOptions(options, m.headers), parameters: renameOptions(options, m.parameters)}, nil
}

// renameOptions returns nil if no option has a target.
func renameOptions(options, targets map[string]string) (renamed map[string]string) {
	for name, target := range targets {
		value, isSet := options[name]
		if !isSet {
			continue
		}
		if renamed == nil {
			renamed = map[string]string{}
		}
		renamed[target] = value
	}
	return renamed
}

func (o mappedOptions) isEqual(other mappedOptions) bool {
	return maps.Equal(o.headers, other.headers) && maps.Equal(o.parameters, other.parameters)
}

// setOptionQuery keeps the spelling and the order of the other parameters of request.
func setOptionQuery(request *http.Request, parameters map[string]string) {
	if len(parameters) == 0 {
		return
	}
	pairs := slices.DeleteFunc(strings.Split(request.URL.RawQuery, "&"), func(pair string) bool {
		encodedName, _, _ := strings.Cut(pair, "=")
		name, _ := url.QueryUnescape(encodedName) // a malformed name is not that of an option
		_, isReplaced := parameters[name]
		return isReplaced || pair == ""
	})
	query := url.Values{}
	for name, value := range parameters {
		query.Set(name, value)
	}
	// Every decoder reads "%20" as a space, and only some read "+" as one.
	request.URL.RawQuery = strings.Join(append(pairs, strings.ReplaceAll(query.Encode(), "+", "%20")), "&")
}

// mergeParameters returns fixed with overrides applied. It modifies neither.
func mergeParameters(fixed map[string]any, overrides map[string]string) map[string]any {
	if len(overrides) == 0 {
		return fixed
	}
	merged := map[string]any{}
	maps.Copy(merged, fixed)
	for name, value := range overrides {
		merged[name] = value
	}
	return merged
}

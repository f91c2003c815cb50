package config

import (
	"encoding/json"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// The protocols that a stage's HTTP service may speak. docs/stages.md describes them.
const (
	ProtocolBatch     = "batch"
	ProtocolDocument  = "document"
	ProtocolInference = "inference"
)

// What a service that takes one value per request receives.
const (
	SendPayload = "payload"
	SendInput   = "input"
	// SendAuto is SendInput for a stage at which routes may start.
	SendAuto = "auto"
)

// Service describes how a worker calls the HTTP service of a stage. Each key is also a
// flag of `vireo worker`. Zero values select the defaults.
type Service struct {
	HandlerURL string `yaml:"handler_url"`
	// ReadyURL answers a GET with 2xx when the service is ready.
	ReadyURL string `yaml:"ready_url"`
	// Concurrency is the number of calls at a time. Above 1, each call has one item.
	Concurrency int    `yaml:"concurrency,positive"`
	Protocol    string `yaml:"protocol"`
	// Send is required unless the protocol is ProtocolBatch, which sends both.
	Send   string `yaml:"send"`
	Method string `yaml:"method"`
	// Headers are added to every call. A worker replaces ${NAME} in their values from its environment.
	Headers map[string]string `yaml:"headers"`
	// OptionHeaders and OptionParameters give, for the name of an option, the header or the parameter in which the service expects it.
	// A parameter is part of the query under ProtocolDocument, and of the request's "parameters" under ProtocolInference.
	OptionHeaders    map[string]string `yaml:"option_headers"`
	OptionParameters map[string]string `yaml:"option_parameters"`
	// AllowCloseDelimited accepts a document's output that only the end of its connection delimits.
	// That suits an HTTP/1.0 server. It is off because a crash of the service then yields a
	// truncated output; see journal/http-stages.md.
	AllowCloseDelimited bool `yaml:"allow_close_delimited"`
	// NotStartedStatuses are those that the service sends only before it has started any item of a call.
	NotStartedStatuses []int `yaml:"not_started_statuses"`
	// ModelMetadata is a JSON object that declares the inputs, outputs or parameters of a model in place of its server.
	ModelMetadata string `yaml:"model_metadata"`
}

// IsBatchProtocol reports whether the service speaks Vireo's own protocol.
func (service *Service) IsBatchProtocol() bool {
	return service.Protocol == "" || service.Protocol == ProtocolBatch
}

// ExpandPort returns service with $PORT replaced in its URLs.
func (service *Service) ExpandPort(port int) Service {
	expanded := *service
	expanded.HandlerURL, expanded.ReadyURL = ExpandPort(service.HandlerURL, port), ExpandPort(service.ReadyURL, port)
	return expanded
}

// Validate checks every setting but the syntax of the URLs.
func (service *Service) Validate() error {
	var v validator
	v.validateService("", service)
	return v.err
}

var inferencePathPattern = regexp.MustCompile(`/v2/models/[^/]+(/versions/[^/]+)?/infer$`)

func (v *validator) validateService(prefix string, service *Service) {
	v.require(service.Concurrency >= 0, prefix+"concurrency", "is %d, expected 1 or more", service.Concurrency)
	v.require(service.IsBatchProtocol() || service.Protocol == ProtocolDocument || service.Protocol == ProtocolInference, prefix+"protocol",
		"is %q, expected batch, document or inference", service.Protocol)
	if service.IsBatchProtocol() {
		v.require(service.Send == "", prefix+"send", "applies only to the protocols document and inference")
	} else {
		v.require(slices.Contains([]string{SendPayload, SendInput, SendAuto}, service.Send), prefix+"send",
			"is %q, expected payload (the request's own) or input (the previous stage's output), or auto", service.Send)
	}
	v.require(service.Method == "" || service.Protocol == ProtocolDocument, prefix+"method", "applies only to the protocol document")
	v.require(slices.Contains([]string{"", http.MethodPost, http.MethodPut}, service.Method), prefix+"method", "is %q, expected POST or PUT", service.Method)
	v.require(service.Protocol != ProtocolInference || inferencePathPattern.MatchString(service.HandlerURL), prefix+"handler_url",
		"must end with /v2/models/NAME/infer or /v2/models/NAME/versions/VERSION/infer under the protocol inference")
	v.require(!service.AllowCloseDelimited || service.Protocol == ProtocolDocument, prefix+"allow_close_delimited",
		"applies only to the protocol document")
	for _, status := range service.NotStartedStatuses {
		v.require(status >= 400 && status <= 599, prefix+"not_started_statuses", "has %d, expected 400 to 599", status)
	}
	if service.ModelMetadata != "" {
		v.require(service.Protocol == ProtocolInference, prefix+"model_metadata", "applies only to the protocol inference")
		v.require(json.Valid([]byte(service.ModelMetadata)), prefix+"model_metadata", "is not valid JSON")
	}
	for _, name := range slices.Sorted(maps.Keys(service.Headers)) {
		v.require(httpguts.ValidHeaderFieldName(name), prefix+"headers", "%q is not a header name", name)
		v.require(httpguts.ValidHeaderFieldValue(service.Headers[name]), prefix+"headers", "the value of %q has a control character", name)
		v.require(!slices.Contains(listComputedHeaders(), strings.ToLower(name)), prefix+"headers", "%q cannot have a fixed value", name)
	}
	v.validateOptionTargets(prefix, service)
}

// listComputedHeaders returns, in lower case, the headers that only the worker may set.
func listComputedHeaders() []string {
	return []string{"idempotency-key", "x-idempotency-key", "content-length", "host"}
}

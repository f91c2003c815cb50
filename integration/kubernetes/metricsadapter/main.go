// Command metricsadapter stands in for prometheus-adapter in scripts/test-kubernetes.
// It serves external metrics from Prometheus, by the rule in docs/kubernetes.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/client_golang/api"
	prometheus "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
)

const groupVersion = "external.metrics.k8s.io/v1beta1"

// requirementPattern matches "name=value" and "name in (value,value)".
var requirementPattern = regexp.MustCompile(`(\w+)(?:=([^,]*)| in \(([^)]*)\))`)

type adapter struct{ prometheus.API }

func serveDiscovery(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	fmt.Fprintf(writer, `{"kind": "APIResourceList", "apiVersion": "v1", "groupVersion": %q, "resources": [
		{"name": "vireo_stage_desired_replicas", "namespaced": true, "kind": "ExternalMetricValueList", "verbs": ["get"]}]}`, groupVersion)
}

func (a adapter) serveMetric(writer http.ResponseWriter, request *http.Request) {
	matchers := []string{fmt.Sprintf("namespace=%q", request.PathValue("namespace"))}
	for _, requirement := range requirementPattern.FindAllStringSubmatch(request.FormValue("labelSelector"), -1) {
		matchers = append(matchers, fmt.Sprintf("%s=~%q", requirement[1], requirement[2]+strings.ReplaceAll(requirement[3], ",", "|")))
	}
	query := fmt.Sprintf("sum(max by (stage) (%s{%s}))", request.PathValue("metric"), strings.Join(matchers, ","))
	result, _, _, err := a.Query(request.Context(), query, time.Now())
	samples, _ := result.(model.Vector)
	if len(samples) != 1 {
		http.Error(writer, fmt.Sprintf("%d samples, expected 1; error: %v", len(samples), err), http.StatusNotFound)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	fmt.Fprintf(writer, `{"kind": "ExternalMetricValueList", "apiVersion": %q, "items": [{"metricName": %q, "timestamp": %q, "value": %q}]}`,
		groupVersion, request.PathValue("metric"), time.Now().Format(time.RFC3339), samples[0].Value)
}

func main() {
	address := flag.String("listen", "", "`address` to serve on")
	prometheusURL := flag.String("prometheus", "", "`URL` of Prometheus")
	certificatePath := flag.String("certificate", "", "PEM `file` of the server's certificate")
	keyPath := flag.String("key", "", "PEM `file` of its key")
	flag.Parse()
	client, err := api.NewClient(api.Config{Address: *prometheusURL})
	if err != nil {
		log.Fatal(err)
	}
	http.HandleFunc("GET /apis/"+groupVersion, serveDiscovery)
	http.HandleFunc("GET /apis/"+groupVersion+"/namespaces/{namespace}/{metric}", adapter{prometheus.NewAPI(client)}.serveMetric)
	log.Fatal(http.ListenAndServeTLS(*address, *certificatePath, *keyPath, nil))
}

package chart

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"example.com/vireo/internal/bench/clustertest"
)

const helmDirectory = "../../deploy/helm/"

// renderChart returns the output of helm for example.yaml with values on top.
func renderChart(t *testing.T, values string, flags ...string) (string, error) {
	command := exec.CommandContext(t.Context(), clustertest.RequireProgram(t, "helm"), append([]string{
		"template", "vireo", helmDirectory + "vireo", "--values", helmDirectory + "example.yaml", "--values", "-",
		"--set", "image=vireo,workers.redact.container.image=team,workers.uppercase.container.image=team",
	}, flags...)...)
	command.Stdin, command.Env = strings.NewReader(values), []string{"HOME=" + t.TempDir()}
	output, err := command.CombinedOutput()
	return string(output), err
}

// renderObjects returns each object as YAML, by KIND/NAME.
func renderObjects(t *testing.T, values string) map[string]string {
	output, err := renderChart(t, values)
	require.NoError(t, err, output)
	objects := map[string]string{}
	for document := range strings.SplitSeq(output, "\n---\n") {
		var object struct {
			Kind     string
			Metadata struct{ Name string }
			Spec     any
		}
		require.NoError(t, yaml.Unmarshal([]byte(document), &object))
		spec, err := yaml.Marshal(object.Spec)
		require.NoError(t, err)
		objects[object.Kind+"/"+object.Metadata.Name] = string(spec)
	}
	return objects
}

func TestOnlyALocalBatchServiceGetsTheHandlerToken(t *testing.T) {
	objects := renderObjects(t, `workers:
  document: {stage: redact, handlerURL: "http://127.0.0.1:1/", protocol: document, container: {image: team}}
  flags: {stage: redact, handlerURL: "http://127.0.0.1:1/", args: [--protocol, inference], container: {image: team}}
  remote: {stage: redact, handlerURL: "https://localhost.invalid/"}`)
	require.Contains(t, objects["Deployment/vireo-worker-uppercase"], "--handler-token-file")
	require.Contains(t, objects["Deployment/vireo-worker-uppercase"], "VIREO_HANDLER_TOKEN_FILE")
	for _, name := range []string{"document", "flags", "remote", "redact"} {
		require.Contains(t, objects, "Deployment/vireo-worker-"+name)
		require.NotRegexp(t, "(?i)handler.token", objects["Deployment/vireo-worker-"+name])
	}
	require.Contains(t, objects["Deployment/vireo-worker-redact"], "key: node.pem", "a Go stage gets only some keys of the Secret")
}

func TestOnePodHostsTheServicesOfAGroup(t *testing.T) {
	objects := renderObjects(t, `
stages: [{name: a, effect: none, group: all}, {name: b, effect: none, group: all}, {name: c, effect: none, group: all}]
workers:
  all:
    {slots: 2, maxReplicas: 9, handlerURL: "http://127.0.0.1:$PORT/$MEMBER", container: {image: common},
     members: {b: {container: {image: other}, protocol: document, version: v7}}}`)
	deployment := objects["Deployment/vireo-worker-all"]
	require.Regexp(t, `(?s)--member=a\s+- --handler-url=\S+/a\s+- --ports=8000,8001\s+- --handler-token-file\S+\s+`+
		`- --member=b\s+- --member-version=b=v7\s+- --handler-url=\S+/b\s+- --ports=8004,8005\s+- --protocol=document.*--member=c.*--ports=8000,8001`, deployment)
	require.Equal(t, []int{2, 2, 2}, []int{
		strings.Count(deployment, "image: common"), strings.Count(deployment, "image: other"), strings.Count(deployment, "VIREO_HANDLER_TOKEN_FILE"),
	})
	require.Regexp(t, `operator: In\s+values:\s+- a\s+- b\s+- c`, objects["HorizontalPodAutoscaler/vireo-worker-all"])
}

func TestGroupsHeadersReachOnlyTheGroupsService(t *testing.T) {
	deployment := renderObjects(t, `
stages: [{name: a, effect: none, group: all}, {name: b, effect: none, group: all}, {name: c, effect: none, group: all}, {name: d, effect: none, group: all}]
workers:
  all:
    handlerURL: "https://first.invalid/a"
    headers: {Key: common}
    members:
      b: {handlerURL: "https://second.invalid/", headers: {Token: own}}
      c: {handlerURL: "https://third.invalid/"}
      d: {handlerURL: "https://first.invalid/d"}`)["Deployment/vireo-worker-all"]
	require.Equal(t,
		[]string{"--member=a", "--header=Key: common", "--member=b", "--header=Token: own", "--member=c", "--member=d", "--header=Key: common"},
		regexp.MustCompile(`--(member|header)=[^'\n]+`).FindAllString(deployment, -1))
}

func TestWorkersFollowTheServiceKeysOfTheirStage(t *testing.T) {
	const workers = `
workers: {ocr: {handlerURL: "https://ocr.invalid/"}, own: {stage: ocr, handlerURL: "https://ocr.invalid/", args: [--concurrency=2]}}`
	objects := renderObjects(t, `
stages:
  - {name: ocr, effect: none, handler_url: "http://127.0.0.1:1/", protocol: document, send: payload, method: PUT, concurrency: 4,
     option_headers: {language: X-Language}, option_parameters: {dpi: resolution}, not_started_statuses: [429, 503], allow_close_delimited: true}`+workers)
	for _, flag := range []string{
		"--protocol=document", "--send=payload", "--method=PUT", "--concurrency=4", "--option-header=language=X-Language",
		"--option-parameter=dpi=resolution", "--not-started-statuses=429,503", "--allow-close-delimited=true",
	} {
		require.Contains(t, objects["Deployment/vireo-worker-ocr"], "- "+flag+"\n")
	}
	require.NotContains(t, objects["Deployment/vireo-worker-own"], "--concurrency=4")
	output, err := renderChart(t, `stages: [{name: ocr, effect: none, handler_url: "http://127.0.0.1:1/", headers: {Key: secret}}]`+workers)
	require.Error(t, err)
	require.Contains(t, output, "stage ocr has headers")
}

// relabelRule is a rule of Prometheus or of its operator.
type relabelRule struct {
	SourceLabels         []string `yaml:"source_labels"`
	OperatorSourceLabels []string `yaml:"sourceLabels"`
	Regex, Action        string
}

// isScraped reports whether rules keep a port called metrics in one of the chart's pods.
func isScraped(rules []relabelRule, container, port string) bool {
	target := map[string]string{
		"label_app_kubernetes_io_name": "vireo", "container_port_name": "metrics", "container_name": container, "container_port_number": port,
	}
	for _, rule := range rules {
		var values []string
		for _, label := range append(rule.SourceLabels, rule.OperatorSourceLabels...) {
			values = append(values, target[strings.TrimPrefix(label, "__meta_kubernetes_pod_")])
		}
		if rule.Action == "keep" && !regexp.MustCompile("^(?:"+rule.Regex+")$").MatchString(strings.Join(values, ";")) {
			return false
		}
	}
	return true
}

func TestTeamsContainerIsNotScrapedWithTheMetricsToken(t *testing.T) {
	var configuration struct {
		Endpoints []struct{ Relabelings []relabelRule } `yaml:"podMetricsEndpoints"`
		Jobs      []struct {
			Rules []relabelRule `yaml:"relabel_configs"`
		} `yaml:"scrape_configs"`
	}
	content, err := os.ReadFile(helmDirectory + "prometheus.yml")
	require.NoError(t, err)
	content = append(content, renderObjects(t, "podMonitor: {enabled: true}")["PodMonitor/vireo"]...)
	require.NoError(t, yaml.Unmarshal(content, &configuration))
	for _, rules := range [][]relabelRule{configuration.Endpoints[0].Relabelings, configuration.Jobs[0].Rules} {
		for _, container := range []string{"log", "gateway", "dispatcher", "worker"} {
			require.True(t, isScraped(rules, container, "7401"))
			require.False(t, isScraped(rules, container, "8002"))
		}
		require.False(t, isScraped(rules, "stage", "7401"))
	}
}

func TestValuesReachEveryPod(t *testing.T) {
	objects := renderObjects(t, `
log: &role {podLabels: {team: docs}, podAnnotations: {mesh: "false"}, env: [{name: A, value: b}], envFrom: [{secretRef: {name: keys}}]}
gateway: *role
dispatcher: {<<: *role, replicas: 1}
workerDefaults: *role
workers: {uppercase: {protocol: document, headers: {Authorization: "Bearer ${KEY}"}}}
hooks: {podLabels: {team: docs}, podAnnotations: {mesh: "false"}, resources: {limits: {memory: 77Mi}}}`)
	for _, name := range []string{
		"StatefulSet/vireo-log-0", "Deployment/vireo-gateway", "Deployment/vireo-dispatcher",
		"Deployment/vireo-worker-redact", "Deployment/vireo-worker-uppercase", "Job/vireo-init", "Job/vireo-apply",
	} {
		require.Regexp(t, `(?s)annotations:\s+mesh: "false"\s+labels:.*team: docs`, objects[name], name)
		if strings.HasPrefix(name, "Job") {
			require.Contains(t, objects[name], "memory: 77Mi")
		} else {
			require.Regexp(t, `(?s)name: VIREO_NAME.*name: A\s+value: b.*envFrom:\s+- secretRef:\s+name: keys`, objects[name], name)
		}
	}
	require.Regexp(t, `(?s)--protocol=document.*--send=input.*--header=Authorization: Bearer \${KEY}`, objects["Deployment/vireo-worker-uppercase"])
}

// helm upgrade --reuse-values takes the defaults of the installed chart, which lack newer keys.
func TestChartRendersWithoutItsOptionalKeys(t *testing.T) {
	objects := renderObjects(t, `
{hooks: null, podMonitor: null, restore: null, log: &role {podLabels: null, podAnnotations: null, env: null, envFrom: null},
 gateway: *role, workerDefaults: {<<: *role, protocol: null, send: null, headers: null}}`)
	require.Contains(t, objects["Job/vireo-init"], "--rerun-unfinished=false")
	require.Contains(t, objects["Deployment/vireo-worker-uppercase"], "--handler-token-file")
}

func TestValuesThatCannotWorkAreRefused(t *testing.T) {
	for values, expected := range map[string]string{
		"gateway: {podLabels: {app.kubernetes.io/name: x}}":                                      "podLabels cannot set",
		"workers: {redact: {protocol: document}}":                                                "need a handlerURL",
		"workers: {uppercase: {members: {x: {}}}}":                                               "x, which is not a stage with group uppercase",
		"workers: {uppercase: {send: input}}":                                                    "needs the protocol document or inference",
		"workers: {x: {handlerURL: 'http://localhost:1/'}}":                                      "container.image is required",
		"{streams: [{name: s, route: [uppercase]}], workers: {uppercase: {protocol: document}}}": "send: payload",
	} {
		output, err := renderChart(t, values)
		require.Error(t, err)
		require.Contains(t, output, expected)
	}
}

// Helm reads such text as a number or a boolean, and would write another name into the cluster file.
func TestUnquotedNameIsRefused(t *testing.T) {
	for _, template := range []string{
		"stages: [{name: %s}]", "stages: [{name: a, group: %s}]", "stages: [{name: a, canary: {version: %s}}]",
		"stages: [{name: a, canary: {streams: [%s]}}]", "streams: [{name: %s}]", "streams: [{name: s, route: [%s]}]",
	} {
		for _, text := range []string{"2027.10", "010", "no"} {
			output, err := renderChart(t, fmt.Sprintf(template, text))
			require.Error(t, err, template)
			require.Contains(t, output, "string")
		}
		output, err := renderChart(t, fmt.Sprintf(template, `"010"`))
		require.NoError(t, err, output)
		require.Contains(t, output, `"010"`)
	}
}

func TestHostsOfStagesOutlastEveryWorker(t *testing.T) {
	objects := renderObjects(t, "{dispatcher: {replicas: 1}, workers: {redact: {terminationGracePeriodSeconds: 4000}}}")
	for _, name := range []string{"Deployment/vireo-dispatcher", "StatefulSet/vireo-log-0"} {
		require.Contains(t, objects[name], "terminationGracePeriodSeconds: 4015", name)
	}
}

// startAPIServer returns the kubeconfig of a mock cluster whose log nodes have volumes of 1Ti.
func startAPIServer(t *testing.T) (kubeconfigPath string) {
	routes := http.NewServeMux()
	for path, body := range map[string]string{
		"/version":      `{"major": "1", "minor": "34", "gitVersion": "v1.34.0"}`,
		"/api":          `{}`,
		"/apis":         `{"groups": [{"name": "apps", "versions": [{"groupVersion": "apps/v1", "version": "v1"}]}]}`,
		"/apis/apps/v1": `{"groupVersion": "apps/v1", "resources": [{"name": "statefulsets", "kind": "StatefulSet", "namespaced": true}]}`,
		"/apis/apps/v1/namespaces/default/statefulsets/vireo-log-0": `{"apiVersion": "apps/v1", "kind": "StatefulSet",
			"spec": {"volumeClaimTemplates": [{"spec": {"resources": {"requests": {"storage": "1Ti"}}}}]}}`,
	} {
		routes.HandleFunc("GET "+path, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("Content-Type", "application/json")
			_, _ = io.WriteString(response, body)
		})
	}
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	kubeconfigPath = filepath.Join(t.TempDir(), "kubeconfig")
	require.NoError(t, os.WriteFile(kubeconfigPath, fmt.Appendf(nil,
		"current-context: a\ncontexts: [{name: a, context: {cluster: a}}]\nclusters: [{name: a, cluster: {server: %q}}]", server.URL), 0o600))
	return kubeconfigPath
}

func TestChangedStorageIsRefusedBeforeAnythingIsApplied(t *testing.T) {
	kubeconfigPath := startAPIServer(t)
	// An invalid label ends the rendering just after the check, because the mock cannot validate objects.
	const passed, refused = "podLabels cannot set", "StatefulSet vireo-log-0 has 1Ti"
	for storage, expected := range map[string]string{
		"size: 1Ti": passed, "size: 1024Gi": passed, "size: 1T": refused, "size: 1Ti, className: fast": refused,
	} {
		output, err := renderChart(t, "log: {podLabels: {vireo/cell: x}, storage: {"+storage+"}}", "--dry-run=server", "--kubeconfig", kubeconfigPath)
		require.Error(t, err)
		require.Contains(t, output, expected, storage)
	}
}

func TestFirstStageChoosesItsContentByEachRequestsRoute(t *testing.T) {
	objects := renderObjects(t, "workers: {redact: {handlerURL: 'http://127.0.0.1:1/', protocol: document}}")
	require.Contains(t, objects["Deployment/vireo-worker-redact"], "--send=auto")
}

func TestPodsOfDeploymentsReplaceMissingNodes(t *testing.T) {
	objects := renderObjects(t, "dispatcher: {replicas: 2}")
	require.Contains(t, objects["Deployment/vireo-gateway"], "--generated-name")
	require.Contains(t, objects["Deployment/vireo-dispatcher"], "--generated-name")
}

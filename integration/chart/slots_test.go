package chart

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlotsGetTheirOwnContainersAndScaleByPods(t *testing.T) {
	objects := renderObjects(t, `workers:
  redact: {slots: 8, maxReplicas: 10}
  copies: {stage: redact, slots: 2, handlerURL: "http://127.0.0.1:$PORT/", container: {image: team, env: [{name: PORT, value: "9000"}]}}
  shared: {stage: redact, slots: 2, handlerURL: "http://127.0.0.1:1/", sharedService: true, container: {image: team}}
  remote: {stage: redact, slots: 2, handlerURL: "https://localhost.invalid/"}`)
	require.Regexp(t, `name: VIREO_SLOTS\s+value: "8"`, objects["Deployment/vireo-worker-redact"])
	require.Contains(t, objects["HorizontalPodAutoscaler/vireo-worker-redact"], `averageValue: "8"`)
	copies := objects["Deployment/vireo-worker-copies"]
	for _, expected := range []string{"--slots=2", "--ports=8000,8001", "--handler-token-file", "name: stage-0", "name: stage-1", `name: PORT\s+value: "8001"`} {
		require.Regexp(t, expected, copies)
	}
	require.NotContains(t, copies, "--shared-service")
	require.NotContains(t, copies, "9000")
	require.Contains(t, objects["Deployment/vireo-worker-shared"], "--shared-service")
	require.Contains(t, objects["Deployment/vireo-worker-remote"], "--shared-service")

	output, err := renderChart(t, "workers: {uppercase: {slots: 2, handlerURL: 'http://127.0.0.1:1/'}}")
	require.Error(t, err)
	require.Contains(t, output, "several slots and one container")
}

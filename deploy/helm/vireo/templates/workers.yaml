{{- range $key, $overrides := .Values.workers }}
{{- $worker := mergeOverwrite (deepCopy $.Values.workerDefaults) $overrides }}
{{- $_ := set $worker "stage" ($worker.stage | default $key) }}
{{- $image := required (printf "workers.%s.container.image is required" $key) $worker.container.image }}
{{- $version := printf "%s-%s" (base $image | trunc 50) (toJson $worker.container | sha256sum | trunc 8) }}
{{- $_ := set $worker "version" ($worker.version | default $version) }}
{{- $_ := set $worker "members" list }}
{{- range $.Values.stages }}
{{- if eq (.group | default "") $worker.stage }}
{{- $_ := append $worker.members .name | set $worker "members" }}
{{- end }}
{{- end }}
{{- $name := printf "%s-worker-%s" $.Release.Name $key }}
{{- $labels := printf "%s\nvireo/worker: %q" (include "vireo.labels" (list $ "worker")) $key }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  {{- if not $worker.maxReplicas }}
  replicas: {{ $worker.replicas }}
  {{- end }}
  # A Go stage has no readiness probe, so this is its time to join.
  minReadySeconds: 5
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 10%}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec: {{- include "vireo.pod" (list $ $worker.pod (include "vireo.workerPod" (list $ $worker $labels))) | nindent 6 }}
---
{{ include "vireo.disruptionBudget" (list $name $labels "5%" "AlwaysAllow") }}
{{- if $worker.maxReplicas }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ $worker.replicas }}
  maxReplicas: {{ $worker.maxReplicas }}
  metrics:
    - type: External
      external:
        metric:
          name: vireo_stage_desired_replicas
          selector:
            matchLabels: {release: {{ quote $.Release.Name }}, stage: {{ quote $worker.stage }}}
        target: {type: AverageValue, averageValue: "1"}
  behavior:
    scaleUp:
      policies: [{type: Pods, value: {{ $worker.maxReplicas }}, periodSeconds: 15}]
      {{- if semverCompare ">=1.35.0-0" $.Capabilities.KubeVersion.Version }}
      # The default ignores a shortage of up to 10%.
      tolerance: "0"
      {{- end }}
    # The metric holds its peak for 30 s, but starts again with each leader.
    scaleDown: {stabilizationWindowSeconds: 60}
{{- end }}
{{- end }}

{{- define "vireo.workerPod" }}
{{- $worker := index . 1 }}
{{- $labels := index . 2 }}
{{- $ := index . 0 }}
{{- $security := dict "allowPrivilegeEscalation" false "capabilities" (dict "drop" (list "ALL")) }}
{{- $container := mergeOverwrite (dict "name" "stage" "securityContext" $security) (deepCopy $worker.container) }}
{{- $wiring := include (empty $worker.handlerURL | ternary "vireo.goStageWiring" "vireo.handlerWiring") $worker | fromYaml }}
{{- range $field, $entries := $wiring }}
{{- $_ := get $container $field | default list | concat $entries | set $container $field }}
{{- end }}
terminationGracePeriodSeconds: {{ $worker.terminationGracePeriodSeconds }}
{{ include "vireo.spread" $labels }}
{{- if $worker.handlerURL }}
# A sidecar is stopped after the other containers, so the worker drains first.
initContainers: [{{ set $container "restartPolicy" "Always" | toJson }}]
containers:
  - name: worker
    {{- include "vireo.container" $ | nindent 4 }}
    args:
      {{- include "vireo.nodeArguments" "worker" | nindent 6 }}
      - {{ printf "--stage=%s" $worker.stage | quote }}
      - {{ printf "--version=%s" $worker.version | quote }}
      {{- range $member := $worker.members | default (list "") }}
      {{- with $member }}
      - {{ printf "--member=%s" . | quote }}
      {{- end }}
      - {{ replace "$MEMBER" $member $worker.handlerURL | printf "--handler-url=%s" | quote }}
      - --handler-token-file=/etc/vireo/worker/handler.token
      {{- range $worker.args }}
      - {{ quote . }}
      {{- end }}
      {{- end }}
    ports: [{name: metrics, containerPort: 7401}]
    {{- include "vireo.probes" $ | nindent 4 }}
    resources: {{ toJson $worker.resources }}
    volumeMounts: [{name: worker-credentials, mountPath: /etc/vireo/worker}]
{{- else }}
containers: [{{ toJson $container }}]
{{- end }}
volumes:
  {{- include "vireo.credentials" (list $ "worker") | nindent 2 }}
  - name: handler-token
    secret:
      secretName: {{ $.Release.Name }}-worker
      defaultMode: 0440
      items: [{key: handler.token, path: handler.token}]
{{- end }}

{{/* What a team's container gets, as a Go stage or as an HTTP service. Both take the worker's values. */}}
{{- define "vireo.goStageWiring" }}
env:
  - {name: VIREO_CLUSTER_DIR, value: /etc/vireo/worker}
  - {name: VIREO_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: VIREO_STAGE, value: {{ quote .stage }}}
  - {name: VIREO_MEMBERS, value: {{ join "," .members | quote }}}
  - {name: VIREO_VERSION, value: {{ quote .version }}}
volumeMounts: [{name: worker-credentials, mountPath: /etc/vireo/worker}]
{{- end }}

{{- define "vireo.handlerWiring" }}
env: [{name: VIREO_HANDLER_TOKEN_FILE, value: /etc/vireo/handler/handler.token}]
volumeMounts: [{name: handler-token, mountPath: /etc/vireo/handler}]
{{- end }}

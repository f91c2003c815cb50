{{- range $key, $overrides := .Values.workers }}
{{- $worker := mergeOverwrite (deepCopy $.Values.workerDefaults) $overrides }}
{{- $_ := set $worker "stage" ($worker.stage | default $key) }}
{{- $isRemote := and $worker.handlerURL (not (regexMatch `^https?://([^/?#@]*@)?(localhost|127(\.\d+){3}|\[::1\])(:(\d+|\$PORT))?(/|$)` $worker.handlerURL)) }}
{{- $version := printf "url-%s" (sha256sum $worker.handlerURL | trunc 8) }}
{{- if or $worker.container (not $isRemote) }}
{{- $image := required (printf "workers.%s.container.image is required" $key) $worker.container.image }}
{{- $version = printf "%s-%s" (base $image | trunc 50) (toJson $worker.container | sha256sum | trunc 8) }}
{{- end }}
{{- if and (not $worker.handlerURL) (or $worker.protocol $worker.send $worker.headers) }}
{{- fail (printf "workers.%s has protocol, send or headers, which need a handlerURL" $key) }}
{{- end }}
{{- $_ := set $worker "ports" list }}
{{- if contains "$PORT" $worker.handlerURL }}
{{- if $isRemote }}
{{- fail (printf "workers.%s.handlerURL uses $PORT, which needs a loopback host" $key) }}
{{- end }}
{{- $_ := untilStep 8000 (add 8000 $worker.slots | int) 1 | set $worker "ports" }}
{{- else if $isRemote }}
{{- $_ := set $worker "sharedService" true }}
{{- else if and $worker.handlerURL (gt (int $worker.slots) 1) (not $worker.sharedService) }}
{{- fail (printf "workers.%s has several slots and one container; put $PORT in handlerURL for a container per slot, or set sharedService" $key) }}
{{- end }}
{{- /* The handler token opens every stage, so only a service in this pod that speaks the batch protocol gets it. */}}
{{- $isBatch := printf "--protocol=%s %s" $worker.protocol (join " " $worker.args) | regexMatch "--protocol[= ](document|inference)" | not }}
{{- $_ := set $worker "usesToken" (and $worker.handlerURL $isBatch (not $isRemote)) }}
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
    metadata: {{ include "vireo.podMetadata" (list $worker $labels) }}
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
        target: {type: AverageValue, averageValue: {{ quote $worker.slots }}}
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
{{- $wiring := dict }}
{{- if not $worker.handlerURL }}
{{- $wiring = include "vireo.goStageWiring" $worker | fromYaml }}
{{- else if $worker.usesToken }}
{{- $wiring = include "vireo.handlerWiring" $worker | fromYaml }}
{{- end }}
{{- range $field, $entries := $wiring }}
{{- $_ := get $container $field | default list | concat $entries | set $container $field }}
{{- end }}
terminationGracePeriodSeconds: {{ $worker.terminationGracePeriodSeconds }}
{{ include "vireo.spread" $labels }}
{{- if $worker.handlerURL }}
{{- if $worker.container }}
# A sidecar is stopped after the other containers, so the worker drains first.
initContainers:
  {{- $_ := set $container "restartPolicy" "Always" }}
  {{- range $slot, $port := $worker.ports }}
  {{- $copy := set (deepCopy $container) "name" (printf "%s-%d" $container.name $slot) }}
  - {{ $copy.env | default list | concat (list (dict "name" "PORT" "value" (toString $port))) | set $copy "env" | toJson }}
  {{- else }}
  - {{ toJson $container }}
  {{- end }}
{{- end }}
containers:
  - name: worker
    {{- include "vireo.nodeContainer" (list $ $worker) | nindent 4 }}
    args:
      {{- include "vireo.nodeArguments" "worker" | nindent 6 }}
      - {{ printf "--stage=%s" $worker.stage | quote }}
      - {{ printf "--version=%s" $worker.version | quote }}
      - --slots={{ $worker.slots }}
      {{- if $worker.sharedService }}
      - --shared-service
      {{- end }}
      {{- range $member := $worker.members | default (list "") }}
      {{- with $member }}
      - {{ printf "--member=%s" . | quote }}
      {{- end }}
      - {{ replace "$MEMBER" $member $worker.handlerURL | printf "--handler-url=%s" | quote }}
      {{- with $worker.ports }}
      - --ports={{ join "," . }}
      {{- end }}
      {{- if $worker.usesToken }}
      - --handler-token-file=/etc/vireo/worker/handler.token
      {{- end }}
      {{- if has $worker.protocol (list "document" "inference") }}
      - --protocol={{ $worker.protocol }}
      - --send={{ include "vireo.send" (list $ ($member | default $worker.stage) $worker.send) }}
      {{- else if $worker.send }}
      {{- fail (printf "the workers of %s have send, which needs the protocol document or inference" $worker.stage) }}
      {{- end }}
      {{- range $name, $value := $worker.headers }}
      - {{ printf "--header=%s: %s" $name $value | quote }}
      {{- end }}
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
  - name: worker-credentials
    secret:
      secretName: {{ $.Release.Name }}-worker
      defaultMode: 0440
      {{- if not $worker.handlerURL }}
      # A team's program gets neither the handler token nor the metrics token.
      items: [{key: node.pem, path: node.pem}, {key: topology.json, path: topology.json}]
      {{- end }}
  {{- if $worker.usesToken }}
  - name: handler-token
    secret:
      secretName: {{ $.Release.Name }}-worker
      defaultMode: 0440
      items: [{key: handler.token, path: handler.token}]
  {{- end }}
{{- end }}

{{/* The value of --send, by the rules of a cluster file. Takes ($ STAGE SEND). */}}
{{- define "vireo.send" -}}
{{- $values := (index . 0).Values }}
{{- $stage := index . 1 }}
{{- $firstStage := (first $values.stages).name }}
{{- $send := index . 2 | default (eq $stage $firstStage | ternary "auto" "input") }}
{{- range $values.streams }}
{{- if and (eq $send "input") (eq $stage (.route | default (list $firstStage) | first)) }}
{{- fail (printf "stream %s starts at stage %s, which has no input there; give its workers send: payload" .name $stage) }}
{{- end }}
{{- end }}
{{- $send }}
{{- end }}

{{/* What a team's container gets, as a Go stage or as an HTTP service. Both take the worker's values. */}}
{{- define "vireo.goStageWiring" }}
env:
  - {name: VIREO_CLUSTER_DIR, value: /etc/vireo/worker}
  - {name: VIREO_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: VIREO_STAGE, value: {{ quote .stage }}}
  - {name: VIREO_MEMBERS, value: {{ join "," .members | quote }}}
  - {name: VIREO_SLOTS, value: {{ quote .slots }}}
  - {name: VIREO_VERSION, value: {{ quote .version }}}
  {{- range .env }}
  - {{ toJson . }}
  {{- end }}
envFrom: {{ toJson (.envFrom | default list) }}
volumeMounts: [{name: worker-credentials, mountPath: /etc/vireo/worker}]
{{- end }}

{{- define "vireo.handlerWiring" }}
env: [{name: VIREO_HANDLER_TOKEN_FILE, value: /etc/vireo/handler/handler.token}]
volumeMounts: [{name: handler-token, mountPath: /etc/vireo/handler}]
{{- end }}

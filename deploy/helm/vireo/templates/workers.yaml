{{- range $key, $overrides := .Values.workers }}
{{- $worker := mergeOverwrite (deepCopy $.Values.workerDefaults) $overrides }}
{{- $_ := include "vireo.completeWorker" (list $ $key $worker) }}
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
            {{- if $worker.memberNames }}
            # The autoscaler adds the values of these stages.
            matchLabels: {release: {{ quote $.Release.Name }}}
            matchExpressions: [{key: stage, operator: In, values: {{ toJson $worker.memberNames }}}]
            {{- else }}
            matchLabels: {release: {{ quote $.Release.Name }}, stage: {{ quote $worker.stage }}}
            {{- end }}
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

{{/* The flags that name the stages and versions of all workers, as a JSON list. Takes $. */}}
{{- define "vireo.workerFlags" }}
{{- $flags := list }}
{{- range $key, $overrides := .Values.workers }}
{{- $worker := mergeOverwrite (deepCopy $.Values.workerDefaults) $overrides }}
{{- $_ := include "vireo.completeWorker" (list $ $key $worker) }}
{{- range $worker.services }}
{{- $flags = printf "--worker=%s=%s" (.name | default $worker.stage) .version | append $flags }}
{{- end }}
{{- end }}
{{- toJson $flags }}
{{- end }}

{{/* Checks an entry of workers, and sets its stage, memberNames, services and version. Takes ($ KEY WORKER). */}}
{{- define "vireo.completeWorker" }}
{{- $key := index . 1 }}
{{- $worker := index . 2 }}
{{- $ := index . 0 }}
{{- $_ := set $worker "stage" ($worker.stage | default $key) }}
{{- $_ := set $worker "memberNames" list }}
{{- range $.Values.stages }}
{{- if eq (.group | default "") $worker.stage }}
{{- $_ := append $worker.memberNames .name | set $worker "memberNames" }}
{{- end }}
{{- end }}
{{- range $name, $_ := $worker.members }}
{{- if not (has $name $worker.memberNames) }}
{{- fail (printf "workers.%s.members has %s, which is not a stage with group %s" $key $name $worker.stage) }}
{{- end }}
{{- end }}
{{- /* A service is the handler of one stage. The members without a container of their own share that of the worker. */}}
{{- $services := list }}
{{- range $index, $name := $worker.memberNames | default (list "") }}
{{- $own := get ($worker.members | default dict) $name | default dict }}
{{- $service := merge (deepCopy $own) (omit $worker "members" "container" "version" | deepCopy) }}
{{- /* The headers of the group may be the credential of another service. */}}
{{- $origin := `^[^/]*//[^/?#]*` }}
{{- $isOtherService := and $worker.handlerURL (or $own.container (ne (regexFind $origin $service.handlerURL) (regexFind $origin $worker.handlerURL))) }}
{{- if $isOtherService }}
{{- $_ := set $service "headers" $own.headers }}
{{- end }}
{{- $_ := set $service "name" $name }}
{{- $_ := set $service "settings" dict }}
{{- range $.Values.stages }}
{{- if eq (toString .name) ($name | default $worker.stage | toString) }}
{{- $_ := set $service "settings" . }}
{{- end }}
{{- end }}
{{- $_ := set $service "path" (empty $own | ternary (printf "workers.%s" $key) (printf "workers.%s.members.%s" $key $name)) }}
{{- $_ := set $service "container" ($own.container | default $worker.container | default dict) }}
{{- $_ := set $service "containerName" (empty $own.container | ternary "stage" (printf "stage%d" $index)) }}
{{- $_ := set $service "firstPort" (empty $own.container | ternary 0 (mul (add1 $index) $worker.slots) | add 8000) }}
{{- $_ := set $service "version" ($own.version | default $worker.version) }}
{{- if and $worker.members (not $service.handlerURL) }}
{{- fail (printf "workers.%s has members, so stage %s needs a handlerURL" $key $name) }}
{{- end }}
{{- $_ := include "vireo.completeService" $service }}
{{- $services = append $services $service }}
{{- end }}
{{- $_ := set $worker "services" $services }}
{{- $_ := set $worker "version" (first $services).version }}
{{- end }}

{{/* Checks a service, and sets its version, ports, sharedService and usesToken. */}}
{{- define "vireo.completeService" }}
{{- $isRemote := and .handlerURL (not (regexMatch `^https?://([^/?#@]*@)?(localhost|127(\.\d+){3}|\[::1\])(:(\d+|\$PORT))?(/|$)` .handlerURL)) }}
{{- $version := printf "url-%s" (sha256sum .handlerURL | trunc 8) }}
{{- if or .container (not $isRemote) }}
{{- $image := required (printf "%s.container.image is required" .path) .container.image }}
{{- $version = printf "%s-%s" (base $image | trunc 50) (toJson .container | sha256sum | trunc 8) }}
{{- end }}
{{- $_ := set . "version" (.version | default $version) }}
{{- if and (not .handlerURL) (or .protocol .send .headers) }}
{{- fail (printf "%s has protocol, send or headers, which need a handlerURL" .path) }}
{{- end }}
{{- if .handlerURL }}
{{- range $key := list "protocol" "send" }}
{{- $_ := get $ $key | default (get $.settings $key) | set $ $key }}
{{- end }}
{{- range $key := list "headers" "ready_url" }}
{{- if and (get $.settings $key) (not (get $ $key)) (not (contains (replace "_" "-" $key | trimSuffix "s" | printf "--%s") (join " " $.args))) }}
{{- fail (printf "stage %v has %s, which may be for another service than that of %s; set it there, as headers or in args" $.settings.name $key $.path) }}
{{- end }}
{{- end }}
{{- end }}
{{- $_ := set . "ports" list }}
{{- if contains "$PORT" .handlerURL }}
{{- if $isRemote }}
{{- fail (printf "%s.handlerURL uses $PORT, which needs a loopback host" .path) }}
{{- end }}
{{- $_ := untilStep (int .firstPort) (add .firstPort .slots | int) 1 | set . "ports" }}
{{- else if $isRemote }}
{{- $_ := set . "sharedService" true }}
{{- else if and .handlerURL (gt (int .slots) 1) (not .sharedService) }}
{{- fail (printf "%s has several slots and one container; put $PORT in handlerURL for a container per slot, or set sharedService" .path) }}
{{- end }}
{{- /* The handler token opens every stage, so only a service in this pod that speaks the batch protocol gets it. */}}
{{- $isBatch := printf "--protocol=%s %s" .protocol (join " " .args) | regexMatch "--protocol[= ](document|inference)" | not }}
{{- $_ := set . "usesToken" (and .handlerURL $isBatch (not $isRemote) | empty | not) }}
{{- end }}

{{/* A team's container as JSON. Takes (SERVICE WIRING). */}}
{{- define "vireo.teamContainer" }}
{{- $service := index . 0 }}
{{- $security := dict "allowPrivilegeEscalation" false "capabilities" (dict "drop" (list "ALL")) }}
{{- $container := mergeOverwrite (dict "name" $service.containerName "securityContext" $security) (deepCopy $service.container) }}
{{- range $field, $entries := index . 1 | fromYaml }}
{{- $_ := get $container $field | default list | concat $entries | set $container $field }}
{{- end }}
{{- toJson $container }}
{{- end }}

{{- define "vireo.workerPod" }}
{{- $worker := index . 1 }}
{{- $labels := index . 2 }}
{{- $ := index . 0 }}
{{- $isGoStage := empty (first $worker.services).handlerURL }}
{{- $usesToken := false }}
{{- $isShared := false }}
{{- /* One service stands for each container: one that uses the token, if any does. */}}
{{- $sidecars := dict }}
{{- range $worker.services }}
{{- $usesToken = or $usesToken .usesToken }}
{{- $isShared = or $isShared .sharedService }}
{{- if and .container (or .usesToken (not (hasKey $sidecars .containerName))) }}
{{- $_ := set $sidecars .containerName . }}
{{- end }}
{{- end -}}
terminationGracePeriodSeconds: {{ $worker.terminationGracePeriodSeconds }}
{{ include "vireo.spread" $labels }}
{{- if not $isGoStage }}
{{- if $sidecars }}
# A sidecar is stopped after the other containers, so the worker drains first.
initContainers:
  {{- range $service := $sidecars }}
  {{- $container := list $service ($service.usesToken | ternary (include "vireo.handlerWiring" $service) "{}") | include "vireo.teamContainer" | fromJson }}
  {{- $_ := set $container "restartPolicy" "Always" }}
  {{- range $slot, $port := $service.ports }}
  {{- $copy := set (deepCopy $container) "name" (printf "%s-%d" $container.name $slot) }}
  {{- /* It comes first, so that other entries can refer to it. */}}
  {{- $environment := list (dict "name" "PORT" "value" (toString $port)) }}
  {{- range $copy.env }}
  {{- if ne .name "PORT" }}
  {{- $environment = append $environment . }}
  {{- end }}
  {{- end }}
  - {{ set $copy "env" $environment | toJson }}
  {{- else }}
  - {{ toJson $container }}
  {{- end }}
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
      {{- if $isShared }}
      - --shared-service
      {{- end }}
      {{- range $service := $worker.services }}
      {{- with .name }}
      - {{ printf "--member=%s" . | quote }}
      {{- end }}
      {{- if ne .version $worker.version }}
      - {{ printf "--member-version=%s=%s" .name .version | quote }}
      {{- end }}
      - {{ replace "$MEMBER" .name .handlerURL | printf "--handler-url=%s" | quote }}
      {{- with .ports }}
      - --ports={{ join "," . }}
      {{- end }}
      {{- if .usesToken }}
      - --handler-token-file=/etc/vireo/worker/handler.token
      {{- end }}
      {{- if has .protocol (list "document" "inference") }}
      - --protocol={{ .protocol }}
      - --send={{ include "vireo.send" (list $ (.name | default $worker.stage) .send) }}
      {{- else if .send }}
      {{- fail (printf "the workers of %s have send, which needs the protocol document or inference" (.name | default $worker.stage)) }}
      {{- end }}
      {{- range $name, $value := .headers }}
      - {{ printf "--header=%s: %s" $name $value | quote }}
      {{- end }}
      {{- include "vireo.serviceArguments" . | indent 6 }}
      {{- range .args }}
      - {{ quote . }}
      {{- end }}
      {{- end }}
    ports: [{name: metrics, containerPort: 7401}]
    {{- include "vireo.probes" $ | nindent 4 }}
    resources: {{ toJson $worker.resources }}
    volumeMounts: [{name: worker-credentials, mountPath: /etc/vireo/worker}]
{{- else }}
containers: [{{ include "vireo.teamContainer" (list (first $worker.services) (include "vireo.goStageWiring" $worker)) }}]
{{- end }}
volumes:
  - name: worker-credentials
    secret:
      secretName: {{ $.Release.Name }}-worker
      defaultMode: 0440
      {{- if $isGoStage }}
      # A team's program gets neither the handler token nor the metrics token.
      items: [{key: node.pem, path: node.pem}, {key: topology.json, path: topology.json}]
      {{- end }}
  {{- if $usesToken }}
  - name: handler-token
    secret:
      secretName: {{ $.Release.Name }}-worker
      defaultMode: 0440
      items: [{key: handler.token, path: handler.token}]
  {{- end }}
{{- end }}

{{/* The flags for the keys of a cluster file's stage that describe its service. A flag in args takes precedence. */}}
{{- define "vireo.serviceArguments" }}
{{- $flags := list }}
{{- range $key, $flag := dict "option_headers" "option-header" "option_parameters" "option-parameter" }}
{{- range $option, $target := get $.settings $key | default dict }}
{{- $flags = append $flags (list $flag (printf "%s=%v" $option $target)) }}
{{- end }}
{{- end }}
{{- range $key := list "concurrency" "method" "model_metadata" "allow_close_delimited" }}
{{- with get $.settings $key }}
{{- $flags = append $flags (list (replace "_" "-" $key) .) }}
{{- end }}
{{- end }}
{{- with .settings.not_started_statuses }}
{{- $flags = append $flags (list "not-started-statuses" (join "," .)) }}
{{- end }}
{{- $arguments := join " " .args }}
{{- range $flags }}
{{- if not (contains (printf "--%s" (first .)) $arguments) }}
- {{ printf "--%s=%v" (first .) (last .) | quote }}
{{- end }}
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
  - {name: VIREO_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
  - {name: VIREO_STAGE, value: {{ quote .stage }}}
  - {name: VIREO_MEMBERS, value: {{ join "," .memberNames | quote }}}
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

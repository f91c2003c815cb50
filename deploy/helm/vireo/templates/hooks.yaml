{{- /*
The job "init" creates the credentials before any node starts, or checks that they exist. Helm
does not own them, so they outlive the release, as the volumes do. It refuses values that an existing
cluster cannot take, and applies the settings that must precede the new workers. The job "apply"
applies the others. Where log.cells has risen, "init" prepares the new cells, and the job "cells"
gives them their keys. A rollback runs the jobs as they were rendered for its target, so it has its own.
*/}}
{{- $name := .Release.Name }}
{{- if gt (len $name) 40 }}
{{- fail (printf "the release name has %d characters, expected at most 40, since it is part of each pod's host name" (len $name)) }}
{{- end }}
{{- $jobs := dict "init" "pre-install,pre-upgrade" "apply" "post-install,post-upgrade" "rollback-init" "pre-rollback" "rollback-apply" "post-rollback" }}
{{- if gt (int .Values.log.cells) 1 }}
{{- $_ := set $jobs "cells" "post-install,post-upgrade,post-rollback" }}
{{- end }}
{{- $deletion := dict "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded" }}
{{- $pod := mergeOverwrite (pick .Values.gateway.pod "nodeSelector" "tolerations" "securityContext" | deepCopy) ((.Values.hooks).pod | default dict) }}
{{- $create := dict "apiGroups" (list "") "resources" (list "secrets" "configmaps") "verbs" (list "create") }}
{{- $read := dict "apiGroups" (list "") "resources" (list "secrets") "verbs" (list "get") "resourceNames" (list (printf "%s-log" $name) (printf "%s-admin" $name)) }}
{{- $secrets := list }}
{{- range list "log" "gateway" "worker" "dispatcher" }}
{{- $secrets = printf "%s-%s" $name . | append $secrets }}
{{- end }}
{{- $patch := dict "apiGroups" (list "") "resources" (list "secrets") "verbs" (list "patch") "resourceNames" $secrets }}
{{- $statefulSets := list }}
{{- $logPods := list }}
{{- range $cell := until (int .Values.log.cells) }}
{{- $statefulSets = printf "%s-log-%d" $name $cell | append $statefulSets }}
{{- range until (int $.Values.log.members) }}
{{- $logPods = printf "%s-log-%d-%d" $name $cell . | append $logPods }}
{{- end }}
{{- end }}
{{- $listPods := dict "apiGroups" (list "") "resources" (list "pods") "verbs" (list "list") }}
{{- $listDeployments := dict "apiGroups" (list "apps") "resources" (list "deployments") "verbs" (list "list") }}
{{- $deletePods := dict "apiGroups" (list "") "resources" (list "pods") "verbs" (list "delete") "resourceNames" $logPods }}
{{- $deleteSets := dict "apiGroups" (list "apps") "resources" (list "statefulsets") "verbs" (list "delete") "resourceNames" $statefulSets }}
{{- $laterJobs := list (printf "%s-apply" $name) (printf "%s-rollback-apply" $name) (printf "%s-cells" $name) }}
{{- $suspend := dict "apiGroups" (list "batch") "resources" (list "jobs") "verbs" (list "get" "patch") "resourceNames" $laterJobs }}
{{- $initRules := list $create $read $patch $listPods $deletePods $deleteSets $suspend }}
{{ include "vireo.serviceAccount" (list $ (printf "%s-init" $name) $initRules (merge (dict "helm.sh/hook" "pre-install,pre-upgrade,pre-rollback") $deletion) $pod) }}
---
{{- /* It is no hook, because Helm deletes those at its timeout, which the job may outlast. */}}
{{ include "vireo.serviceAccount" (list $ (printf "%s-apply" $name) (list $listPods $listDeployments) dict $pod) }}

{{- range $job, $events := $jobs }}
{{- $annotations := merge (dict "helm.sh/hook" $events) $deletion }}
{{- $step := trimPrefix "rollback-" $job }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}-{{ $job }}
  annotations: {{ toJson $annotations }}
data:
  vireo.yaml: | {{- include "vireo.clusterFile" $ | trim | nindent 4 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-{{ $job }}
  labels: {{- include "vireo.labels" (list $ $job) | nindent 4 }}
  annotations: {{ merge (dict "helm.sh/hook-weight" (eq $job "cells" | ternary "2" "1")) $annotations | toJson }}
spec:
  # A new node may not reach the API server yet, and "apply" may start before the gateways are ready.
  backoffLimit: {{ eq $step "init" | ternary 1 4 }}
  template:
    metadata: {{ include "vireo.podMetadata" (list ($.Values.hooks | default dict) (include "vireo.labels" (list $ $job))) }}
    spec: {{- include "vireo.pod" (list $ $pod (include (printf "vireo.%sPod" $step) (list $ $job))) | nindent 6 }}
{{- end }}

{{/* The pod of each job takes ($ JOB). */}}
{{- define "vireo.initPod" }}
{{- $job := index . 1 }}
{{- $ := index . 0 }}
{{- $isRollback := ne $job "init" }}
{{- $restores := and ($.Values.restore).volume (not $isRollback) }}
{{- with $ }}
serviceAccountName: {{ .Release.Name }}-init
restartPolicy: Never
containers:
  - name: init
    resources: {{ toJson (.Values.hooks).resources }}
    {{- /* A restore writes to the object store, with the gateways' credentials. */}}
    {{- if and $restores .Values.objectStore }}
    {{- include "vireo.nodeContainer" (list $ .Values.gateway) | nindent 4 }}
    {{- else }}
    {{- include "vireo.container" $ | nindent 4 }}
    {{- end }}
    args: [kubernetes, init, --config=/etc/vireo/config/vireo.yaml, --release={{ .Release.Name }}, --must-exist={{ or .Release.IsUpgrade $isRollback }},
      "--url=https://{{ .Release.Name }}-gateway:8443",
      --log-template-hash={{ include "vireo.logTemplateHash" $ }},
      {{- range include "vireo.workerFlags" $ | fromJsonArray }} {{ quote . }},{{ end }}
      {{- if $isRollback }} --rollback]
      {{- else }}
      {{- if (.Values.restore).withoutObjects }} --without-objects,{{ end }}
      {{ include "vireo.backupFlag" $ }}, --rerun-unfinished={{ (.Values.restore).rerunUnfinished | default false }},
      --keep-tokens={{ (.Values.restore).keepTokens | default false }}]
      {{- end }}
    volumeMounts:
      - {name: config, mountPath: /etc/vireo/config}
      - {name: temporary, mountPath: /tmp}
      {{- if not $isRollback }}{{ include "vireo.backupMount" $ | nindent 6 }}{{ end }}
volumes:
  - {name: config, configMap: {name: {{ .Release.Name }}-{{ $job }}}}
  - {name: temporary, emptyDir: {medium: Memory}}
  {{- if not $isRollback }}{{ include "vireo.backupVolume" $ | nindent 2 }}{{ end }}
{{- end }}
{{- end }}

{{- define "vireo.applyPod" }}
{{- $name := (index . 0).Release.Name }}
serviceAccountName: {{ $name }}-apply
{{- $arguments := printf "kubernetes, apply, --config=/etc/vireo/config/vireo.yaml, --release=%s, --rollback=%t" $name (ne (index . 1) "apply") }}
{{- range $key, $_ := (index . 0).Values.workers }}
{{- $arguments = printf "%s, --deployment=%s-worker-%s" $arguments $name $key }}
{{- end }}
{{- include "vireo.adminPod" (append . $arguments) }}
{{- end }}

{{- define "vireo.cellsPod" }}
{{- include "vireo.adminPod" (append . "kubernetes, add-cells, --config=/etc/vireo/config/vireo.yaml") }}
{{- end }}

{{/* Takes ($ JOB ARGUMENTS). */}}
{{- define "vireo.adminPod" }}
{{- $job := index . 1 }}
{{- $arguments := index . 2 }}
{{- $ := index . 0 }}
restartPolicy: Never
containers:
  - name: {{ $job }}
    resources: {{ toJson ($.Values.hooks).resources }}
    {{- omit (include "vireo.container" $ | fromYaml) "env" | toYaml | nindent 4 }}
    args: [{{ $arguments }}, "--url=https://{{ $.Release.Name }}-gateway:8443", --ca-file=/etc/vireo/admin/ca.pem]
    env:
      - name: VIREO_ADMIN_TOKEN
        valueFrom: {secretKeyRef: {name: {{ $.Release.Name }}-admin, key: admin.token}}
    volumeMounts:
      - {name: config, mountPath: /etc/vireo/config}
      - {name: admin-credentials, mountPath: /etc/vireo/admin}
volumes:
  - {name: config, configMap: {name: {{ $.Release.Name }}-{{ $job }}}}
  {{- include "vireo.credentials" (list $ "admin") | nindent 2 }}
{{- end }}

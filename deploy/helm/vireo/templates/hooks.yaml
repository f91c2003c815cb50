{{- /*
The job "init" creates the credentials before any node starts, or checks that they exist. Helm
does not own them, so they outlive the release, as the volumes do. The job "apply" gives the
running cluster the values' streams and stage limits. Where log.cells has risen, "init"
prepares the new cells, and the job "cells" gives them their keys.
*/}}
{{- $name := .Release.Name }}
{{- if gt (len $name) 40 }}
{{- fail (printf "the release name has %d characters, expected at most 40, since it is part of each pod's host name" (len $name)) }}
{{- end }}
{{- $before := dict "helm.sh/hook" "pre-install,pre-upgrade" "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded" }}
{{- $after := merge (dict "helm.sh/hook" "post-install,post-upgrade") $before }}
{{- $create := dict "apiGroups" (list "") "resources" (list "secrets" "configmaps") "verbs" (list "create") }}
{{- $read := dict "apiGroups" (list "") "resources" (list "secrets") "verbs" (list "get") "resourceNames" (list (printf "%s-log" $name) (printf "%s-admin" $name)) }}
{{- $secrets := list }}
{{- range list "log" "gateway" "worker" "dispatcher" }}
{{- $secrets = printf "%s-%s" $name . | append $secrets }}
{{- end }}
{{- $patch := dict "apiGroups" (list "") "resources" (list "secrets") "verbs" (list "patch") "resourceNames" $secrets }}
{{ include "vireo.serviceAccount" (list $ (printf "%s-init" $name) (list $create $read $patch) $before) }}
{{- $jobs := dict "init" $before "apply" $after }}
{{- if gt (int .Values.log.cells) 1 }}
{{- $_ := set $jobs "cells" $after }}
{{- end }}

{{- range $job, $annotations := $jobs }}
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
  backoffLimit: {{ eq $job "init" | ternary 1 4 }}
  template:
    metadata: {{ include "vireo.podMetadata" (list ($.Values.hooks | default dict) (include "vireo.labels" (list $ $job))) }}
    {{- $pod := mergeOverwrite (pick $.Values.gateway.pod "nodeSelector" "tolerations" "securityContext" | deepCopy) (($.Values.hooks).pod | default dict) }}
    spec: {{- include "vireo.pod" (list $ $pod (include (printf "vireo.%sPod" $job) $)) | nindent 6 }}
{{- end }}

{{- define "vireo.initPod" }}
serviceAccountName: {{ .Release.Name }}-init
restartPolicy: Never
containers:
  - name: init
    resources: {{ toJson (.Values.hooks).resources }}
    {{- /* A restore writes to the object store, with the gateways' credentials. */}}
    {{- if and (.Values.restore).volume .Values.objectStore }}
    {{- include "vireo.nodeContainer" (list $ .Values.gateway) | nindent 4 }}
    {{- else }}
    {{- include "vireo.container" $ | nindent 4 }}
    {{- end }}
    args: [kubernetes, init, --config=/etc/vireo/config/vireo.yaml, --release={{ .Release.Name }}, --must-exist={{ .Release.IsUpgrade }},
      "--url=https://{{ .Release.Name }}-gateway:8443",
      {{- if (.Values.restore).withoutObjects }} --without-objects,{{ end }}
      {{ include "vireo.backupFlag" $ }}, --rerun-unfinished={{ (.Values.restore).rerunUnfinished | default false }},
      --keep-tokens={{ (.Values.restore).keepTokens | default false }}]
    volumeMounts:
      - {name: config, mountPath: /etc/vireo/config}
      - {name: temporary, mountPath: /tmp}
      {{- include "vireo.backupMount" $ | nindent 6 }}
volumes:
  - {name: config, configMap: {name: {{ .Release.Name }}-init}}
  - {name: temporary, emptyDir: {medium: Memory}}
  {{- include "vireo.backupVolume" $ | nindent 2 }}
{{- end }}

{{- define "vireo.applyPod" }}
{{- include "vireo.adminPod" (list $ "apply" "config, apply, /etc/vireo/config/vireo.yaml, --wait=4m") }}
{{- end }}

{{- define "vireo.cellsPod" }}
{{- include "vireo.adminPod" (list $ "cells" "kubernetes, add-cells, --config=/etc/vireo/config/vireo.yaml") }}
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

{{- /*
The job "init" creates the credentials before any node starts, or checks that they exist. Helm
does not own them, so they outlive the release, as the volumes do. The job "apply" gives the
running cluster the values' streams and stage limits.
*/}}
{{- $name := .Release.Name }}
{{- if gt (len $name) 40 }}
{{- fail (printf "the release name has %d characters, expected at most 40, since it is part of each pod's host name" (len $name)) }}
{{- end }}
{{- $before := dict "helm.sh/hook" "pre-install,pre-upgrade" "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded" }}
{{- $after := merge (dict "helm.sh/hook" "post-install,post-upgrade") $before }}
{{- $create := dict "apiGroups" (list "") "resources" (list "secrets" "configmaps") "verbs" (list "create") }}
{{- $read := dict "apiGroups" (list "") "resources" (list "secrets") "verbs" (list "get") "resourceNames" (list (printf "%s-log" $name)) }}
{{ include "vireo.serviceAccount" (list $ (printf "%s-init" $name) (list $create $read) $before) }}

{{- range $job, $annotations := dict "init" $before "apply" $after }}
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
  annotations: {{ merge (dict "helm.sh/hook-weight" "1") $annotations | toJson }}
spec:
  # A new node may not reach the API server yet, and "apply" may start before the gateways are ready.
  backoffLimit: {{ eq $job "apply" | ternary 4 1 }}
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
restartPolicy: Never
containers:
  - name: apply
    resources: {{ toJson (.Values.hooks).resources }}
    {{- omit (include "vireo.container" $ | fromYaml) "env" | toYaml | nindent 4 }}
    args: [config, apply, /etc/vireo/config/vireo.yaml, "--url=https://{{ .Release.Name }}-gateway:8443", --ca-file=/etc/vireo/admin/ca.pem, --wait=4m]
    env:
      - name: VIREO_ADMIN_TOKEN
        valueFrom: {secretKeyRef: {name: {{ .Release.Name }}-admin, key: admin.token}}
    volumeMounts:
      - {name: config, mountPath: /etc/vireo/config}
      - {name: admin-credentials, mountPath: /etc/vireo/admin}
volumes:
  - {name: config, configMap: {name: {{ .Release.Name }}-apply}}
  {{- include "vireo.credentials" (list $ "admin") | nindent 2 }}
{{- end }}

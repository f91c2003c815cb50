{{/* The labels of one role's objects, which also select its pods. Takes ($ ROLE). */}}
{{- define "vireo.labels" -}}
app.kubernetes.io/name: vireo
app.kubernetes.io/instance: {{ (index . 0).Release.Name | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* A pod's metadata. Takes (ROLE_VALUES LABELS). */}}
{{- define "vireo.podMetadata" -}}
{{- $role := index . 0 }}
{{- $labels := index . 1 | fromYaml }}
{{- range $name, $_ := $role.podLabels }}
{{- if hasKey $labels $name }}
{{- fail (printf "podLabels cannot set %s, by which the chart selects its pods" $name) }}
{{- end }}
{{- end }}
{{- dict "labels" (merge $labels ($role.podLabels | default dict)) "annotations" $role.podAnnotations | toJson }}
{{- end }}

{{/* A pod spec's common fields, overridden by the user's. Takes ($ USER_POD DEFAULTS_YAML). */}}
{{- define "vireo.pod" -}}
{{- $user := index . 1 }}
{{- $pod := index . 2 | fromYaml }}
{{- $security := dict "runAsNonRoot" true "runAsUser" 65532 "runAsGroup" 65532 "fsGroup" 65532 "fsGroupChangePolicy" "OnRootMismatch" "seccompProfile" (dict "type" "RuntimeDefault") }}
{{- $common := dict "automountServiceAccountToken" (hasKey $pod "serviceAccountName") "enableServiceLinks" false "imagePullSecrets" (index . 0).Values.imagePullSecrets "securityContext" $security }}
{{- $lists := dict "volumes" (concat $pod.volumes ($user.volumes | default list)) "containers" (concat $pod.containers ($user.containers | default list)) }}
{{- $_ := set $lists "initContainers" (concat ($user.initContainers | default list) ($pod.initContainers | default list)) }}
{{- mergeOverwrite $common $pod (deepCopy $user) $lists | toYaml }}
{{- end }}

{{/* The fields of a container that runs vireo. Takes $. */}}
{{- define "vireo.container" -}}
image: {{ .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
env:
  - name: VIREO_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - name: POD_IP
    valueFrom: {fieldRef: {fieldPath: status.podIP}}
  - name: VIREO_ZONE
    valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
{{- end }}

{{/* The same with a role's own variables. Takes ($ ROLE_VALUES). */}}
{{- define "vireo.nodeContainer" -}}
{{- $role := index . 1 }}
{{- $container := include "vireo.container" (index . 0) | fromYaml }}
{{- merge (dict "env" (concat $container.env ($role.env | default list)) "envFrom" $role.envFrom) $container | toYaml }}
{{- end }}

{{/* The flags of every node command. Takes ROLE. */}}
{{- define "vireo.nodeArguments" -}}
- {{ . }}
- --cluster-dir=/etc/vireo/{{ . }}
- --name=$(VIREO_NAME)
- --metrics-listen=:7401
- --metrics-allow-remote
{{- end }}

{{- define "vireo.probes" -}}
readinessProbe:
  httpGet: {path: /readyz, port: metrics}
  periodSeconds: 2
  failureThreshold: 2
livenessProbe:
  httpGet: {path: /healthz, port: metrics}
  timeoutSeconds: 5
  failureThreshold: 6
{{- end }}

{{/* A stopping dispatcher or log node waits for the workers' at_most_once batches, and then passes their results on. Takes ($ MIN_SECONDS). */}}
{{- define "vireo.hostGracePeriod" -}}
{{- $values := (index . 0).Values }}
{{- $seconds := $values.workerDefaults.terminationGracePeriodSeconds }}
{{- range $values.workers }}
{{- $seconds = max $seconds (.terminationGracePeriodSeconds | default 0) }}
{{- end }}
{{- add $seconds 15 | max (index . 1) }}
{{- end }}

{{/* The volume with a role's credentials. Takes ($ ROLE). */}}
{{- define "vireo.credentials" -}}
- name: {{ index . 1 }}-credentials
  secret: {secretName: {{ (index . 0).Release.Name }}-{{ index . 1 }}, defaultMode: 0440}
{{- end }}

{{/* Spreads the pods with the given labels over zones and nodes, where it can. Takes LABELS. */}}
{{- define "vireo.spread" -}}
topologySpreadConstraints:
{{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - topologyKey: {{ . }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    matchLabelKeys: [pod-template-hash]
    labelSelector:
      matchLabels: {{- $ | nindent 8 }}
{{- end }}
{{- end }}

{{/* Takes (NAME LABELS MAX_UNAVAILABLE POLICY_FOR_UNREADY_PODS). */}}
{{- define "vireo.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ index . 0 }}
  labels: {{- index . 1 | nindent 4 }}
spec:
  maxUnavailable: {{ index . 2 }}
  unhealthyPodEvictionPolicy: {{ index . 3 }}
  selector:
    matchLabels: {{- index . 1 | nindent 6 }}
{{- end }}

{{/* A service account that may do what RULES allow. So may the one that USER_POD names instead. Takes ($ NAME RULES ANNOTATIONS USER_POD). */}}
{{- define "vireo.serviceAccount" -}}
{{- $name := index . 1 }}
{{- $metadata := dict "name" $name "annotations" (index . 3) | toJson -}}
apiVersion: v1
kind: ServiceAccount
metadata: {{ $metadata }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{ $metadata }}
rules: {{ index . 2 | toJson }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{ $metadata }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
{{- range list $name (index . 4).serviceAccountName | compact | uniq }}
  - {kind: ServiceAccount, name: {{ quote . }}, namespace: {{ (index $ 0).Release.Namespace | quote }}}
{{- end }}
{{- end }}

{{/* The partition of a cell. The values of an earlier chart have only one. Takes ($ CELL). */}}
{{- define "vireo.partition" -}}
{{- $log := (index . 0).Values.log }}
{{- $log.cellsPerPartition | default $log.cells | div (index . 1) }}
{{- end }}

{{/* The cluster file. Takes $. */}}
{{- define "vireo.clusterFile" -}}
{{- $name := .Release.Name }}
{{- $domain := printf "%s.svc.%s" .Release.Namespace .Values.clusterDomain }}
stages: {{- toYaml .Values.stages | nindent 2 }}
streams: {{- toYaml .Values.streams | nindent 2 }}
{{- with .Values.objectStore }}
object_store: {{- toYaml . | nindent 2 }}
{{- end }}
cells:
{{- range $cell := until (int .Values.log.cells) }}
  - partition: {{ include "vireo.partition" (list $ $cell) }}
    members:
  {{- range until (int $.Values.log.members) }}
      - {name: {{ $name }}-log-{{ $cell }}-{{ . }}, address: "{{ $name }}-log-{{ $cell }}-{{ . }}.{{ $domain }}:7400"}
  {{- end }}
{{- end }}
gateways:
  hosts:
    - {{ $name }}-gateway
    - {{ $name }}-gateway.{{ .Release.Namespace }}
    - {{ $name }}-gateway.{{ .Release.Namespace }}.svc
    - {{ $name }}-gateway.{{ $domain }}
    {{- range .Values.gateway.hosts }}
    - {{ quote . }}
    {{- end }}
{{- end }}

{{- $name := printf "%s-log" .Release.Name }}
{{- $permits := list }}
{{- range $cell := until (int .Values.log.cells) }}
{{- range until (int $.Values.log.members) }}
{{- $member := printf "%s-%d-%d" $name $cell . }}
{{- $permits = printf "%s-bootstrap" $member | append $permits }}
# Each member keeps one address. Under a headless Service, DNS caches would
# hide a restarted member from some nodes while it may already lead.
apiVersion: v1
kind: Service
metadata:
  name: {{ $member }}
  labels: {{- include "vireo.labels" (list $ "log") | nindent 4 }}
spec:
  # A member becomes ready only after the others have reached it.
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: {{ $member }}}
  ports: [{name: cluster, port: 7400}]
---
{{- end }}
{{- end }}
{{ include "vireo.serviceAccount" (list $ $name (list (dict "apiGroups" (list "") "resources" (list "configmaps") "verbs" (list "get" "delete") "resourceNames" $permits)) dict ($.Values.log.pod | default dict)) }}

{{- range $cell := until (int .Values.log.cells) }}
{{- $labels := printf "%s\nvireo/cell: \"%d\"" (include "vireo.labels" (list $ "log")) $cell }}
{{- include "vireo.checkStorage" (list $ (printf "%s-%d" $name $cell)) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}-{{ $cell }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $.Values.log.members }}
  # No member is ready until the others run. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata: {{ include "vireo.podMetadata" (list $.Values.log (printf "%s\nvireo/template-hash: %q" $labels (include "vireo.logTemplateHash" $))) }}
    spec: {{- include "vireo.pod" (list $ $.Values.log.pod (include "vireo.logPod" (list $ $labels))) | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.log.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote $.Values.log.storage.size }}}}
---
{{ include "vireo.disruptionBudget" (list (printf "%s-%d" $name $cell) $labels 1 "IfHealthyBudget") }}
{{- end }}

{{/* Changes with the template of the log pods, so that the job "init" can tell which ones are outdated. Takes $. */}}
{{- define "vireo.logTemplateHash" }}
{{- $labels := include "vireo.labels" (list $ "log") }}
{{- $pod := include "vireo.pod" (list $ .Values.log.pod (include "vireo.logPod" (list $ $labels))) }}
{{- print (include "vireo.podMetadata" (list .Values.log $labels)) $pod | sha256sum | trunc 16 }}
{{- end }}

{{- define "vireo.logPod" }}
{{- $labels := index . 1 }}
{{- $ := index . 0 }}
serviceAccountName: {{ $.Release.Name }}-log
terminationGracePeriodSeconds: {{ include "vireo.hostGracePeriod" (list $ $.Values.log.terminationGracePeriodSeconds) }}
{{ include "vireo.spread" $labels }}
{{- if $.Values.log.requireSeparateNodes }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- $labels | nindent 12 }}
{{- end }}
initContainers:
  - name: prepare-volume
    {{- include "vireo.container" $ | nindent 4 }}
    args: [kubernetes, prepare-volume, --cluster-dir=/etc/vireo/log, --name=$(VIREO_NAME), --data-dir=/var/lib/vireo/data,
      {{ include "vireo.backupFlag" $ }}]
    resources: {{ toJson $.Values.log.resources }}
    volumeMounts:
      - {name: log-credentials, mountPath: /etc/vireo/log}
      - {name: data, mountPath: /var/lib/vireo}
      {{- include "vireo.backupMount" $ | nindent 6 }}
containers:
  - name: log
    {{- include "vireo.nodeContainer" (list $ $.Values.log) | nindent 4 }}
    args:
      {{- include "vireo.nodeArguments" "log" | nindent 6 }}
      - --listen=:7400
      - --data-dir=/var/lib/vireo/data
      {{- range $.Values.log.args }}
      - {{ quote . }}
      {{- end }}
    ports: [{name: cluster, containerPort: 7400}, {name: metrics, containerPort: 7401}]
    {{- /* Gateways and workers reconnect before the next member stops and this one may lead. */}}
    {{- dict "readinessProbe" (dict "successThreshold" 4) | merge (include "vireo.probes" $ | fromYaml) | toYaml | nindent 4 }}
    lifecycle:
      preStop:
        exec:
          command: [/vireo, kubernetes, wait-until-safe, --cluster-dir=/etc/vireo/gateway]
    resources: {{ toJson $.Values.log.resources }}
    volumeMounts:
      - {name: log-credentials, mountPath: /etc/vireo/log}
      - {name: gateway-credentials, mountPath: /etc/vireo/gateway}
      - {name: data, mountPath: /var/lib/vireo}
volumes:
  {{- include "vireo.credentials" (list $ "log") | nindent 2 }}
  {{- include "vireo.credentials" (list $ "gateway") | nindent 2 }}
  {{- include "vireo.backupVolume" $ | nindent 2 }}
{{- end }}

{{- if .Values.dispatcher.replicas }}
{{- $name := printf "%s-dispatcher" .Release.Name }}
{{- $labels := include "vireo.labels" (list $ "dispatcher") }}
{{ include "vireo.disruptionBudget" (list $name $labels 1 "AlwaysAllow") }}
{{- range $partition := include "vireo.partition" (list $ (sub .Values.log.cells 1)) | add1 | int | until }}
{{- /* The first partition keeps the name and the selector that it had as the only one. */}}
{{- $labels := eq $partition 0 | ternary $labels (printf "%s\nvireo/partition: \"%d\"" $labels $partition) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}{{ with $partition }}-{{ . }}{{ end }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ $.Values.dispatcher.replicas }}
  # Workers connect to a new host before an old one gives up its stages.
  minReadySeconds: 5
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata: {{ include "vireo.podMetadata" (list $.Values.dispatcher $labels) }}
    spec: {{- include "vireo.pod" (list $ $.Values.dispatcher.pod (include "vireo.dispatcherPod" (list $ $partition))) | nindent 6 }}
{{- end }}
{{- end }}

{{- define "vireo.dispatcherPod" }}
{{- $partition := index . 1 }}
{{- $ := index . 0 }}
{{ include "vireo.spread" (include "vireo.labels" (list $ "dispatcher")) }}
terminationGracePeriodSeconds: {{ include "vireo.hostGracePeriod" (list $ 30) }}
containers:
  - name: dispatcher
    {{- include "vireo.nodeContainer" (list $ $.Values.dispatcher) | nindent 4 }}
    args:
      {{- include "vireo.nodeArguments" "dispatcher" | nindent 6 }}
      - --generated-name
      - --partition={{ $partition }}
      # The brackets suit both IPv4 and IPv6.
      - --advertise=[$(POD_IP)]:7400
      - --listen=:7400
      {{- range $.Values.dispatcher.args }}
      - {{ quote . }}
      {{- end }}
    ports: [{name: cluster, containerPort: 7400}, {name: metrics, containerPort: 7401}]
    {{- include "vireo.probes" $ | nindent 4 }}
    resources: {{ toJson $.Values.dispatcher.resources }}
    volumeMounts: [{name: dispatcher-credentials, mountPath: /etc/vireo/dispatcher}]
volumes: {{- include "vireo.credentials" (list $ "dispatcher") | nindent 2 }}
{{- end }}

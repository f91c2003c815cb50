{{- if .Values.dispatcher.replicas }}
{{- $name := printf "%s-dispatcher" .Release.Name }}
{{- $labels := include "vireo.labels" (list $ "dispatcher") }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ .Values.dispatcher.replicas }}
  # Workers connect to a new host before an old one gives up its stages.
  minReadySeconds: 5
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata: {{ include "vireo.podMetadata" (list .Values.dispatcher $labels) }}
    spec: {{- include "vireo.pod" (list $ .Values.dispatcher.pod (include "vireo.dispatcherPod" $)) | nindent 6 }}
---
{{ include "vireo.disruptionBudget" (list $name $labels 1 "AlwaysAllow") }}
{{- end }}

{{- define "vireo.dispatcherPod" }}
{{ include "vireo.spread" (include "vireo.labels" (list $ "dispatcher")) }}
terminationGracePeriodSeconds: {{ include "vireo.hostGracePeriod" (list $ 30) }}
containers:
  - name: dispatcher
    {{- include "vireo.nodeContainer" (list $ .Values.dispatcher) | nindent 4 }}
    args:
      {{- include "vireo.nodeArguments" "dispatcher" | nindent 6 }}
      - --generated-name
      # The brackets suit both IPv4 and IPv6.
      - --advertise=[$(POD_IP)]:7400
      - --listen=:7400
      {{- range .Values.dispatcher.args }}
      - {{ quote . }}
      {{- end }}
    ports: [{name: cluster, containerPort: 7400}, {name: metrics, containerPort: 7401}]
    {{- include "vireo.probes" $ | nindent 4 }}
    resources: {{ toJson .Values.dispatcher.resources }}
    volumeMounts: [{name: dispatcher-credentials, mountPath: /etc/vireo/dispatcher}]
volumes: {{- include "vireo.credentials" (list $ "dispatcher") | nindent 2 }}
{{- end }}

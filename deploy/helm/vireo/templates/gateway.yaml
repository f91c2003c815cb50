{{- $name := printf "%s-gateway" .Release.Name }}
{{- $labels := include "vireo.labels" (list $ "gateway") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{ toJson .Values.gateway.service.annotations }}
spec:
  type: {{ .Values.gateway.service.type }}
  selector: {{- $labels | nindent 4 }}
  ports: [{name: https, port: 8443}]
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ .Values.gateway.replicas }}
  strategy:
    rollingUpdate: {maxUnavailable: 0}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata: {{ include "vireo.podMetadata" (list .Values.gateway $labels) }}
    spec: {{- include "vireo.pod" (list $ .Values.gateway.pod (include "vireo.gatewayPod" $)) | nindent 6 }}
---
{{ include "vireo.disruptionBudget" (list $name $labels 1 "AlwaysAllow") }}

{{- define "vireo.gatewayPod" }}
{{ include "vireo.spread" (include "vireo.labels" (list $ "gateway")) }}
containers:
  - name: gateway
    {{- include "vireo.nodeContainer" (list $ .Values.gateway) | nindent 4 }}
    args:
      {{- include "vireo.nodeArguments" "gateway" | nindent 6 }}
      - --generated-name
      - --listen=:8443
      # Longer than the Service needs to stop sending new connections.
      - --drain-delay=5s
      {{- range .Values.gateway.args }}
      - {{ quote . }}
      {{- end }}
    ports: [{name: https, containerPort: 8443}, {name: metrics, containerPort: 7401}]
    {{- include "vireo.probes" $ | nindent 4 }}
    resources: {{ toJson .Values.gateway.resources }}
    volumeMounts: [{name: gateway-credentials, mountPath: /etc/vireo/gateway}]
volumes: {{- include "vireo.credentials" (list $ "gateway") | nindent 2 }}
{{- end }}

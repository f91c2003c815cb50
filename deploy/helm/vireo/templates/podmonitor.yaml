{{- if (.Values.podMonitor).enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ merge (deepCopy .Values.podMonitor.labels) (include "vireo.labels" (list $ "monitor") | fromYaml) | toJson }}
spec:
  selector:
    matchLabels: {{ omit (include "vireo.labels" (list $ "monitor") | fromYaml) "app.kubernetes.io/component" | toJson }}
  podMetricsEndpoints:
    - port: metrics
      interval: {{ quote .Values.podMonitor.interval }}
      authorization:
        credentials: {name: {{ .Release.Name }}-gateway, key: metrics.token}
      relabelings:
        # A team's container may have a port called metrics too, and must not get the token.
        - sourceLabels: [__meta_kubernetes_pod_container_name, __meta_kubernetes_pod_container_port_number]
          regex: (log|gateway|dispatcher|worker);7401
          action: keep
        - {targetLabel: job, replacement: vireo}
        - {targetLabel: release, replacement: {{ quote .Release.Name }}}
        - {sourceLabels: [__meta_kubernetes_pod_name], targetLabel: instance}
{{- end }}

# Scrapes the pods of the Helm chart, from a Prometheus that runs in the same Kubernetes
# cluster. metrics.token is the key of that name in the Secret RELEASE-gateway.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: vireo
    scrape_interval: 5s
    authorization: {credentials_file: metrics.token}
    kubernetes_sd_configs:
      - role: pod
        namespaces: {names: [vireo]}
    relabel_configs:
      - source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_name, __meta_kubernetes_pod_container_port_name]
        regex: vireo;metrics
        action: keep
      # A team's container may have a port called metrics too, and must not get the token.
      - source_labels: [__meta_kubernetes_pod_container_name, __meta_kubernetes_pod_container_port_number]
        regex: (log|gateway|dispatcher|worker);7401
        action: keep
      - {source_labels: [__meta_kubernetes_namespace], target_label: namespace}
      - {source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_instance], target_label: release}
      - {source_labels: [__meta_kubernetes_pod_name], target_label: instance}

# Checks the Helm chart on the cluster of cluster.sh. Each check starts from the
# state that the one before it left.
# shellcheck shell=bash disable=SC2154

readonly payload="write to ann@example.com" expected_result="WRITE TO ANN@EXAMPLE.COM"
readonly log_pods=app.kubernetes.io/component=log

# deploy_chart installs or upgrades the release, with further arguments for helm.
deploy_chart() {
  helm upgrade --install vireo deploy/helm/vireo --values deploy/helm/example.yaml --set image=localhost/vireo:dev \
    --set workerDefaults.container.image=localhost/vireo-examples:dev --set log.requireSeparateNodes=true \
    --timeout 5m "$@" >"$state/logs/helm.log" 2>&1
}

read_secret() { kubectl get secret "$1" -o go-template="{{index .data \"$2\" | base64decode}}"; }

# connect_clients makes call_gateway use the gateways' Service.
connect_clients() {
  read_secret vireo-admin ca.pem >"$state/ca.pem"
  VIREO_ADMIN_TOKEN=$(read_secret vireo-admin admin.token) VIREO_TOKEN=$(read_secret vireo-admin client.token)
  gateway_ip=$(kubectl get service vireo-gateway -o 'jsonpath={.spec.clusterIP}')
  export VIREO_CA_FILE=$state/ca.pem VIREO_ADMIN_TOKEN VIREO_TOKEN
}

# call_gateway calls the path $1 below the stream's requests, with further arguments for curl.
call_gateway() {
  curl --silent --max-time 20 --noproxy '*' --cacert "$VIREO_CA_FILE" --resolve "vireo-gateway:8443:$gateway_ip" \
    --header "Authorization: Bearer $VIREO_TOKEN" "https://vireo-gateway:8443/v1/streams/mail/requests$1" "${@:2}"
}

# submit_request prints one line of JSON: the answer to the key $1.
submit_request() { printf '%s\n' "$(call_gateway "" --header "Idempotency-Key: $1" --data-binary "$payload" || echo '{"status": "no answer"}')"; }

is_serving() { submit_request "probe-$RANDOM-$RANDOM" | jq -e '.status == "succeeded"'; }

# start_load runs $1 clients until stop_load. Each opens a new connection for each request.
start_load() {
  local client
  : >"$state/load.json"
  touch "$state/loading"
  load_pids=()
  for client in $(seq "$1"); do
    while [[ -e $state/loading ]]; do
      submit_request "$client-$EPOCHREALTIME" >>"$state/load.json"
      sleep 0.05
    done &
    load_pids+=($!)
  done
}

# stop_load fails if a request failed, had a wrong result or had no answer, or if over 1% were not on time.
stop_load() {
  rm "$state/loading"
  wait "${load_pids[@]}"
  jq -c 'select(.status == "succeeded")' "$state/load.json" >>"$state/succeeded.json"
  jq -sr 'group_by(.status, .reason, .late) | map("\(length) \(.[0] | [.status, .reason, (select(.late) | "late")] | map(values) | join(" "))") | "    " + join(", ")' "$state/load.json"
  jq -se --arg result "$expected_result" 'all(.status == "refused" or (.status == "succeeded" and (.result | @base64d) == $result))
    and (map(select(.status == "succeeded" and (.late | not))) | length) >= 0.99 * length' "$state/load.json" >/dev/null || fail "the load was disturbed"
}

# check_outcomes_are_kept reads back an even sample of the requests that have succeeded.
check_outcomes_are_kept() {
  local key request_id
  while read -r key request_id; do
    call_gateway "/$key" | jq -e --arg id "$request_id" '.status == "succeeded" and .request_id == $id' >/dev/null || fail "the outcome of $key changed"
  done < <(jq -sr '.[range(0; length; length / 100 | ceil)] | "\(.key) \(.request_id)"' "$state/succeeded.json")
}

wait_until_log_is_ready() { wait_until 180 kubectl wait --timeout 5s --for condition=Ready pod/vireo-log-0-{0,1,2}; }

# has_no_pod_of succeeds if no pod has one of the UIDs in the lines of $1.
has_no_pod_of() { ! kubectl get pods -o yaml | grep -F "$1" >/dev/null; }

has_dedicated_dispatcher() {
  kubectl exec deployment/vireo-gateway -- /vireo status --json --url https://localhost:8443 --ca-file /etc/vireo/gateway/node.pem \
    --token "$VIREO_ADMIN_TOKEN" | jq -e '[.. | .dispatcher? | values] | length > 0 and all(startswith("vireo-dispatcher"))'
}

count_log_pods() { kubectl get pods --selector $log_pods -o name | wc -l; }

has_no_log_pod() { (($(count_log_pods) == 0)); }

check_one_install_serves_requests() {
  deploy_chart --wait || fail "helm install: $(cat "$state/logs/helm.log")"
  connect_clients
  wait_until 30 is_serving
  [[ $(kubectl get pods --selector $log_pods -o 'jsonpath={.items[*].status.containerStatuses[0].restartCount}') == "0 0 0" ]] || fail "a log node restarted"
  # A newcomer's first steps: the commands that Helm prints, and a request.
  (cd "$state" && bash -ec "$(helm get notes vireo | grep '^  ')
    echo '$payload' | vireo submit --stream mail; kill \$!") >"$state/logs/notes.log" 2>&1 || fail "the notes: $(cat "$state/logs/notes.log")"
  helm get values vireo -o yaml >"$state/values.yaml"
}

check_upgrade_replaces_every_pod_under_load() {
  local old_pods role arguments=()
  old_pods=$(kubectl get pods -o 'jsonpath={range .items[*]}{.metadata.uid}{"\n"}{end}')
  for role in log gateway workerDefaults; do arguments+=(--set "$role.pod.nodeSelector.kubernetes\.io/os=linux"); done
  start_load 4
  deploy_chart --wait "${arguments[@]}" --set-json 'streams=[{"name": "mail", "deadline": "2s"}, {"name": "added", "deadline": "1s"}]' ||
    fail "helm upgrade: $(cat "$state/logs/helm.log")"
  wait_until 120 has_no_pod_of "$old_pods"
  wait_until_log_is_ready
  stop_load
  call_gateway "/../../added/requests" --header "Idempotency-Key: added" --data-binary "$payload" | jq -e '.stream == "added"' >/dev/null || fail "the new stream was not applied"
  helm get values vireo -o yaml >"$state/values.yaml"
}

check_dispatchers_join_restart_and_leave_under_load() {
  start_load 4
  deploy_chart --wait --values "$state/values.yaml" --set dispatcher.replicas=3 || fail "helm upgrade: $(cat "$state/logs/helm.log")"
  wait_until 30 has_dedicated_dispatcher
  kubectl rollout restart deployment/vireo-dispatcher >/dev/null
  kubectl rollout status deployment/vireo-dispatcher --timeout 2m >/dev/null || fail "restart the dispatchers"
  deploy_chart --wait --values "$state/values.yaml" || fail "helm upgrade: $(cat "$state/logs/helm.log")"
  kubectl wait --for delete pod --selector app.kubernetes.io/component=dispatcher --timeout 1m >/dev/null
  stop_load
}

check_second_member_waits_while_one_is_down() {
  local node
  node=$(kubectl get pod vireo-log-0-0 -o 'jsonpath={.spec.nodeName}')
  start_load 4
  kubectl drain "$node" --timeout 2m >/dev/null 2>&1 || fail "drain $node"
  echo '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "vireo-log-0-1"}}' |
    { kubectl create --raw /api/v1/namespaces/vireo/pods/vireo-log-0-1/eviction -f - 2>&1 || true; } |
    grep -q "disruption budget" || fail "a second member was evicted"
  # A deletion, like a rolling update, ignores the budget.
  kubectl delete pod vireo-log-0-1 --wait=false >/dev/null
  ! kubectl wait --for delete pod/vireo-log-0-1 --timeout 20s 2>/dev/null || fail "a second member stopped"
  local pod_id
  pod_id=$(kubectl get pod vireo-log-0-1 -o 'jsonpath={.metadata.uid}')
  kubectl uncordon "$node" >/dev/null
  wait_until 120 has_no_pod_of "$pod_id"
  wait_until_log_is_ready
  stop_load
}

check_member_with_an_empty_volume_rejoins() {
  start_load 4
  kubectl delete pvc data-vireo-log-0-2 --wait=false >/dev/null
  kubectl delete pod vireo-log-0-2 >/dev/null
  wait_until_log_is_ready
  stop_load
  [[ -z $(kubectl logs vireo-log-0-2 --container prepare-volume) ]] || fail "an empty volume was bootstrapped again"
  check_outcomes_are_kept
}

start_metrics_pipeline() {
  mkdir "$state/prometheus"
  cp deploy/alerts.yml "$state/prometheus"
  read_secret vireo-gateway metrics.token >"$state/prometheus/metrics.token"
  sed "s|- role: pod|&\n        kubeconfig_file: $KUBECONFIG|" deploy/helm/prometheus.yml >"$state/prometheus/prometheus.yml"
  start_daemon prometheus prometheus --config.file "$state/prometheus/prometheus.yml" --storage.tsdb.path "$state/prometheus/data" \
    --web.listen-address 127.0.0.1:9090
  start_daemon metricsadapter metricsadapter -listen "$api_address:6444" -prometheus http://127.0.0.1:9090 \
    -certificate "$state/certificate.pem" -key "$state/key.pem"
  kubectl apply -f - >/dev/null <<EOF
{apiVersion: v1, kind: Service, metadata: {name: adapter}, spec: {type: ExternalName, externalName: $api_address}}
---
apiVersion: apiregistration.k8s.io/v1
kind: APIService
metadata: {name: v1beta1.external.metrics.k8s.io}
spec: {group: external.metrics.k8s.io, version: v1beta1, groupPriorityMinimum: 100, versionPriority: 100,
  insecureSkipTLSVerify: true, service: {namespace: vireo, name: adapter, port: 6444}}
EOF
}

has_ready_replicas() { test "$(kubectl get deployment vireo-worker-uppercase -o 'jsonpath={.status.readyReplicas}')" "$@"; }

check_workers_follow_desired_replicas() {
  start_metrics_pipeline
  deploy_chart --wait --values "$state/values.yaml" --set workers.uppercase.maxReplicas=8 \
    --set 'workers.uppercase.container.args={-item-time=80ms}' || fail "helm upgrade: $(cat "$state/logs/helm.log")"
  start_load 8
  wait_until 120 has_ready_replicas -ge 5
  stop_load # two replicas serve eight clients well inside the deadline
  start_load 4
  sleep 10
  stop_load
  wait_until 240 has_ready_replicas -eq 2
}

check_change_of_cells_is_refused() {
  ! deploy_chart --values "$state/values.yaml" --set log.members=5 || fail "the upgrade succeeded"
  kubectl logs job/vireo-init | grep -q "cannot change" || fail "the job names no cause"
  (($(count_log_pods) == 3)) || fail "the log nodes changed"
}

check_rollback_restores_the_settings_and_keeps_a_new_stream() {
  deploy_chart --wait --values "$state/values.yaml" || fail "helm upgrade: $(cat "$state/logs/helm.log")"
  deploy_chart --values "$state/values.yaml" --set 'stages[1].ignores_payload=true,streams[2].name=kept,streams[2].deadline=1s' ||
    fail "helm upgrade: $(cat "$state/logs/helm.log")"
  helm rollback vireo --wait >"$state/logs/helm.log" 2>&1 || fail "helm rollback: $(cat "$state/logs/helm.log")"
  helm get values vireo -o json | jq '{stages, streams: (.streams + [{name: "kept", deadline: "1s"}])}' >"$state/settings.json"
  kubectl exec -i deployment/vireo-gateway -- /vireo config apply /dev/stdin --dry-run --url https://localhost:8443 \
    --ca-file /etc/vireo/gateway/node.pem --token "$VIREO_ADMIN_TOKEN" <"$state/settings.json" | grep -q "No change" || fail "the rollback left other settings"
  deploy_chart --values "$state/values.yaml" --values "$state/settings.json" || fail "helm upgrade: $(cat "$state/logs/helm.log")"
  helm get values vireo -o yaml >"$state/values.yaml"
}

check_change_of_effect_is_refused_before_the_rollout() {
  local old_pods
  old_pods=$(kubectl get pods --selector vireo/worker=uppercase -o name)
  ! deploy_chart --values "$state/values.yaml" --set 'stages[1].effect=at_most_once,workers.uppercase.version=v2' || fail "the upgrade succeeded"
  kubectl logs job/vireo-init | grep -q effect || fail "the job names no cause"
  [[ $(kubectl get pods --selector vireo/worker=uppercase -o name) == "$old_pods" ]] || fail "the workers changed"
}

uninstall_chart() {
  helm uninstall vireo >/dev/null
  wait_until 90 has_no_log_pod
}

check_reinstall_keeps_the_data() {
  uninstall_chart
  deploy_chart --wait --values "$state/values.yaml" || fail "helm install: $(cat "$state/logs/helm.log")"
  connect_clients
  wait_until 30 is_serving
  check_outcomes_are_kept
}

check_upgrade_repairs_a_stopped_cell() {
  uninstall_chart
  deploy_chart --no-hooks --values "$state/values.yaml" --set 'log.args={--unknown-flag}' || fail "helm install: $(cat "$state/logs/helm.log")"
  deploy_chart --wait --values "$state/values.yaml" || fail "helm upgrade: $(cat "$state/logs/helm.log")"
  connect_clients
  wait_until 30 is_serving
  check_outcomes_are_kept
}

# check_log_is_not_serving expects every member to stay in the state "recovering" for 15 s.
check_log_is_not_serving() {
  local pod
  wait_until 60 kubectl wait --timeout 5s --for 'jsonpath={.status.phase}=Running' pod/vireo-log-0-{0,1,2}
  sleep 15
  for pod in vireo-log-0-{0,1,2}; do
    [[ $(curl --silent --noproxy '*' "http://$(kubectl get pod "$pod" -o 'jsonpath={.status.podIP}'):7401/readyz") == recovering ]] || fail "$pod is not recovering"
  done
}

check_cell_is_recovered_from_one_volume() {
  uninstall_chart
  kubectl delete pvc data-vireo-log-0-{1,2} >/dev/null
  deploy_chart --no-hooks --values "$state/values.yaml" || fail "helm install: $(cat "$state/logs/helm.log")"
  check_log_is_not_serving
  kubectl exec vireo-log-0-0 --container log -- /vireo member status --gateway-dir /etc/vireo/gateway >"$state/logs/members.log" || fail "vireo member status"
  kubectl scale statefulset vireo-log-0 --replicas 0 >/dev/null
  wait_until 60 has_no_log_pod
  sed 's|IMAGE|localhost/vireo:dev|; s/RELEASE/vireo/g; s/POD/vireo-log-0-0/; s/loss=false/loss/' deploy/helm/recover.yaml | kubectl create -f - >/dev/null
  kubectl wait --for 'jsonpath={.status.phase}=Succeeded' pod/vireo-recover >/dev/null || fail "vireo recover: $(kubectl logs vireo-recover)"
  kubectl delete {pod,serviceaccount,role,rolebinding}/vireo-recover pvc/data-vireo-log-0-{1,2} >/dev/null
  kubectl annotate pods --selector app.kubernetes.io/instance=vireo --overwrite "vireo/recovered-at=$(date +%s)" >/dev/null
  kubectl scale statefulset vireo-log-0 --replicas 3 >/dev/null
  wait_until_log_is_ready
  connect_clients
  wait_until 30 is_serving
  check_outcomes_are_kept
}

# create_backup_claim backs the cluster up to the claim "backups", which every node can mount.
create_backup_claim() {
  start_daemon port-forward kubectl port-forward service/vireo-gateway 8444:8443
  wait_until 30 vireo backup --output-dir "$state/backups/monday" --url https://localhost:8444
  chown -R 65532 "$state/backups"
  kubectl apply -f - >/dev/null <<EOF
apiVersion: v1
kind: PersistentVolume
metadata: {name: backups}
spec: {storageClassName: "", capacity: {storage: 1Gi}, accessModes: [ReadOnlyMany], hostPath: {path: $state/backups}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: backups}
spec: {storageClassName: "", resources: {requests: {storage: 1Gi}}, accessModes: [ReadOnlyMany], volumeName: backups}
EOF
}

check_backup_is_restored() {
  local restore=(--set 'restore.volume.persistentVolumeClaim.claimName=backups,restore.path=monday')
  start_load 4
  sleep 3
  stop_load
  create_backup_claim
  ! deploy_chart --values "$state/values.yaml" "${restore[@]}" || fail "a restore over a running cluster was ignored"
  kubectl logs job/vireo-init | grep -q "was not restored" || fail "the job names no cause"
  uninstall_chart
  kubectl delete pvc,secret,configmap --selector app.kubernetes.io/instance=vireo >/dev/null
  deploy_chart --wait --values "$state/values.yaml" "${restore[@]}" || fail "helm install: $(cat "$state/logs/helm.log")"
  deploy_chart --wait --values "$state/values.yaml" || fail "helm upgrade: $(cat "$state/logs/helm.log")"
  connect_clients
  wait_until 30 is_serving
  check_outcomes_are_kept
}

check_empty_volumes_start_no_second_cluster() {
  uninstall_chart
  kubectl delete pvc --all >/dev/null
  ! deploy_chart --wait --timeout 20s --values "$state/values.yaml" || fail "a cluster started on empty volumes"
  check_log_is_not_serving
}

check_new_cluster_has_two_cells_and_fused_stages() {
  uninstall_chart
  kubectl delete pvc,secret,configmap --selector app.kubernetes.io/instance=vireo >/dev/null
  deploy_chart --wait --set log.cells=2,log.members=5,log.requireSeparateNodes=false --set-json 'stages=[{"name": "redact", "effect": "transactional"},
    {"name": "first", "effect": "none", "group": "uppercase"}, {"name": "second", "effect": "none", "group": "uppercase"}]' \
    --set "workers.uppercase.handlerURL=http://127.0.0.1:8000/\$MEMBER" || fail "helm install: $(cat "$state/logs/helm.log")"
  connect_clients
  wait_until 30 is_serving
  start_load 4
  sleep 5
  stop_load
}

check_partition_is_added_under_load() {
  start_load 4
  helm upgrade vireo deploy/helm/vireo --wait --timeout 5m --reuse-values --set log.cells=4,log.cellsPerPartition=2,dispatcher.replicas=1 \
    >"$state/logs/helm.log" 2>&1 || fail "helm upgrade: $(cat "$state/logs/helm.log")"
  sleep 5
  stop_load
  kubectl get deployment vireo-dispatcher-1 >/dev/null || fail "the new partition has no dispatchers"
}

save_cluster_state() { kubectl get pods,pvc,hpa,pdb,events -o wide >"$state/logs/objects.log" 2>&1; }

# run_checks installs the chart and runs the named checks, or all of them.
run_checks() {
  local check start
  trap save_cluster_state EXIT
  (($# > 0)) || set -- upgrade_replaces_every_pod_under_load dispatchers_join_restart_and_leave_under_load \
    second_member_waits_while_one_is_down member_with_an_empty_volume_rejoins workers_follow_desired_replicas \
    change_of_cells_is_refused rollback_restores_the_settings_and_keeps_a_new_stream change_of_effect_is_refused_before_the_rollout \
    reinstall_keeps_the_data upgrade_repairs_a_stopped_cell cell_is_recovered_from_one_volume backup_is_restored \
    empty_volumes_start_no_second_cluster new_cluster_has_two_cells_and_fused_stages partition_is_added_under_load
  for check in one_install_serves_requests "$@"; do
    echo "=== $check"
    start=$SECONDS
    "check_$check"
    echo "    passed in $((SECONDS - start)) s"
  done
}

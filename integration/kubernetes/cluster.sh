# Starts a Kubernetes cluster of three nodes from plain binaries. The caller has
# entered private network, mount, PID and cgroup namespaces, and has set $state.
# shellcheck shell=bash disable=SC2154

readonly node_count=3
readonly api_address=10.200.0.1 service_range=10.96.0.0/16

# start_daemon runs a command in the background, with its output in logs/$1.log.
start_daemon() { "${@:2}" >"$state/logs/$1.log" 2>&1 & }

# wait_until repeats a command until it succeeds, for at most $1 seconds.
wait_until() {
  local deadline=$((SECONDS + $1))
  until "${@:2}" >"$state/logs/wait.log" 2>&1; do
    ((SECONDS < deadline)) || fail "timeout after $1 s: ${*:2}: $(tail -n 5 "$state/logs/wait.log")"
    sleep 0.5
  done
}

fail() {
  echo "FAILED: $*" >&2
  exit 1
}

# isolate_host keeps the kubelets away from the host's state and kernel settings,
# and keeps the containers inside the caller's own cgroup.
isolate_host() {
  local directory type options setting
  for directory in /run /var/lib/cni /var/lib/kubelet /var/lib/containers /var/log; do
    mkdir -p "$directory"
    mount -t tmpfs tmpfs "$directory"
  done
  # With protectKernelDefaults, a kubelet reads these values and never writes them.
  for setting in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1; do
    echo "${setting#*=}" >"/run/${setting//\//.}"
    mount --bind "/run/${setting//\//.}" "/proc/sys/${setting%=*}"
  done
  while read -r _ directory type options _; do
    umount "$directory"
    mount -t "$type" -o "$options" "$type" "$directory"
  done <<<"$(grep ^cgroup /proc/mounts)"
  mount --make-rshared /
  ip link set lo up
  ip link add backbone type bridge
  ip address add $api_address/24 dev backbone
  ip link set backbone up
}

start_control_plane() {
  openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=kubernetes -keyout "$state/key.pem" -out "$state/certificate.pem" \
    -addext "subjectAltName=IP:$api_address,IP:10.96.0.1,IP:10.200.0.11,IP:10.200.0.12,IP:10.200.0.13" 2>/dev/null
  local token
  token=$(openssl rand -hex 16)
  echo "$token,admin,admin,system:masters" >"$state/tokens.csv"
  {
    kubectl config set-cluster test --server https://$api_address:6443 --certificate-authority "$state/certificate.pem"
    kubectl config set-credentials admin --token "$token"
    kubectl config set-context test --cluster test --user admin --namespace vireo
    kubectl config use-context test
  } >/dev/null
  start_daemon etcd etcd --data-dir /run/etcd
  start_daemon kube-apiserver kube-apiserver --etcd-servers http://127.0.0.1:2379 --advertise-address $api_address \
    --tls-cert-file "$state/certificate.pem" --tls-private-key-file "$state/key.pem" --token-auth-file "$state/tokens.csv" \
    --service-account-key-file "$state/key.pem" --service-account-signing-key-file "$state/key.pem" \
    --service-account-issuer https://kubernetes.default.svc --service-cluster-ip-range $service_range --authorization-mode RBAC \
    --kubelet-client-certificate "$state/certificate.pem" --kubelet-client-key "$state/key.pem" \
    --kubelet-preferred-address-types InternalIP
  wait_until 90 kubectl get --raw /readyz
  start_daemon kube-controller-manager kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 \
    --root-ca-file "$state/certificate.pem" --flex-volume-plugin-dir /run/plugins --horizontal-pod-autoscaler-sync-period 5s
  start_daemon kube-scheduler kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0
  cat >"$state/Corefile" <<EOF
cluster.local {
  bind $api_address
  kubernetes cluster.local {
    kubeconfig $KUBECONFIG test
  }
}
EOF
  start_daemon coredns coredns -conf "$state/Corefile"
}

# connect_node gives node $1 a network namespace, with routes to the other nodes' pods.
connect_node() {
  local name=node-$1 other
  ip netns add "$name"
  ip link add "$name" type veth peer eth0 netns "$name"
  ip link set "$name" master backbone up
  ip -n "$name" address add "10.200.0.1$1/24" dev eth0
  ip -n "$name" link set eth0 up
  ip -n "$name" link set lo up
  ip -n "$name" route add default via $api_address
  ip netns exec "$name" sysctl -qw net.ipv4.ip_forward=1
  ip route add "10.244.$1.0/24" via "10.200.0.1$1"
  for other in $(seq $node_count); do
    ((other == $1)) || ip -n "$name" route add "10.244.$other.0/24" via "10.200.0.1$other"
  done
}

write_node_configuration() {
  local directory=$state/node-$1
  mkdir -p "$directory/cni"
  cat >"$directory/cni/pods.conflist" <<EOF
{"cniVersion": "0.4.0", "name": "node-$1", "plugins": [{"type": "bridge", "isDefaultGateway": true, "hairpinMode": true,
  "ipam": {"type": "host-local", "subnet": "10.244.$1.0/24"}}]}
EOF
  cat >"$directory/containerd.toml" <<EOF
version = 2
root = "$directory/containerd"
state = "/run/node-$1"
grpc.address = "/run/node-$1/containerd.sock"
[plugins."io.containerd.internal.v1.opt"]
  path = "$directory/opt"
[plugins."io.containerd.grpc.v1.cri"]
  sandbox_image = "localhost/pause:dev"
  restrict_oom_score_adj = true
  disable_apparmor = true
  cni = {bin_dir = "/usr/lib/cni", conf_dir = "$directory/cni"}
EOF
  cat >"$directory/kubelet.yaml" <<EOF
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
containerRuntimeEndpoint: unix:///run/node-$1/containerd.sock
protectKernelDefaults: true
authentication: {x509: {clientCAFile: $state/certificate.pem}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
clusterDNS: [$api_address]
clusterDomain: cluster.local
resolvConf: ""
cgroupsPerQOS: false
enforceNodeAllocatable: []
failSwapOn: false
oomScoreAdj: 0
evictionHard: {nodefs.available: 100Mi}
imageGCHighThresholdPercent: 100
podLogsDir: $state/logs/node-$1-pods
volumePluginDir: /run/plugins
EOF
}

# start_node starts node $1, with the images of $state/images.
start_node() {
  local name=node-$1 archive
  local enter=(nsenter "--net=/run/netns/$name")
  connect_node "$1"
  write_node_configuration "$1"
  start_daemon "$name-containerd" "${enter[@]}" containerd --config "$state/$name/containerd.toml"
  wait_until 30 ctr --address "/run/$name/containerd.sock" version
  for archive in "$state"/images/*.tar; do
    ctr --address "/run/$name/containerd.sock" --namespace k8s.io images import "$archive" >/dev/null
  done
  start_daemon "$name-kubelet" "${enter[@]}" kubelet --config "$state/$name/kubelet.yaml" --kubeconfig "$KUBECONFIG" \
    --hostname-override "$name" --node-ip "10.200.0.1$1" --root-dir "$state/$name/kubelet" --cert-dir "$state/$name/pki"
  start_daemon "$name-kube-proxy" "${enter[@]}" kube-proxy --kubeconfig "$KUBECONFIG" --hostname-override "$name" \
    --cluster-cidr 10.244.0.0/16 --conntrack-max-per-core 0 --oom-score-adj 0
  wait_until 60 kubectl wait --for condition=Ready "node/$name"
  wait_until 60 "${enter[@]}" curl --silent --max-time 2 --noproxy '*' --cacert "$state/certificate.pem" https://10.96.0.1/livez
}

# create_volumes adds $1 empty volumes to each node, in the default storage class.
create_volumes() {
  local node index
  kubectl apply -f - >/dev/null <<EOF
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: {name: local, annotations: {storageclass.kubernetes.io/is-default-class: "true"}}
provisioner: kubernetes.io/no-provisioner
volumeBindingMode: WaitForFirstConsumer
EOF
  for node in $(seq -f node-%g $node_count); do
    for index in $(seq "$1"); do
      mkdir -p "$state/$node/volume-$index"
      cat <<EOF
---
apiVersion: v1
kind: PersistentVolume
metadata: {name: $node-$index}
spec:
  storageClassName: local
  capacity: {storage: 100Gi}
  accessModes: [ReadWriteOnce]
  local: {path: $state/$node/volume-$index}
  nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/hostname, operator: In, values: [$node]}]}]}}
EOF
    done
  done | kubectl apply -f - >/dev/null
}

start_cluster() {
  local node
  start_control_plane
  for node in $(seq $node_count); do start_node "$node"; done
  ip route add $service_range via 10.200.0.11
  create_volumes 12
  kubectl create namespace vireo
  kubectl label namespace vireo pod-security.kubernetes.io/enforce=restricted
}

# Runs `vireo recover` on the volume of a stopped log node, and updates the topology in the release's Secrets; see docs/kubernetes.md.
# Replace IMAGE, RELEASE and POD. As written it changes nothing.
apiVersion: v1
kind: ServiceAccount
metadata: {name: vireo-recover}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: vireo-recover}
rules:
  - apiGroups: [""]
    resources: [secrets]
    resourceNames: [RELEASE-log, RELEASE-gateway, RELEASE-dispatcher, RELEASE-worker]
    verbs: [get, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: vireo-recover}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: vireo-recover}
subjects: [{kind: ServiceAccount, name: vireo-recover}]
---
apiVersion: v1
kind: Pod
metadata: {name: vireo-recover}
spec:
  restartPolicy: Never
  serviceAccountName: vireo-recover
  securityContext: {runAsNonRoot: true, seccompProfile: {type: RuntimeDefault}}
  containers:
    - name: recover
      image: IMAGE
      args: [kubernetes, recover, --release=RELEASE, --data-dir=/var/lib/vireo/data, --accept-data-loss=false]
      securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
      volumeMounts: [{name: data, mountPath: /var/lib/vireo}]
  volumes:
    - {name: data, persistentVolumeClaim: {claimName: data-POD}}

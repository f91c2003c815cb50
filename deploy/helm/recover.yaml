# Runs `vireo recover` on the volume of a stopped log node; see docs/kubernetes.md.
# Replace IMAGE and POD. As written it changes nothing.
apiVersion: v1
kind: Pod
metadata: {name: vireo-recover}
spec:
  restartPolicy: Never
  securityContext: {runAsNonRoot: true, seccompProfile: {type: RuntimeDefault}}
  containers:
    - name: recover
      image: IMAGE
      args: [recover, --data-dir=/var/lib/vireo/data, --accept-data-loss=false]
      securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
      volumeMounts: [{name: data, mountPath: /var/lib/vireo}]
  volumes:
    - {name: data, persistentVolumeClaim: {claimName: data-POD}}

# The Helm chart

`vireo init` writes each log node's first data directory, and an operator copies it. Kubernetes has no such step, and any pod can
come back with an empty volume. The chart had to bootstrap in one install and never do so twice.

## Bootstrap

| option | verdict |
| --- | --- |
| A flag or a value such as `bootstrap: true` | It stays set, so three lost volumes silently start an empty cluster under the same credentials |
| One hook Job per member writes its volume | The Job's placement then decides the volume's zone, and it needs the StatefulSet's affinity |
| A Secret with the first log, deleted by a hook once the cell serves | It can be used twice until then, and for good if the hook fails |
| **A permit per member, which the pod deletes** | Chosen. The API server lets one deletion succeed |

Only the last was built. The log is written to a staging directory before the permit is deleted. In the other order, a volume with wrong
permissions would consume every permit, and the cluster could never start. The Job that creates the credentials never replaces an object. An
interrupted one therefore needs a manual clean-up, which its error gives; overwriting would be automatic, but would destroy a live cluster's admin
token if someone had deleted one Secret.

The three API calls use `net/http`. client-go would be linked into each of 800 workers, and into each mutant that CI builds. Its cost was not measured.

## Stopping

A StatefulSet with parallel pods replaces a healthy pod while a lower one is down, and ignores disruption budgets. So a `preStop` hook asks the
leader. It asks the log nodes directly: through a gateway it would need the admin token, and could not tell an uninstall from an outage. Two pods
that are deleted in the same instant can both be told that stopping is safe. Budgets and rollouts do not do that.

## A wrong guess: the headless Service

The first version named members through the usual headless Service. One run refused 3 of 233 requests while a leader handed over. Its successor
had restarted 2 s earlier at a new address, and the gateways reached it 330 and 460 ms after its election. The test's DNS has no cache; a usual
one keeps an address for 30 s, which would have been an outage of that length. Each member now has a Service, so its address never changes, and is
ready only after four probes, which outlast the reconnection backoff of 1 s. The two changes were made together.

## Autoscaling

A controller of our own would need no Prometheus, but would hold the admin token. The chart uses a HorizontalPodAutoscaler on the external metric.
prometheus-adapter was not available from the module proxy, so the test has a stand-in between the real Prometheus and the real autoscaler.

## The test cluster

Three kubelets run in network namespaces of one VM. A kubelet sets `vm.overcommit_memory` and `kernel.panic` for the whole host. Mounting them
read-only stopped it; it now reads private files with the values that it expects.

They first shared one directory for pod logs, and each deleted the others' files, which failed two checks that read a log.

## What the checks found

| failure | cause | change |
| --- | --- | --- |
| The install failed once in its first Job | The node's kube-proxy took 13 s to synchronize | The Job is retried once |
| A stage that was made 800 times slower asked for a third replica only after 95 s | Probably the cost model: only a flag had changed, so it kept its version. From a cold model it took 12 s | The version includes a hash of the container. The scale-up then passed |
| 12 to 32% of requests were refused while that stage was short of replicas | Admission. Without Kubernetes, eight closed-loop clients on two workers, at 80 ms an item and a 2 s deadline, had up to 67% refused and none late | Not fixed here. The check required 99% on time during the shortage that it causes, and now requires it after the scale-up |

With four clients, on a shared machine at a load average of 35 to 110, no request was refused, late or failed in these checks, after the change of Services:

| check | runs | requests in each |
| --- | --- | --- |
| every pod replaced by `helm upgrade` | 4 | 1,493 to 1,675 |
| dispatchers added, restarted and removed | 4 | 1,792 to 1,920 |
| a node drained, and a second member deleted | 4 | 1,550 to 1,809 |
| a member's volume deleted | 5 | 371 to 485 |

## A changed volume size

The API server refuses a change to a StatefulSet's volume template, but Helm updates the Deployments before it gets there. Keeping the running template would
ignore the new size silently, and resizing from a hook would need the right to delete StatefulSets. The chart now looks the StatefulSet up and fails while it renders.
It compares bytes, because a real API server stored `1.5Ti` as `1536Gi`. Against that server, `--reuse-values` from the previous chart first failed on
the keys that it lacked, so the templates treat them as optional.

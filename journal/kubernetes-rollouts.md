# The order of settings and workers in a Helm rollout

The workers of two revisions run side by side during a rollout, so no single moment suits the whole cluster file.

| when | what |
| --- | --- |
| before | The file is validated against the chain. `ignores_payload` is removed, `batch_by` becomes the union, and a promoted canary loses its limit |
| after | The whole file. If one of those keys still differs, the job first waits until the worker Deployments have no earlier pod, since Helm does not without `--wait` |

A job outlives a timeout of Helm, so `init` first suspends those of earlier revisions. Deleting them would lose their logs.

The check is no dry run. That would refuse a reservation together with its workers, an object store together with its credentials, and a feature level together with its image.

An upgrade may be the repair of a cluster that does not answer, and an install after a full stop never has one. `init` then compares the stages with those that it recorded in the log nodes' Secret,
and refuses only what it would have had to apply or refuse. That record does not know of a `vireo config apply` by hand, and the Secrets of earlier releases have none.

`split` and `join` belong to a request from its accept, so no order makes a handler that changes them suit the queued requests.

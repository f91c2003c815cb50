# A credential at every listener

## Problem

Gateways and log nodes always required a credential. The other listeners took one only if a flag or a variable named a
token file, on the argument that loopback is private. It is not: any user of the machine could call a Python stage, and
with it the stage's side effects. The test of "every listener" passed because it listed only the listeners of `vireo up`,
which sets those flags.

A search for `Listen` and `ss -lntup` on a running cluster gave this list:

| listener | before |
| --- | --- |
| log node, gateway, the stub cell of `vireo profile`, the index service | credential required |
| `--metrics-listen` without `--metrics-token-file` | open, heap profiles included |
| `stage.serve` without `VIREO_HANDLER_TOKEN_FILE`, and `stage.create_app` | open |
| the program that `vireo profile --config` starts | open |
| the partition relay of `vireo bench` | a SOCKS proxy to any loopback port, with any password. It was on no earlier list |

Under `vireo up`, one token opened the metrics, the handlers and the index service, so Prometheus held a credential that
could run a stage. They are now three tokens.

## The handler's default

The documented way to run a stage by hand is `python stage.py` beside `vireo worker --handler-url`. Neither knows the
other's files.

| option | result |
| --- | --- |
| Refuse to start without the variable | Safe, but breaks every such deployment |
| Default to `handler.token` in the worker's cluster directory | The Python process does not know that directory. `vireo init` writes the file anyway, and the systemd units name it |
| Accept the first token that a caller presents | The first caller can be another user, at every restart |
| Check the user ID of the peer's socket in `/proc/net/tcp` | Needs no file, but works only on Linux and not through a proxy |
| A Unix socket in a private directory | Changes `handler_url` for everyone |
| **A private file in the user's home, as Erlang's cookie** | Chosen. One user on one machine changes nothing; other layouts set one variable on both sides |

Only the Python side creates the file, by a hard link, so replicas that start together agree on it. The worker reads it at
every readiness check, because it usually starts first. It sends this token to loopback URLs only, since the token opens
all of that user's stages. The worker logged only its first readiness error, which would have hidden a 401 behind the
initial "connection refused"; it now logs each new cause.

A service in another language has to compare the header itself. The worker cannot tell whether it does.

## The metrics' default

It is `metrics.token` in the cluster directory. The first release wrote no such file. Refusing to start would stop a log
node over its monitoring, and the units mount `/etc` read-only, so the node cannot create one. It starts, warns, and
refuses every scrape. No alert noticed a failing scrape, hence `VireoNodeDown` and `VireoNoGateway`.

## The test

One table gives each listener the credentials that open it, and every other credential of the cluster is tried against it
too. The test then reads the listening sockets of all its descendants, and fails on one that the table lacks; removing the
relay's row made it fail, as it should. The first version compared one scan with the table, and failed because a socket
appeared twice: `/proc/net/tcp` is no snapshot on a busy machine. It now scans until it has seen every row.

## A rehearsal of the on-call tools

The demo workload ran on a real cluster with Prometheus, with one stage 2.2 times slower for 15 s, and later one stream at
four times its rate. A cluster from `vireo init` went through a member replacement and a forced recovery.

| finding | change |
| --- | --- |
| `explain` named the slow stage, but also two steady streams as competitors (566 requests/s, "normally 374"): its baseline held the idle seconds before the load began | Idle seconds are left out |
| Markup in a name stayed text, but one long name pushed all figures out of the streams' table | Names are cut with an ellipsis, and the browser test fails on an overflow |
| A replacement of the wrong member could not be withdrawn | `vireo member cancel` |
| With `VIREO_URL` and a token left in the environment, commands ignored the `VIREO_CLUSTER` that `vireo up` says to export (from reading the code) | They stop |
| A `null` cost in a workload file was read as 0 | An error, as is a repeated key |

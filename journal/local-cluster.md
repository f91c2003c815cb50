# Running a cluster on one machine

## Problem

`vireo up`, `vireo bench` and the integration tests start up to 1,500 processes, several clusters at a time, on Linux and
macOS, without root. They kill, pause, partition and roll back nodes. No process may be left behind, and a harness fault
must never look like a fault of the system.

## No child outlives its parent

| option | verdict |
| --- | --- |
| Linux's parent-death signal | Not on macOS. It follows the forking *thread*, which Go may end, and it misses the children of a stage's command |
| each node watches an inherited pipe | Puts test plumbing in production code, misses users' commands, and a paused node cannot react |
| **one process group, led by a shell that waits on a pipe** | Chosen. The kernel closes the pipe however the parent ends, and the shell kills the group, paused members and grandchildren included |

The separate group also keeps Ctrl-C from reaching the nodes, so they stop in order: gateways, workers, log nodes.

With 1,500 workers, `vireo up` was serving after 3.4, 3.7 and 4.0 s and stopped in 2.3 s, on 32 cores that had other load.

## Ports

Binding port 0 and passing the number on fails twice: another test can take the port before the child binds it, and any
outgoing connection can take it while a killed node is down. Ports therefore come from 10000-15999, below the ephemeral
ranges, and the cluster holds the *UDP* port of the same number until it stops. That is a machine-wide lock that needs no
file, does not obstruct the TCP listener, and dies with its holder.

## Partitions

Firewall rules and network namespaces need root and Linux. Closing connections is the wrong fault: it tells the peer at
once, while a partition is silent. Nodes can dial through a SOCKS5 proxy anyway, so the harness runs one that holds data,
connects and closes while either end is isolated, and delivers them on healing, as TCP's retransmissions would. It costs two
system calls per message, so it is used only when a workload has a partition.

## Copies for a rollback

A copy of a running node's directory is not a state that a crash could leave, so it tests corruption, not an old disk.
Pausing the leader for a whole copy would cause an election that the workload did not ask for. The harness copies while the
node runs, pauses it, and copies again only what changed.

## A wrong assumption

`Pause` first returned as soon as `kill(SIGSTOP)` did. The signal is asynchronous, and under a load average of 50 a test that
expected a paused gateway to flag its answer as late got an on-time answer, which reads as a broken promise. The likely cause
is that the gateway answered before it stopped. `Pause` now waits until the process reports that it has stopped.

## Separating the benchmark

`localcluster` backs `vireo up`, but imported the workload model and the simulated stages, and held the fault injector. It now has two hooks:
`Options.Stages` describes the workers' processes, and `Options.FormatProxyURL` routes their traffic. `bench/testbed` and `bench/fault` use them.
`Pause` stayed, as process control. `throttle` alternates SIGSTOP and SIGCONT without waiting for each, since `Pause` polls for up to milliseconds.

# Rates while a gateway is cut off

One leader of each partition keeps the streams' accounts, and each gateway chose the first that answered it. A gateway that was cut off
from cell 0 therefore had buckets of its own in cell 1. With three cells and three gateways, `max_rate: 40` admitted up to 84 requests/s
until the cut healed. In the unit test, limits doubled and reservations rose by half.

| option | result |
| --- | --- |
| report the charges to every leader | not built: it multiplies the size of the Demands by the number of cells |
| add the leader's count of gateways to its `TablePriority` | not built: the counts differ for up to 60 ms whenever a gateway starts or stops, and each move can refill a bucket |
| avoid a leader that has counted fewer gateways than another for 300 ms | chosen. It needs no new message. The same cluster admits 55 in the second of the cut, and 38 to 41 after it |

The same rule selects the partition that keeps a stream's `max_rate`.

A move passes on the levels only of the streams that have a request in the first Demand, and none between partitions. So some
changes of the leader admitted one more second of `max_rate`. That was left as it is.

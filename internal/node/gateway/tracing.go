package gateway

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

// recordAccept measures the first proof that c, a submission, is accepted.
func (r *route) recordAccept(c *call, now time.Duration) {
	r.acceptTimes.Observe((now - c.receivedAt).Seconds())
	if c.trace != nil {
		c.trace.AcceptTime = now - c.receivedAt
	}
}

// exportTrace ends the trace of c, a sampled submission.
func (g *Gateway) exportTrace(c *call, reply *pb.Reply, now time.Duration) {
	trace := c.trace
	trace.Stream, trace.StageNames, trace.Reply = c.stream.Name, g.catalogs.current.Load().stageNames, proto.CloneOf(reply)
	trace.Reply.Outcome = trace.Reply.Outcome.WithStages()
	trace.TotalTime = now - c.receivedAt
	trace.ReceivedAt = time.Now().Add(c.receivedAt - g.getTime())
	g.options.Tracer.Export(trace)
}

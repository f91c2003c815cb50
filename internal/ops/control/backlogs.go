package control

import (
	"fmt"
	"io"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// writeBacklogs sums the background streams over cells, which must not be empty.
func writeBacklogs(table io.Writer, cells []*pb.CellStatus) {
	var rows []string
	isListed := map[string]bool{}
	for _, cell := range cells {
		for _, stream := range cell.Streams {
			if stream.Backlog == nil || isListed[stream.Name] {
				continue
			}
			isListed[stream.Name] = true
			backlog, finish := pb.SumBacklogs(cells, stream.Name), "-"
			if backlog.EstimatedRemainingUs > 0 {
				finish = "in " + max((time.Duration(backlog.EstimatedRemainingUs)*time.Microsecond).Round(time.Second), time.Second).String()
			}
			rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%.1f\t%.1f\t%s\n",
				stream.Name, backlog.Count, backlog.WaitingCount, float64(backlog.WaitingBytes)/(1<<20), backlog.Rate, finish))
		}
	}
	if len(rows) > 0 {
		fmt.Fprintf(table, "BACKLOG OF\tUNFINISHED\tON DISK\tMIB\tPER SECOND\tESTIMATED FINISH\n%s\n", strings.Join(rows, ""))
	}
}

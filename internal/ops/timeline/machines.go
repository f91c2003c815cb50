package timeline

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

// MergeMachines takes the cells that answer, in order, and returns the workers of the whole cluster that host several stages.
func MergeMachines(cells []*pb.CellStatus) (sums []*pb.MachineGroup) {
	for _, coordinator := range ListCoordinators(cells) {
		for _, group := range coordinator.Machines {
			index := slices.IndexFunc(sums, func(sum *pb.MachineGroup) bool { return slices.Equal(sum.Stages, group.Stages) })
			if index < 0 {
				sums = append(sums, proto.CloneOf(group))
				continue
			}
			sums[index].Machines += group.Machines
			sums[index].Slots += group.Slots
		}
	}
	return sums
}

// DescribeMachines returns a sentence for each set of stages.
func DescribeMachines(cells []*pb.CellStatus) (sentences []string) {
	for _, group := range MergeMachines(cells) {
		sentences = append(sentences, fmt.Sprintf("Machines that host %s: %d, with %d slots.", strings.Join(group.Stages, ", "), group.Machines, group.Slots))
	}
	return sentences
}

// computeHomeShare returns the part of workerShare that is not due to guests, which their own partition counts.
func computeHomeShare(workerShare float64, workerCount, guestCount uint64) float64 {
	if workerShare == 0 {
		workerShare = float64(workerCount)
	}
	return workerShare * (1 - divide(min(guestCount, workerCount), workerCount))
}

// GetHomeShare returns the stage's WorkerShare without the partition's guests.
func GetHomeShare(stage *pb.StageStatus) float64 {
	return computeHomeShare(stage.WorkerShare, uint64(stage.Workers), uint64(stage.GuestWorkers))
}

func computeUtilization(stage *pb.StageInterval) float64 {
	if stage.WorkerShare == 0 {
		return 0
	}
	return min(float64(stage.BusyUs)/stage.WorkerShare/1e6, 1)
}

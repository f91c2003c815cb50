package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/nodelist"
	"example.com/vireo/internal/ops/timeline"
)

// ReadCells returns the cells that answered, in order, and the others' errors:
// one cell without a leader does not hide the rest.
func ReadCells(ctx context.Context, admin pb.AdminClient, cellCount int) ([]*pb.CellStatus, error) {
	cells, failures := make([]*pb.CellStatus, cellCount), make([]error, cellCount)
	var calls sync.WaitGroup
	for cell := range cellCount {
		calls.Go(func() {
			var err error
			if cells[cell], err = admin.GetStatus(ctx, &pb.GetStatusRequest{Cell: uint32(cell), ListsWorkers: true}); err != nil {
				failures[cell] = fmt.Errorf("cell %d: %s", cell, status.Convert(err).Message())
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(cells, func(cell *pb.CellStatus) bool { return cell == nil }), errors.Join(failures...)
}

// WriteStatusJSON writes {"cells": [...], "stages": [...], "machines": [...]} in the protobuf JSON mapping. The last two are those of the whole cluster.
func WriteStatusJSON(output io.Writer, cells []*pb.CellStatus) error {
	encodedCells, cellError := encodeMessages(cells)
	encodedStages, stageError := encodeMessages(timeline.MergeStages(cells))
	encodedMachines, machineError := encodeMessages(timeline.MergeMachines(cells))
	if err := errors.Join(cellError, stageError, machineError); err != nil {
		return err
	}
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(map[string]any{"cells": encodedCells, "stages": encodedStages, "machines": encodedMachines})
}

func encodeMessages[Message proto.Message](messages []Message) (documents []json.RawMessage, err error) {
	documents = make([]json.RawMessage, len(messages))
	for index, message := range messages {
		documents[index], err = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
		if err != nil {
			return nil, err
		}
	}
	return documents, nil
}

// ParseStatusJSON reads the output of WriteStatusJSON.
func ParseStatusJSON(encoded []byte) ([]*pb.CellStatus, error) {
	var document struct {
		Cells []json.RawMessage `json:"cells"`
	}
	if err := json.Unmarshal(encoded, &document); err != nil {
		return nil, err
	}
	cells := make([]*pb.CellStatus, len(document.Cells))
	for index, cell := range document.Cells {
		cells[index] = new(pb.CellStatus)
		if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(cell, cells[index]); err != nil {
			return nil, fmt.Errorf("cells[%d]: %w", index, err)
		}
	}
	return cells, nil
}

// WriteStatusText writes the members and streams of each cell, and then the stages and the nodes of the whole cluster.
func WriteStatusText(output io.Writer, cells []*pb.CellStatus) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	hasZones := len(listZones(cells)) > 0
	for _, cell := range cells {
		fmt.Fprintf(table, "Cell %d of %d: leader %s for %v (term %d), policy %s, chain version %d, feature level %d, %d unfinished requests\n",
			cell.Cell, cell.CellCount, cell.Leader, (time.Duration(cell.UptimeUs) * time.Microsecond).Round(time.Second),
			cell.Term, cmp.Or(cell.Policy, pb.DefaultPolicy), cell.ChainVersion, cell.FeatureLevel, cell.UnfinishedRequests)
		fmt.Fprintf(table, "Gateways: %s\n", strings.Join(cell.Gateways, ", "))
		if cell.HoldsMovedKeys {
			fmt.Fprintln(table, "It holds keys that have moved to an added cell, whose calls visit it first until those expire.")
		}
		writeLaggingInstances(table, cell.LaggingSinkInstances)
		writeMembers(table, cell, hasZones)
		writeMemberNotes(table, cell)
		writeStreams(table, cell.Streams)
		fmt.Fprintln(table)
	}
	if len(cells) > 0 {
		writeBacklogs(table, cells)
		writeStages(table, cells)
		writePartitions(table, cells)
		writeNodes(table, cells, hasZones)
		writeSpares(table, cells)
	}
	return table.Flush()
}

func writeLaggingInstances(table io.Writer, instances []*pb.LaggingSinkInstance) {
	for _, instance := range instances {
		command := fmt.Sprintf("vireo sink unbind %s --instance %s", instance.Sink, instance.Id)
		if instance.Stream != "" {
			command += fmt.Sprintf(" --stream %q", instance.Stream)
		}
		fmt.Fprintf(table, "The feed keeps %d records for the server %q of sink %s, which another server has. If it is retired, run: %s\n",
			instance.HeldRecordCount, instance.Address, instance.Sink, command)
	}
}

func writeMembers(table io.Writer, cell *pb.CellStatus, hasZones bool) {
	fmt.Fprintln(table, "\nMEMBER\tADDRESS\tROLE\tREACHABLE\tLAG (ENTRIES)"+formatZoneColumn(hasZones, "ZONE"))
	for _, member := range cell.Members {
		role := "learner"
		if member.Name == cell.Leader {
			role = "leader"
		} else if member.Voter {
			role = "follower"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%t\t%d%s\n", member.Name, member.Address, role, member.Active, member.LagEntries, formatZoneColumn(hasZones, member.Zone))
	}
}

func writeStages(table io.Writer, cells []*pb.CellStatus) {
	stages := timeline.MergeStages(cells)
	fmt.Fprintln(table, "STAGE\tDISPATCHER\tWORKERS\tDESIRED\tQUEUED\tRUNNING\tMEAN BATCH\tQUEUE MS\tRUN MS\tBUDGET MS\tSHARDS (WORKERS)")
	comparePositions := func(a, b *pb.StageStatus) int { return cmp.Compare(a.Position, b.Position) }
	for _, stage := range slices.SortedStableFunc(slices.Values(stages), comparePositions) {
		description := describeStage(cells, stage, slices.Index(stages, stage))
		if description == "" {
			continue
		}
		itemCount := float64(max(stage.Items, 1))
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%s\n",
			description, cmp.Or(stage.Dispatcher, "-"), formatWorkers(stage), stage.DesiredReplicas, stage.Queued, stage.Running,
			float64(stage.Items)/float64(max(stage.Batches, 1)),
			float64(stage.QueueUs)/itemCount/1000, float64(stage.RunUs)/itemCount/1000, float64(stage.BudgetUs)/itemCount/1000,
			strings.Join(timeline.DescribeShards(stage), ", "))
	}
	for _, sentence := range timeline.DescribeMachines(cells) {
		fmt.Fprintln(table, sentence)
	}
	writeCanaries(table, stages)
}

// formatWorkers returns text such as "12.5 of 64" for a stage that shares its slots with others.
func formatWorkers(stage *pb.StageStatus) string {
	if stage.WorkerShare == float64(stage.Workers) {
		return fmt.Sprint(stage.Workers)
	}
	return fmt.Sprintf("%.1f of %d", stage.WorkerShare, stage.Workers)
}

// writePartitions writes nothing if all cells are in the first one.
func writePartitions(table io.Writer, cells []*pb.CellStatus) {
	if !slices.ContainsFunc(cells, func(cell *pb.CellStatus) bool { return cell.Partition > 0 }) {
		return
	}
	fmt.Fprintln(table, "\nPARTITION\tCELLS\tDISPATCHERS\tWORKERS (DESIRED)")
	for _, coordinator := range timeline.ListCoordinators(cells) {
		var cellIndexes, stages []string
		for _, cell := range cells {
			if cell.Partition == coordinator.Partition {
				cellIndexes = append(cellIndexes, fmt.Sprint(cell.Cell))
			}
		}
		for _, stage := range coordinator.Stages {
			if !stage.IsUnused() {
				stages = append(stages, fmt.Sprintf("%s %d (%d)", stage.Name, stage.Workers, stage.DesiredReplicas))
			}
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\n", coordinator.Partition, strings.Join(cellIndexes, ", "), coordinator.Dispatchers, strings.Join(stages, ", "))
	}
}

func writeCanaries(table io.Writer, stages []*pb.StageStatus) {
	header := "\nCANARY OF\tVERSION\tSHARD\tWORKERS\tATTEMPTS\tFAILED\tLOST\tDIVERTED\n"
	for _, stage := range stages {
		for _, shard := range stage.Shards {
			if canary := shard.Canary; canary != nil {
				fmt.Fprintf(table, "%s%s\t%s\t%s\t%d\t%d\t%d\t%d\t%d\n", header, stage.Name, canary.Version, shard.Name,
					canary.Workers, canary.Attempts, canary.FailedAttempts, canary.LostAttempts, canary.DivertedRequests)
				header = ""
			}
		}
	}
}

func writeStreams(table io.Writer, streams []*pb.StreamStatus) {
	getCounts := func(stream *pb.StreamStatus) timeline.Counts {
		return timeline.Counts{OnTime: stream.OnTime, Late: stream.Late, Failed: stream.Failed, Refused: stream.Refused}
	}
	compareStreams := func(a, b *pb.StreamStatus) int { return timeline.CompareWorstFirst(getCounts(a), getCounts(b)) }
	fmt.Fprintln(table, "\nSTREAM\tACCEPTED\tON TIME\tLATE\tFAILED\tREFUSED")
	for _, stream := range slices.SortedStableFunc(slices.Values(streams), compareStreams) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\n", stream.Name, stream.Accepted, stream.OnTime, stream.Late, stream.Failed, stream.Refused)
	}
}

// writeNodes omits the log nodes that answer, which their cell's table has, and the workers that are not missing, unready or slow.
func writeNodes(table io.Writer, cells []*pb.CellStatus, hasZones bool) {
	header := "\nNODE\tROLE\tSTATE\tSTAGES" + formatZoneColumn(hasZones, "ZONE") + "\n"
	isSlow := timeline.FindSlowNodes(cells)
	for _, node := range timeline.ListExpectedNodes(cells) {
		state := "present"
		if node.State == pb.NodeStatus_STATE_MISSING {
			state = "MISSING since " + time.Unix(node.SinceUnixS, 0).Format(time.DateTime)
		} else if node.State == pb.NodeStatus_STATE_UNREADY {
			state = "NOT READY"
		} else if isSlow[node.Name] {
			state = "SLOW"
		} else if node.Role == nodelist.RoleLog || node.Role == nodelist.RoleWorker {
			continue
		}
		fmt.Fprintf(table, "%s%s\t%s\t%s\t%s%s\n", header, node.Name, node.Role, state, cmp.Or(strings.Join(node.Stages, ", "), "-"),
			formatZoneColumn(hasZones, cmp.Or(node.Zone, findZone(cells, node.Name))))
		header = ""
	}
}

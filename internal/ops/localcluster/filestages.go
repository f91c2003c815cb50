package localcluster

import (
	"encoding/csv"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.com/vireo/internal/node/httpstage"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
)

// fileStages runs the handler_url or command of each stage of a cluster file.
type fileStages struct{ file *config.File }

func (fileStages) DescribeServices(*Cluster) ([]*Node, error) { return nil, nil }

func (s fileStages) CompleteWorker(cluster *Cluster, worker *Node, replica Replica) (handlers []*Node, err error) {
	members := s.file.SelectStages(worker.listStages())
	if members[0].HandlerURL == "" {
		worker.Command = s.runInDirectory(formatSDKCommand(cluster, worker, replica.Version, members[0].Command))
		return nil, nil
	}
	// Members with the same command share one copy of it in each slot.
	ports := make([][]int, len(members))
	for index, member := range members {
		hasSameCommand := func(other config.Stage) bool { return slices.Equal(other.Command, member.Command) }
		if first := slices.IndexFunc(members, hasSameCommand); first < index {
			ports[index] = ports[first]
		} else if len(member.Command) > 0 {
			needsToken := slices.ContainsFunc(members, func(other config.Stage) bool { return hasSameCommand(other) && other.IsBatchProtocol() })
			for slot := range worker.SlotCount {
				handler, port, err := s.describeHandler(cluster, worker, member, needsToken)
				if err != nil {
					return nil, err
				}
				handler.Name = formatHandlerName(worker, member, slot)
				handlers, ports[index] = append(handlers, handler), append(ports[index], port)
			}
		}
		if len(worker.Members) > 0 {
			worker.Command = append(worker.Command, "--member", member.Name)
		}
		if len(member.Command) > 0 && member.IsBatchProtocol() {
			worker.Command = append(worker.Command, "--handler-token-file", cluster.getHandlerTokenPath())
		}
		worker.Command = append(worker.Command, formatSlotFlags(member.Service, ports[index], worker.SlotCount)...)
	}
	return handlers, nil
}

func (s fileStages) describeHandler(cluster *Cluster, worker *Node, member config.Stage, needsToken bool) (_ *Node, port int, err error) {
	var variables []string
	if needsToken {
		variables = []string{httpstage.TokenFileVariable + "=" + cluster.getHandlerTokenPath()}
	}
	command, port, err := cluster.ports.assignPort(member.Command, variables...)
	return &Node{Role: RoleService, Cell: worker.Cell, Stage: worker.Stage, Members: worker.Members, Command: s.runInDirectory(command)}, port, err
}

func formatHandlerName(worker *Node, member config.Stage, slot int) string {
	name := worker.Name + "-handler"
	if len(worker.Members) > 0 {
		name += "-" + member.Name
	}
	if worker.SlotCount > 1 {
		name += "-slot-" + strconv.Itoa(slot)
	}
	return name
}

// formatSlotFlags takes the port of each slot's copy of the service. Without any, all replicas of the stage share the service.
func formatSlotFlags(service config.Service, ports []int, slotCount int) []string {
	switch {
	case len(ports) == 1:
		return formatServiceFlags(service.ExpandPort(ports[0]))
	case len(ports) > 1:
		var fields []string
		for _, port := range ports {
			fields = append(fields, strconv.Itoa(port))
		}
		return append(formatServiceFlags(service), "--ports", strings.Join(fields, ","))
	case slotCount > 1:
		return append(formatServiceFlags(service), "--shared-service")
	}
	return formatServiceFlags(service)
}

// runInDirectory makes the file's directory part of command, so that cluster.json's works anywhere.
func (s fileStages) runInDirectory(command []string) []string {
	return slices.Concat([]string{"/bin/sh", "-c", `cd "$0" && exec "$@"`, s.file.Directory}, command)
}

// formatSDKCommand sets the variables that stage.LoadOptions reads.
func formatSDKCommand(cluster *Cluster, worker *Node, version string, command []string) []string {
	var record strings.Builder
	_ = csv.NewWriter(&record).WriteAll([][]string{worker.Members}) // a Builder cannot fail
	return append([]string{
		"env", "VIREO_CLUSTER_DIR=" + cluster.Layout.GetRoleDirectory(pki.RoleWorker), "VIREO_NAME=" + worker.Name, "VIREO_CELL=" + strconv.Itoa(worker.Cell),
		"VIREO_STAGE=" + worker.Stage, "VIREO_MEMBERS=" + strings.TrimSuffix(record.String(), "\n"), "VIREO_VERSION=" + version,
		"VIREO_SLOTS=" + strconv.Itoa(worker.SlotCount),
	}, command...)
}

func formatServiceFlags(service config.Service) (flags []string) {
	for _, flag := range [][]string{
		{"--handler-url", service.HandlerURL}, {"--ready-url", service.ReadyURL},
		{"--protocol", service.Protocol}, {"--send", service.Send}, {"--method", service.Method}, {"--model-metadata", service.ModelMetadata},
	} {
		if flag[1] != "" {
			flags = append(flags, flag...)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(service.OptionHeaders)) {
		flags = append(flags, "--option-header="+name+"="+service.OptionHeaders[name])
	}
	for _, name := range slices.Sorted(maps.Keys(service.OptionParameters)) {
		flags = append(flags, "--option-parameter="+name+"="+service.OptionParameters[name])
	}
	if service.AllowCloseDelimited {
		flags = append(flags, "--allow-close-delimited")
	}
	for _, status := range service.NotStartedStatuses {
		flags = append(flags, "--not-started-statuses", strconv.Itoa(status))
	}
	if service.Concurrency > 0 {
		flags = append(flags, "--concurrency", strconv.Itoa(service.Concurrency))
	}
	for _, name := range slices.Sorted(maps.Keys(service.Headers)) {
		flags = append(flags, "--header", name+": "+service.Headers[name])
	}
	return flags
}

// checkRunnable returns the first reason why a stage of file cannot run locally.
func checkRunnable(file *config.File) error {
	for _, group := range file.ListGroups() {
		members := file.SelectStages(group.ListStages())
		for _, stage := range members {
			if stage.HandlerURL == "" && len(stage.Command) == 0 {
				return fmt.Errorf("stage %q needs a handler_url or a command to run locally", stage.Name)
			}
			first := members[0]
			if (stage.HandlerURL == "") != (first.HandlerURL == "") || (stage.HandlerURL == "" && !slices.Equal(stage.Command, first.Command)) {
				return fmt.Errorf("stages %q and %q share their workers, so both need a handler_url, or neither has one and their command is the same",
					first.Name, stage.Name)
			}
		}
	}
	return nil
}

package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/config"
)

// restoreFileName holds a Restore, in the log nodes' Secret of a restored cluster.
const restoreFileName = "restore.json"

// Restore lets every log node write the same data from its own mount of a backup.
type Restore struct {
	BackupID string `json:"backup_id"`
	backup.Parameters
}

// checkRestore keeps a restore, or a change of its parameters, from being ignored because the release already has a cluster.
func checkRestore(release string, logSecret object, requested *Restore) error {
	if requested == nil {
		return nil
	}
	recorded := Restore{Parameters: requested.Parameters} // a release that lacked a parameter has not recorded it
	var difference string
	switch err := json.Unmarshal(logSecret.Data[restoreFileName], &recorded); {
	case err != nil || recorded.BackupID != requested.BackupID:
		difference = "was not restored from backup " + requested.BackupID
	case recorded.RerunsUnfinished != requested.RerunsUnfinished:
		difference = fmt.Sprintf("is restored with restore.rerunUnfinished=%t, which cannot change", recorded.RerunsUnfinished)
	case recorded.DropsTokens != requested.DropsTokens:
		difference = fmt.Sprintf("is restored with restore.keepTokens=%t, which cannot change", !recorded.DropsTokens)
	default:
		return nil
	}
	return fmt.Errorf("the release %s has a cluster that %s. Use another release, or uninstall this one and run:\n"+
		"  kubectl delete pvc,secret,configmap -l %s=%s", release, difference, instanceLabel, release)
}

func (v Volume) writeRestoredData(ctx context.Context, directory string, topology config.Topology, settings *pb.Chain, restore Restore) error {
	if v.BackupDirectory == "" {
		return errors.New("this log node has not been restored yet; keep the value restore until every log node is ready")
	}
	source, err := backup.Open(v.BackupDirectory)
	if err != nil {
		return err
	}
	if source.GetID() != restore.BackupID {
		return fmt.Errorf("%s holds backup %s, but the cluster is restored from %s", v.BackupDirectory, source.GetID(), restore.BackupID)
	}
	plans, err := source.PlanRestore(topology.Cells, settings, restore.Parameters)
	if err != nil {
		return err
	}
	_, cell, _ := topology.FindMember(v.MemberName) // RestoreMember reports an unknown name
	if err := plans[cell].RestoreMember(ctx, directory, topology, v.MemberName); err != nil {
		return err
	}
	return backup.WriteRequestsInDoubt(v.Report, plans[cell])
}

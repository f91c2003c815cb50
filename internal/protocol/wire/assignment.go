package wire

import "slices"

// GetRole returns the role that a gives its host in stage.
func (a *Assignment) GetRole(stage uint32) ShardRole {
	switch {
	case slices.Contains(a.ActiveStages, stage):
		return ShardRole_SHARD_ROLE_ACTIVE
	case slices.Contains(a.StandbyStages, stage):
		return ShardRole_SHARD_ROLE_STANDBY
	}
	return ShardRole_SHARD_ROLE_NONE
}

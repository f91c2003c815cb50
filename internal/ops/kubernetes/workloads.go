package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"example.com/vireo/internal/protocol/pki"
)

const (
	templateHashLabel    = "vireo/template-hash"
	workloadPollInterval = time.Second
	// stoppedPodTimeout outlasts an election and the readiness probes after it.
	stoppedPodTimeout = 15 * time.Second
)

type pod struct {
	Metadata struct {
		Name, DeletionTimestamp string
		Labels                  map[string]string
	}
	Status struct{ ContainerStatuses []containerStatus }
}

type containerStatus struct {
	Name         string
	Ready        bool
	RestartCount int
	State        struct{ Running *struct{} }
}

// getLogStatus returns the kubelet's last report. Unlike the pod's conditions, it stays while that kubelet is cut off.
func (p pod) getLogStatus() containerStatus {
	for _, container := range p.Status.ContainerStatuses {
		if container.Name == string(pki.RoleLog) {
			return container
		}
	}
	return containerStatus{}
}

func (p pod) isLogReady() bool { return p.getLogStatus().Ready }

func (p pod) isTerminating() bool { return p.Metadata.DeletionTimestamp != "" }

// getStatefulSetName removes the ordinal from the name of a log pod.
func (p pod) getStatefulSetName() string {
	return p.Metadata.Name[:max(0, strings.LastIndexByte(p.Metadata.Name, '-'))]
}

func formatSelector(release string, role pki.Role) string {
	return "?labelSelector=" + url.QueryEscape(instanceLabel+"="+release+",app.kubernetes.io/component="+string(role))
}

func (api *API) listPods(ctx context.Context, release string, role pki.Role) ([]pod, error) {
	var list struct{ Items []pod }
	err := api.readObject(ctx, "pods"+formatSelector(release, role), &list)
	return list.Items, err
}

// pollUntil repeats isDone until it returns true or fails.
func pollUntil(ctx context.Context, isDone func() (bool, error)) error {
	for {
		if hasEnded, err := isDone(); hasEnded || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(workloadPollInterval):
		}
	}
}

// deleteStoppedLogPods deletes the stopped log pods that have another template than revision, because a rolling update waits for
// ever for a cell that lacks its quorum. It first deletes their StatefulSet without its pods, so that Helm's new one replaces them.
func (api *API) deleteStoppedLogPods(ctx context.Context, revision Revision, output io.Writer) error {
	stopped, err := api.findStoppedLogPods(ctx, revision)
	for _, p := range stopped {
		fmt.Fprintf(output, "Replacing the stopped pod %s.\n", p.Metadata.Name)
		err = pollUntil(ctx, func() (bool, error) {
			_, err := api.call(ctx, http.MethodDelete, "statefulsets/"+p.getStatefulSetName()+"?propagationPolicy=Orphan", nil)
			return false, err
		})
		if errors.Is(err, errNotFound) {
			_, err = api.call(ctx, http.MethodDelete, "pods/"+p.Metadata.Name, nil)
		}
		if err != nil && !errors.Is(err, errNotFound) {
			return err
		}
		err = nil
	}
	return err
}

// findStoppedLogPods returns the outdated pods of revision.Cells that are never ready during stoppedPodTimeout. Beside a ready
// member of its cell, it omits one that keeps running, and one that has not started yet from the template of such a member.
func (api *API) findStoppedLogPods(ctx context.Context, revision Revision) (stopped []pod, err error) {
	hasBeenReady, firstRestartCounts := map[string]bool{}, map[string]int{} // by the name of a pod
	readyTemplateHashes := map[string][]string{}                            // by the name of a StatefulSet
	var statefulSetNames []string
	for cell := range revision.Cells {
		statefulSetNames = append(statefulSetNames, fmt.Sprintf("%s-log-%d", revision.Release, cell))
	}
	startedAt := time.Now()
	err = pollUntil(ctx, func() (bool, error) {
		pods, err := api.listPods(ctx, revision.Release, pki.RoleLog)
		for _, p := range pods {
			if _, isKnown := firstRestartCounts[p.Metadata.Name]; !isKnown {
				firstRestartCounts[p.Metadata.Name] = p.getLogStatus().RestartCount
			}
			if p.isLogReady() {
				hasBeenReady[p.Metadata.Name] = true
				readyTemplateHashes[p.getStatefulSetName()] = append(readyTemplateHashes[p.getStatefulSetName()], p.Metadata.Labels[templateHashLabel])
			}
		}
		stopped = slices.DeleteFunc(pods, func(p pod) bool {
			return hasBeenReady[p.Metadata.Name] || p.isTerminating() || p.Metadata.Labels[templateHashLabel] == revision.LogTemplateHash ||
				!slices.Contains(statefulSetNames, p.getStatefulSetName())
		})
		return len(stopped) == 0 || time.Since(startedAt) >= stoppedPodTimeout, err
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(stopped, func(p pod) bool {
		container, readyHashes := p.getLogStatus(), readyTemplateHashes[p.getStatefulSetName()]
		if container.State.Running == nil {
			return container.RestartCount == 0 && slices.Contains(readyHashes, p.Metadata.Labels[templateHashLabel])
		}
		return len(readyHashes) > 0 && container.RestartCount == firstRestartCounts[p.Metadata.Name]
	}), nil
}

// suspendJobs stops the jobs that outlive a timeout of Helm, and would apply their revision's values during a later one.
func (api *API) suspendJobs(ctx context.Context, release string) error {
	for _, suffix := range []string{"apply", "rollback-apply", "cells"} {
		path := "jobs/" + release + "-" + suffix
		err := pollUntil(ctx, func() (bool, error) {
			var job struct {
				Status struct {
					Active, Terminating int
					Conditions          []struct{ Type, Status string }
				}
			}
			if err := api.readObject(ctx, path, &job); err != nil {
				return false, err
			}
			for _, condition := range job.Status.Conditions {
				if condition.Status == "True" && slices.Contains([]string{"Complete", "Failed", "Suspended"}, condition.Type) {
					return job.Status.Active+job.Status.Terminating == 0, nil
				}
			}
			_, err := api.call(ctx, http.MethodPatch, path, []byte(`{"spec": {"suspend": true}}`))
			return false, err
		})
		if err != nil && !errors.Is(err, errNotFound) {
			return err
		}
	}
	return nil
}

// WaitForWorkerRollouts returns once no worker pod of an earlier revision is left. It fails for a worker Deployment
// that is not in deploymentNames, because an upgrade does not delete the objects of a failed revision.
func (api *API) WaitForWorkerRollouts(ctx context.Context, release string, deploymentNames []string) error {
	return pollUntil(ctx, func() (bool, error) {
		var deployments struct {
			Items []struct {
				Metadata struct {
					Name       string
					Generation int64
				}
				Status struct{ ObservedGeneration, Replicas, UpdatedReplicas int64 }
			}
		}
		if err := api.readObject(ctx, "deployments"+formatSelector(release, pki.RoleWorker), &deployments); err != nil {
			return false, err
		}
		for _, deployment := range deployments.Items {
			if name := deployment.Metadata.Name; !slices.Contains(deploymentNames, name) {
				return false, fmt.Errorf("the Deployment %s is not in the values, and the new stage settings may not suit its workers; "+
					`run "kubectl delete deployment %[1]s", and upgrade again`, name)
			}
			if status := deployment.Status; status.ObservedGeneration < deployment.Metadata.Generation || status.UpdatedReplicas < status.Replicas {
				return false, nil
			}
		}
		pods, err := api.listPods(ctx, release, pki.RoleWorker)
		return !slices.ContainsFunc(pods, pod.isTerminating), err
	})
}

package chart

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRollbackRunsEveryJob(t *testing.T) {
	const values = "{log: {cells: 2}, restore: {volume: {emptyDir: {}}, path: monday}}"
	output, err := renderChart(t, values)
	require.NoError(t, err, output)
	for name, event := range map[string]string{"rollback-init": "pre-rollback", "rollback-apply": "post-rollback", "cells": "post-rollback"} {
		require.Regexp(t, `kind: Job\nmetadata:\n  name: vireo-`+name+`\n(  .*\n)*  annotations: .*"helm.sh/hook":"[a-z,-]*`+event, output)
	}
	require.Regexp(t, `kind: RoleBinding\nmetadata: .*pre-rollback.*"name":"vireo-init"`, output)
	objects := renderObjects(t, values)
	require.Regexp(t, `(?s)--must-exist=true.*--rollback\n`, objects["Job/vireo-rollback-init"], "the first revision must not create a cluster again")
	require.NotContains(t, objects["Job/vireo-rollback-init"], "backup")
	require.Contains(t, objects["Job/vireo-rollback-apply"], "--rollback=true")
	require.Contains(t, objects["Job/vireo-apply"], "--rollback=false")
}

func TestInitJobKnowsTheVersionOfEveryWorker(t *testing.T) {
	objects := renderObjects(t, `
stages: [{name: a, effect: none, group: all}, {name: b, effect: none, group: all}]
workers:
  all: {handlerURL: "https://service.invalid/", version: v1, members: {b: {version: v2}}}
  canary: {stage: redact, container: {image: team}, version: v3}`)
	derived := regexp.MustCompile(`--version=(\S+)`).FindStringSubmatch(objects["Deployment/vireo-worker-uppercase"])[1]
	for _, worker := range []string{"a=v1", "b=v2", "redact=v3", "uppercase=" + derived} {
		require.Contains(t, objects["Job/vireo-init"], "--worker="+worker+"\n")
		require.Contains(t, objects["Job/vireo-rollback-init"], "--worker="+worker+"\n")
	}
}

func TestApplyJobKnowsEveryWorkerDeployment(t *testing.T) {
	objects := renderObjects(t, "workers: {canary: {stage: redact, container: {image: team}, version: v3}}")
	require.Contains(t, objects, "Deployment/vireo-worker-canary")
	for key := range objects {
		if name, isWorker := strings.CutPrefix(key, "Deployment/vireo-worker-"); isWorker {
			require.Contains(t, objects["Job/vireo-apply"], "--deployment=vireo-worker-"+name+"\n")
			require.Contains(t, objects["Job/vireo-rollback-apply"], "--deployment=vireo-worker-"+name+"\n")
		}
	}
}

func TestInitJobKnowsWhichLogPodsAreOutdated(t *testing.T) {
	getHash := func(values string) string {
		objects := renderObjects(t, values)
		match := regexp.MustCompile(`--log-template-hash=(\w+)`).FindStringSubmatch(objects["Job/vireo-init"])
		require.NotNil(t, match)
		require.Regexp(t, `vireo/template-hash: "?`+match[1], objects["StatefulSet/vireo-log-0"])
		return match[1]
	}
	hash := getHash("{}")
	require.Equal(t, hash, getHash("{log: {cells: 2}, gateway: {replicas: 3}}"))
	for _, values := range []string{"log: {args: [--flag]}", "log: {podAnnotations: {a: b}}", "log: {pod: {nodeSelector: {a: b}}}"} {
		require.NotEqual(t, hash, getHash(values), values)
	}
}

func TestServiceAccountOfTheValuesGetsThePodsRights(t *testing.T) {
	output, err := renderChart(t, "{log: {pod: {serviceAccountName: storage}}, hooks: {pod: {serviceAccountName: jobs}}}")
	require.NoError(t, err, output)
	for role, account := range map[string]string{"log": "storage", "init": "jobs", "apply": "jobs"} {
		_, binding, _ := strings.Cut(output, "kind: Role, name: vireo-"+role+"}")
		binding, _, _ = strings.Cut(binding, "\n---")
		require.Contains(t, binding, `name: "`+account+`"`, role)
	}
}

// A pod has no directory that the others share.
func TestObjectStoreMustBeABucket(t *testing.T) {
	for _, url := range []string{"local", "file:///objects"} {
		output, err := renderChart(t, "objectStore: {url: '"+url+"'}")
		require.Error(t, err)
		require.Contains(t, output, "s3|gs|azblob")
	}
}

package trace

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/planning/workload"
)

func TestTraceFollowsTheClusterFile(t *testing.T) {
	file, err := config.Parse([]byte(`
stages: [{name: a, effect: none, group: g}, {name: b, effect: none, group: g}, {name: c, effect: none, timeout: 2m}]
streams: [{name: web, deadline: 1s, route: [a, b]}, {name: mail, deadline: 9s}, {name: idle, deadline: 1s}]`))
	require.NoError(t, err)
	profile := &workload.Profile{Stages: []workload.Stage{{Name: "c"}, {Name: "b"}}}
	require.ErrorContains(t, profile.ApplyFile(file), `stage "a" is not in the profile`)
	profile.Stages = append(profile.Stages, workload.Stage{Name: "a", Skips: []workload.Skip{
		{Selector: workload.Selector{Types: []string{"pdf"}, Streams: []string{"mail"}, Probability: 0.25}, IsFinal: true},
		{Selector: workload.Selector{Streams: []string{"idle"}, Probability: 0.5}, IsFinal: true},
	}})
	require.NoError(t, profile.ApplyFile(file))

	const text = "time_s,stream,size_bytes,type,deadline_ms\n1,Web,9,pdf,\n2,mail,9,pdf,\n3,mail,9,pdf,500\n4,other,9,pdf,100\n"
	replay, err := Read("trace", strings.NewReader(text), profile, Options{})
	require.NoError(t, err)
	w, lastStageShares := replay.Workload, map[string]float64{}
	for _, stream := range w.Streams {
		lastStageShares[stream.Name] = w.ComputeStageLoads(&stream)[2].VisitShare
	}
	require.Equal(t, map[string]float64{"Web": 0, "mail@500ms": 0.75, "mail@9s": 0.75, "other": 1}, lastStageShares)
	require.Len(t, w.ListGroups(), 2)
	require.Equal(t, file.Chain().Stages[2].TimeoutUs, w.Chain("").Stages[2].TimeoutUs)
	require.Contains(t, replay.Warnings[0], `such as ["other"], so they are taken to use every stage`)

	_, err = Read("trace", strings.NewReader(text+"5,web,9,png,\n"), profile, Options{})
	require.ErrorContains(t, err, `which stages the types of 1 requests skip, such as ["png"]`)
	_, err = Read("trace", strings.NewReader("time_s,stream\n1,web\n2,web\n"), profile, Options{})
	require.ErrorContains(t, err, "no type column")
}

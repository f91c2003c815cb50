package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/history"
)

// addPart splits the request at its first stage, and gives the part at index its own execution up to the last stage.
func (s *script) addPart(index uint32) []*history.Effect {
	s.submissions[0].PartCount, s.submissions[0].PartStages = 2, 1<<stageTransactional|1<<stageAtMostOnce
	s.recompute(stageTransactional)
	effects := []*history.Effect{s.addEffect(stageTransactional), s.addEffect(stageAtMostOnce)}
	for _, effect := range effects {
		effect.PartIndex = index
	}
	return effects
}

func TestEachPartHasItsOwnEffects(t *testing.T) {
	for name, test := range map[string]struct {
		edit    func(*script)
		isLegal bool
	}{
		"two parts":              {func(s *script) { s.addPart(1) }, true},
		"a part that runs twice": {func(s *script) { s.addPart(1); s.addPart(1) }, false},
		"a part beyond the list": {func(s *script) { s.addPart(1); s.addPart(2) }, false},
		"a part of another split": {func(s *script) {
			s.recompute(stageNone)
			s.addPart(1)
		}, false},
		"a part without its last effect": {func(s *script) {
			last := s.addPart(1)[1]
			s.effects = slices.DeleteFunc(s.effects, func(effect *history.Effect) bool { return effect == last })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(1)
			test.edit(s)
			result, _ := checkFiles(t, writeFile(t, newHeader(), allSources, s))
			require.Equal(t, test.isLegal, len(result.Violations) == 0, "%v", result.Violations)
		})
	}
}

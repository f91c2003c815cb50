package config

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func parseStream(settings string) (*File, error) {
	return Parse([]byte("stages: [{name: scan, effect: none}]\nstreams: [{name: import, " + settings + "}]"))
}

func TestBackgroundSettingsAreParsedAndDescribed(t *testing.T) {
	file, err := parseStream("deadline: 7d, class: background, autoscale: never, max_backlog: 2000000")
	if err != nil {
		t.Fatal(err)
	}
	chain := file.Chain()
	if stream := chain.Streams[0]; !stream.IsBackground() || !stream.IsBestEffort() || stream.MaxBacklog != 2_000_000 || stream.MinDeadlineUs != time.Minute.Microseconds() {
		t.Fatalf("the stream is %v", stream)
	}
	interactive, err := parseStream("deadline: 1h")
	if err != nil {
		t.Fatal(err)
	}
	if changes := ListChainChanges(interactive.Chain(), chain); !slices.Contains(changes, `~ stream "import": class interactive -> background`) {
		t.Errorf("the changes are %q", changes)
	}
}

func TestInvalidBackgroundSettingsAreNamed(t *testing.T) {
	for settings, expected := range map[string]string{
		"deadline: 8d, class: background":                   "deadline: is 192h0m0s, expected more than 0 and at most 168h0m0s",
		"deadline: 2h":                                      "deadline: is 2h0m0s, expected more than 0 and at most 1h0m0s",
		"deadline: 1h, class: bulk":                         "class: must be interactive or background",
		"deadline: 1h, class: background, autoscale: yes":   "autoscale: must be to_meet_deadline or never",
		"deadline: 1h, autoscale: never":                    "autoscale: applies only to class background",
		"deadline: 1h, max_backlog: 5":                      "max_backlog: applies only to class background",
		"deadline: 1h, class: background, reserved_rate: 5": "reserved_rate: does not apply to class background",
	} {
		if _, err := parseStream(settings); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got error %v, expected %q", settings, err, expected)
		}
	}
}

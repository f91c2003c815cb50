package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZoneWarnings(t *testing.T) {
	for _, zones := range [][]string{{"", "", ""}, {"a", "b", "c"}, {"a", "a", "b", "b", "c"}} {
		require.Empty(t, ListCellZoneWarnings(0, zones), zones)
	}
	require.Equal(t, []string{`Warning: the loss of zone "a" would stop cell 1, which has 3 of its 5 members there.`},
		ListCellZoneWarnings(1, []string{"a", "b", "a", "c", "a"}))
	require.Equal(t, []string{"Warning: the zone of 1 of the 3 members of cell 0 is unknown."}, ListCellZoneWarnings(0, []string{"a", "b", ""}))
}

func TestFileHasSparesAndZones(t *testing.T) {
	const content = `
stages: [{name: scan, effect: none}]
streams: [{name: team, deadline: 1s}]
cells:
  - members: [{name: a, address: "a:1", zone: x}, {name: b, address: "b:1", zone: x}, {name: c, address: "c:1", zone: z}]
`
	file, err := Parse([]byte(content + `spares: [{name: d, address: "d:1", zone: w}]`))
	require.NoError(t, err)
	require.Len(t, ListZoneWarnings(file.Cells), 1)
	require.Equal(t, "w", Topology{Cells: file.Cells, Spares: file.Spares}.FindZone("d"))
	for spare, expected := range map[string]string{
		`{name: a, address: "d:1"}`: "spares[0].name", `{name: d, address: "a:1"}`: "spares[0].address", `{name: d, address: "d:1", zone: "a b"}`: "spares[0].zone",
	} {
		_, err := Parse([]byte(content + "spares: [" + spare + "]"))
		require.ErrorContains(t, err, expected)
	}
}

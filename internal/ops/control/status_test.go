package control

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestStatusShowsEachStageOnceWithItsDispatcher(t *testing.T) {
	stages := []*pb.StageStatus{{Name: "decode", Dispatcher: "log-1-2", Workers: 7}}
	var text strings.Builder
	require.NoError(t, WriteStatusText(&text, []*pb.CellStatus{{Cell: 0, Stages: stages}, {Cell: 1, Stages: stages}}))
	require.Equal(t, 1, strings.Count(text.String(), "decode"))
	require.Regexp(t, `STAGE +DISPATCHER +WORKERS.*\ndecode +log-1-2 +7 `, text.String())
}

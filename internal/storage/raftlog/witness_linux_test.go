package raftlog

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog/replica"
)

func createMemoryDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp(DefaultWitnessDirectory, "vireo-test-") //nolint:usetesting // t.TempDir is on a disk
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func TestWitnessReturnsTheLastWriteOfItsOwnNodeToOneProcess(t *testing.T) {
	directory, expected := createMemoryDirectory(t), replica.WriteID{Process: 7, Count: 9}
	first, _, err := openWitness(directory, "cluster", "log-1")
	require.NoError(t, err)
	require.NoError(t, first.Record(expected))
	_, _, err = openWitness(directory, "cluster", "log-1")
	require.ErrorContains(t, err, "another process")
	require.NoError(t, first.Close())

	for key, expected := range map[[2]string]replica.WriteID{{"cluster", "log-1"}: expected, {"cluster", "log-2"}: {}, {"other", "log-1"}: {}} {
		witness, actual, err := openWitness(directory, key[0], key[1])
		require.NoError(t, err)
		require.NoError(t, witness.Close())
		require.Equal(t, expected, actual, key)
	}
}

func TestWitnessThatOthersCanWriteOrThatIsNotInMemoryIsRefused(t *testing.T) {
	_, _, err := openWitness("/proc", "cluster", "log-1")
	require.ErrorContains(t, err, "not on a tmpfs")

	directory := createMemoryDirectory(t)
	witness, _, err := openWitness(directory, "cluster", "log-1")
	require.NoError(t, err)
	require.NoError(t, witness.file.Chmod(0o666))
	require.NoError(t, witness.Close())
	_, _, err = openWitness(directory, "cluster", "log-1")
	require.ErrorContains(t, err, "only this user")
}

func TestExpiredWitnessIsDeleted(t *testing.T) {
	directory := createMemoryDirectory(t)
	witness, _, err := openWitness(directory, "cluster", "log-1")
	require.NoError(t, err)
	require.NoError(t, witness.Close())
	removeExpiredWitnesses(directory)
	require.NoError(t, os.Chtimes(witness.file.Name(), time.Time{}, time.Now().Add(-witnessExpiry-time.Minute)))
	removeExpiredWitnesses(directory)
	require.NoFileExists(t, witness.file.Name())
}

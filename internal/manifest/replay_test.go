package manifest

import (
	"bytes"
	"compress/gzip"
	"flag"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/consensus"
)

var (
	logs   = flag.String("logs", "testlogs/*.gz", "the logs to replay")
	record = flag.Bool("record", false, "note what each command writes; only in the release that logged them")
)

// loggedRun is a release's log from a run of its tests, with a sum of what that release wrote for each command.
type loggedRun struct {
	Commands [][]byte `cbor:"1,keyasint"`
	Sums     []uint32 `cbor:"2,keyasint"`
}

// summer keeps the last that a command wrote at each key.
type summer struct {
	consensus.Writer
	wrote map[string][]byte
}

func (s summer) Set(key, value []byte) { s.Writer.Set(key, value); s.wrote[string(key)] = value }
func (s summer) Delete(key []byte)     { s.Writer.Delete(key); s.wrote[string(key)] = codec.Marshal(nil) }

func (s summer) sum(t *testing.T) (sum uint32) {
	sorted, err := cbor.CanonicalEncOptions().EncMode()
	require.NoError(t, err)
	for key, value := range s.wrote {
		var fields any
		if len(value) > 0 {
			require.NoError(t, cbor.Unmarshal(value, &fields))
		}
		if key[0] == rootRecord {
			delete(fields.(map[any]any), uint64(1)) // the format
		}
		value, err = sorted.Marshal(fields)
		require.NoError(t, err)
		sum += crc32.ChecksumIEEE(append(value, key...))
	}
	return sum
}

// A node that was killed, or was behind, applies an earlier release's commands after an upgrade. It must end as the others did.
func TestAnEarlierReleasesLogAppliesAsItDidThen(t *testing.T) {
	files, _ := filepath.Glob(*logs)
	require.NotEmpty(t, files)
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			run := readRun(t, file)
			state, records := NewState(), consensus.NewMemory()
			var sums []uint32
			for i, data := range run.Commands {
				var command Command
				require.NoError(t, codec.Unmarshal(data, &command))
				w := summer{records, map[string][]byte{}}
				outcome := state.Apply(w, &command)
				sums = append(sums, w.sum(t))
				if !*record && sums[i] != run.Sums[i] {
					t.Fatalf("command %d writes something else: %s\noutcome %v, records %x", i, spelled(command), outcome.Err, w.wrote)
				}
			}
			if *record {
				writeRun(t, file, loggedRun{run.Commands, sums})
			}
		})
	}
}

func spelled(c Command) string {
	text, _ := cbor.Diagnose(codec.Marshal(c))
	return text
}

func readRun(t *testing.T, file string) (run loggedRun) {
	packed, err := os.ReadFile(file)
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(packed))
	require.NoError(t, err)
	encoded, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.NoError(t, codec.Unmarshal(encoded, &run))
	return run
}

func writeRun(t *testing.T, file string, run loggedRun) {
	var packed bytes.Buffer
	writer := gzip.NewWriter(&packed)
	_, err := writer.Write(codec.Marshal(run))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(file, packed.Bytes(), 0o644))
}

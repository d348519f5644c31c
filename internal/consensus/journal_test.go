package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func store(l *logStore, key, value string) {
	done := make(chan struct{})
	l.queue.put(logWrite{promise: true, durable: func() { close(done) }, fill: func(b *pebble.Batch) {
		check(b.Set([]byte(key), []byte(value), nil))
	}})
	<-done
}

func TestTheLogKeepsWhatWasDurableThroughCrashes(t *testing.T) {
	disk, random, want, writes := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1)), map[string]string{}, uint64(0)
	for range 12 {
		l := must(openLog(newBulk(disk, "/log", nil), func() {}))
		require.Equal(t, writes, l.writes.Load())
		for key, value := range want {
			got, _ := get(l.db, []byte(key))
			require.True(t, value == string(got), key)
		}
		for range random.IntN(150) { // some rounds fill a file
			key := fmt.Sprint("key", random.IntN(40))
			want[key] = strings.Repeat(fmt.Sprint(writes%10), 1<<random.IntN(21))
			store(l, key, want[key])
			writes++
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(100), RNG: random})
		l.close()
	}
}

func TestAJournalEndsAtATornRecordAndRefusesAGap(t *testing.T) {
	disk := vfs.NewMem()
	written := journal{bulk: newBulk(disk, "/", nil)}
	written.append([]byte("one"))
	written.place([]byte("a command"))
	written.append([]byte("two"))
	written.add(3, []byte("torn"))
	check(written.file.Append(written.parts[0], written.parts[1][:1]))
	written.parts = nil
	first := written.end()
	written.append([]byte("three"))
	written.end()

	replay := func(after uint64) (batches []string, err error) {
		_, err = (&journal{bulk: written.bulk, last: after}).replay(func(batch []byte) { batches = append(batches, string(batch)) })
		return batches, err
	}
	all := []string{"one", "two", "three"}
	for after := range uint64(4) {
		require.True(t, slices.Equal(all[after:], must(replay(after))))
	}
	check(disk.Remove(journalPath(disk, "/", first[0].first)))
	_, err := replay(1)
	require.ErrorContains(t, err, "records 2 to 2 are missing")
}

func TestAFileWhoseFirstAppendWasTornIsNotKept(t *testing.T) {
	disk := vfs.NewMem()
	check(disk.MkdirAll("/log", 0o700))
	torn := journal{bulk: newBulk(disk, "/log", nil)}
	torn.place([]byte("a command with no batch"))
	check(torn.file.Append(torn.parts...))
	torn.end()
	l := must(openLog(newBulk(disk, "/log", nil), func() {}))
	defer l.close()
	require.Empty(t, l.journal.bulk.adopted(), "a sweep would remove the next file, which has its name")
}

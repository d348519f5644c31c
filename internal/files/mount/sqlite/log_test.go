package sqlite

import (
	"crypto/sha256"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// SQLite itself is the judge: whatever has become of a log, the digest is that of the file which its checkpoint leaves.
func TestADigestIsThatOfSQLitesCheckpoint(t *testing.T) {
	const (
		start = `PRAGMA journal_mode = wal; CREATE TABLE t (v); `
		rows  = `INSERT INTO t VALUES (zeroblob(9000)), ('a'), ('b'); `
		crash = `import os, sqlite3, sys; c = sqlite3.connect(sys.argv[1]); c.executescript(sys.argv[2]); os._exit(0)`
		read  = `import sqlite3, sys; c = sqlite3.connect(sys.argv[1]); c.execute("SELECT * FROM sqlite_master").fetchall(); c.close()`
	)
	scripts := map[string]string{
		"grown":       start + rows + rows,
		"small pages": `PRAGMA page_size = 512; ` + start + rows + rows,
		"large pages": `PRAGMA page_size = 65536; ` + start + rows + rows,
		"shrunk":      start + rows + `PRAGMA wal_checkpoint(TRUNCATE); DELETE FROM t; VACUUM`,
		"restarted":   start + rows + rows + `PRAGMA wal_checkpoint; UPDATE t SET v = 'c' WHERE rowid = 6`,
		"uncommitted": start + rows + `PRAGMA cache_size = 2; BEGIN; ` + rows + rows + rows,
	}
	damages := map[string]func([]byte) []byte{
		"whole":   func(log []byte) []byte { return log },
		"cut":     func(log []byte) []byte { return log[:len(log)-100] },
		"flipped": func(log []byte) []byte { log[len(log)*3/4] ^= 1; return log },
		"header":  func(log []byte) []byte { log[17] ^= 1; return log },
	}
	contents := func(path string) []byte {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		return data
	}
	for name, script := range scripts {
		made := filepath.Join(t.TempDir(), "db")
		require.NoError(t, exec.Command("python3", "-c", crash, made, script).Run())
		for how, damage := range damages {
			path, file, log := made+how, contents(made), damage(contents(made+Log))
			require.NoError(t, os.WriteFile(path, file, 0o600))
			require.NoError(t, os.WriteFile(path+Log, log, 0o600))
			require.NoError(t, exec.Command("python3", "-c", read, path).Run())
			require.NoFileExists(t, path+Log)

			digest := ReadLog(log).Digest(int64(len(file)))
			for part := range slices.Chunk(file, 1000) {
				_, _ = digest.Write(part)
			}
			want := sha256.Sum256(contents(path))
			require.Equal(t, want[:], digest.Sum(), "%s, %s", name, how)
		}
	}
}

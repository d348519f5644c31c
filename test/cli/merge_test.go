package cli_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

const oddKey = "price\x1b[2J"

// setPrice changes a row, a file and an object.
func setPrice(t *testing.T, b client.Branch, cents int) {
	t.Helper()
	_, err := cluster.SQL(t, b).Exec(t.Context(), "UPDATE prices SET cents = $1", cents)
	require.NoError(t, err)
	require.NoError(t, client.OpenFiles(b.Doors, b.Credentials).WriteFile(t.Context(), oddKey, fmt.Append(nil, cents), 0o644))
	_, err = cluster.S3(b).PutObject(t.Context(), &s3.PutObjectInput{Bucket: &b.Doors.Bucket, Key: new("price"), Body: strings.NewReader(fmt.Sprint(cents))})
	require.NoError(t, err)
}

func TestDiffAndMerge(t *testing.T) {
	main := shared.Branch(t, "main")
	sql := cluster.SQL(t, main)
	_, err := sql.Exec(t.Context(), "CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (7, 0)")
	require.NoError(t, err)
	price := func() (cents int) {
		require.NoError(t, sql.QueryRow(t.Context(), "SELECT cents FROM prices").Scan(&cents))
		return cents
	}
	setPrice(t, main, 100)
	first, second := shared.Fork(t, "main"), shared.Fork(t, "main")
	setPrice(t, first, 111)
	setPrice(t, second, 222)

	diff := shared.Tine(t, "diff", first.Name)
	require.Regexp(t, `rows +modified +prices {"id": ?7}\n`, diff)
	require.Regexp(t, `files +modified +"price\\x1b\[2J"\n`, diff)
	require.Contains(t, diff, "against main: 1 row, 1 file, 1 object\n")
	require.Len(t, asJSON[api.DiffReply](t, "diff", first.Name).Changes, 3)

	require.Contains(t, shared.Tine(t, "merge", first.Name, "--dry-run"), "would merge into main")
	require.Equal(t, 100, price())
	require.Equal(t, "merged "+first.Name+" into main: 1 row, 1 file, 1 object\n", shared.Tine(t, "merge", first.Name))

	refusal := tine(t, "merge", second.Name)
	require.Equal(t, 3, refusal.Status, refusal.Stderr)
	require.Regexp(t, `rows prices .*\n +base .*100.*\n +ours .*222.*\n +theirs .*111`, refusal.Stdout)
	require.NotContains(t, refusal.Stdout, "\x1b")
	require.Equal(t, 111, price())

	refusal = tine(t, "merge", second.Name, "--dry-run", "--json")
	require.Equal(t, 3, refusal.Status)
	var reply api.MergeReply
	require.NoError(t, json.Unmarshal([]byte(refusal.Stdout), &reply))
	require.Len(t, reply.Conflicts, 3)
	args := []string{"merge", second.Name, "--exclude", "objects:price"}
	for _, conflict := range reply.Conflicts {
		if conflict.Store != "objects" {
			args = append(args, "--choose", conflict.ID+"=ours")
		}
	}
	require.Contains(t, shared.Tine(t, args...), "1 row, 1 file, 0 objects")
	require.Equal(t, 222, price())
}

func TestLogAndRevert(t *testing.T) {
	trial := shared.Fork(t, "main")
	prepared := shared.Fork(t, trial.Name)
	require.NoError(t, client.OpenFiles(prepared.Doors, prepared.Credentials).WriteFile(t.Context(), "seed", nil, 0o644))
	winner := shared.Fork(t, prepared.Name)
	merge := []string{"merge", winner.Name, "--into", trial.Name, "--label", "step=7", "--keep", "1m", "--after-merge", "0"}
	require.Contains(t, shared.Tine(t, append(merge, "--dry-run")...), "also carries the changes that "+winner.Name+" inherited from "+prepared.Name)
	id := fmt.Sprint(asJSON[api.MergeReply](t, merge...).ID)
	require.Regexp(t, `\n`+id+` +\S+ +`+winner.Name+` +admin +0 rows, 1 file, 0 objects +within \S+ +step=7\n`, shared.Tine(t, "log", trial.Name))
	require.Contains(t, shared.Tine(t, "revert", id), "merged the revert of "+id+" into "+trial.Name)
	require.Regexp(t, `(?s)revert of `+id+`.*done by`, shared.Tine(t, "log", trial.Name))
}

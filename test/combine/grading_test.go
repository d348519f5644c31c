package combine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

func TestADiffSaysWhatItLeavesOut(t *testing.T) {
	task := onMain(t).fork()
	task.sh(repository + `echo built >.gitignore; save ignore`)
	task.sql(`CREATE TABLE :T (id int PRIMARY KEY)`)
	rollout := task.fork()
	rollout.sh(`mkdir built; touch built/{1..9}; put 3 edited`)
	rollout.sql(`INSERT INTO :T VALUES (1); ALTER TABLE :T ADD n int`)
	diff := func(request api.DiffRequest) (keys []string, reply api.DiffReply) {
		request.Branch = rollout.Name
		reply, err := shared.Client.Diff(t.Context(), request)
		require.NoError(t, err)
		for _, change := range reply.Changes {
			keys = append(keys, change.Key)
		}
		return keys, reply
	}
	code := rollout.area + "/code"

	keys, reply := diff(api.DiffRequest{Limit: 3})
	require.Contains(t, keys, code)
	require.Equal(t, map[api.Store]int{branch.Files: 8}, reply.Unlisted)

	keys, reply = diff(api.DiffRequest{Exclude: []api.Exclusion{api.GitIgnored, {Store: branch.Rows, Name: rollout.area}}})
	require.Equal(t, []string{code}, keys)
	require.Empty(t, reply.Unlisted)
	require.Equal(t, map[api.Store]int{branch.Files: 10}, reply.LeftOut)

	_, reply = diff(api.DiffRequest{Paths: []string{code, rollout.area + "/built/[12]"}})
	require.Equal(t, map[api.Store]int{branch.Files: 3, branch.Rows: 1, branch.Schema: 1, branch.Objects: 0}, reply.Counts)
	require.Contains(t, shared.Tine(t, "diff", rollout.Name, code), "left out: 10 files and objects")

	_, err := shared.Client.Diff(t.Context(), api.DiffRequest{Branch: rollout.Name, Paths: []string{"code"}})
	require.ErrorContains(t, err, "counts from the root")
}

func TestAWinnerLandsWithOneOption(t *testing.T) {
	main := onMain(t)
	main.sh(repository + `echo built >.gitignore; save ignore`)
	main.sql(`CREATE TABLE :T (id int PRIMARY KEY, a int, b int, updated_at date); INSERT INTO :T VALUES (1, 0, 0, '2020-01-01')`)
	task := main.fork()
	task.sql(`INSERT INTO :T VALUES (2)`)
	winner := task.fork()
	winner.sh(`put 3 winner; touch built`)
	winner.sql(`UPDATE :T SET a = 1, updated_at = '2020-01-03' WHERE id = 1`)
	main.sh(`put 30 engineer`)
	main.sql(`UPDATE :T SET b = 1, updated_at = '2020-01-02'`)

	_, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: winner.Name, Since: task.Name})
	require.ErrorContains(t, err, "also the default target")
	reply := winner.merge(api.MergeRequest{WinnerOf: task.Name})
	require.True(t, reply.Landed, "%s", reply.Conflicts)
	require.Equal(t, "1|1|1|2020-01-03\n", main.sql(`TABLE :T`))
	require.Equal(t, "winner\nengineer\n", main.sh(`test ! -e built; sed -n '3p;30p' code`))
}

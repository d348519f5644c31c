package realdb_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// exchange adds a Sync unless it ends with a Query. It returns the kinds of the replies, with the name of each first column.
func (s session) exchange(messages ...pgproto3.FrontendMessage) (replies string) {
	s.t.Helper()
	if _, ends := messages[len(messages)-1].(*pgproto3.Query); !ends {
		messages = append(messages, &pgproto3.Sync{})
	}
	for _, m := range messages {
		s.PgConn().Frontend().Send(m)
	}
	require.NoError(s.t, s.PgConn().Frontend().Flush())
	for {
		reply, err := s.PgConn().ReceiveMessage(s.t.Context())
		require.NoError(s.t, err)
		encoded, err := reply.Encode(nil)
		require.NoError(s.t, err)
		if encoded[0] == 'Z' {
			return replies
		}
		replies += string(encoded[:1])
		if row, is := reply.(*pgproto3.RowDescription); is {
			replies += string(row.Fields[0].Name)
		}
	}
}

// play takes batches that | parts, of messages that commas part. It returns the replies to the last.
func (s session) play(script string) (replies string) {
	s.t.Helper()
	for batch := range strings.SplitSeq(script, "|") {
		var messages []pgproto3.FrontendMessage
		for message := range strings.SplitSeq(batch, ",") {
			kind, rest, _ := strings.Cut(strings.TrimSpace(message), " ")
			name, text, _ := strings.Cut(rest, "=")
			messages = append(messages, map[string]pgproto3.FrontendMessage{
				"Q":  &pgproto3.Query{String: rest},
				"P":  &pgproto3.Parse{Name: name, Query: text},
				"B":  &pgproto3.Bind{DestinationPortal: name, PreparedStatement: text},
				"E":  &pgproto3.Execute{Portal: name},
				"DS": &pgproto3.Describe{ObjectType: 'S', Name: name},
				"DP": &pgproto3.Describe{ObjectType: 'P', Name: name},
				"CS": &pgproto3.Close{ObjectType: 'S', Name: name},
				"CP": &pgproto3.Close{ObjectType: 'P', Name: name},
			}[kind])
		}
		replies = s.exchange(messages...)
	}
	return replies
}

// Each script begins in a block with the cursor c.
var fetchScripts = func() map[string]struct{ script, real, first string } {
	long := strings.Repeat("n", 63)
	return map[string]struct{ script, real, first string }{
		"a portal whose cursor is open":    {"P f=FETCH c, B p=f | DP p", "Ta", "Ta"},
		"a portal whose cursor has closed": {"P f=FETCH c, B p=f | Q CLOSE c | DP p", "E", "E"},
		"a finished portal":                {"P f=FETCH c, B p=f, E p, CP c, DP p", "12DC3E", "12DC3E"},
		"the unnamed portal":               {"P =FETCH c, B =, CP c, DP", "123E", "123E"},
		"a portal that is bound anew":      {"P f=FETCH c, B p=f, CP p, CP c, P g=SELECT 1 AS b, B p=g | DP p", "Tb", "Tb"},
		"a portal by a longer name":        {"P f=FETCH c, B " + long + "=f, CP c, DP " + long + "x", "123E", "123E"},
		"a portal whose Close was skipped": {"P f=FETCH c, B p=f, CP c | Q SAVEPOINT s | DP none, CP p | Q ROLLBACK TO s | DP p", "E", "E"},
		"a FETCH of such a portal":         {"P f=FETCH c, B p=f, E p, CP c | Q FETCH p", "E", "E"},
		"a prepared FETCH of one":          {"P f=FETCH c, P g=FETCH p | B p=f, CP c | B =g, DP", "E", "E"},
		"portals in a circle":              {"P f=FETCH c, B p=f, CP c, P g=FETCH p | B c=g, DP c", "2n", "E"},
		"the unnamed statement":            {"P =FETCH c, CP c, DS", "13tn", "13tn"},
		"a Parse that failed":              {"P f=FETCH c | Q COMMIT | P f=SELECT 1 | DS f", "tn", "tTa"},
		"a Parse that was skipped":         {"P =FETCH c, P e=COMMIT, B =e, E | DS none, P =SELECT 1 | DS", "tn", "tn"},
		"a Close that was skipped":         {"P f=FETCH c | Q COMMIT | DS none, CS f | DS f", "tn", "tTa"},
		"a DEALLOCATE that failed":         {"P f=FETCH c | Q COMMIT | Q SELECT 1/0; DEALLOCATE f | DS f", "tn", "tTa"},
		"a DEALLOCATE that never ran":      {"P f=FETCH c | Q COMMIT | P d=DEALLOCATE f | DS f", "tn", "tTa"},
		"a name that is used again":        {"P f=FETCH c | Q COMMIT | CS f, P f=SELECT $1::int AS b | DS f", "tTb", "tTb"},
		"a FETCH that failed to be parsed": {"P f=SELECT 1 AS b | Q COMMIT | P f=FETCH c | DS f", "tTb", "tTb"},
		"an EXECUTE that came first":       {"P e=EXECUTE f | P f=FETCH c | Q COMMIT | B =e, DP", "2n", "2n"},
		"statements in a circle":           {"P f=SELECT 1, P e=EXECUTE f, CS f | P f=EXECUTE e | DS e", "tT?column?", "tn"},
	}
}()

func TestNoDescribeCrashesTheServer(t *testing.T) {
	b := withDatabase(t)
	bystander := server(t)
	for _, name := range slices.Sorted(maps.Keys(fetchScripts)) {
		c := fetchScripts[name]
		for database, want := range map[string]string{urlOf(b, "test"): c.real, b.DatabaseURL(): c.first} {
			t.Run(name, func(t *testing.T) {
				s := connect(t, database)
				s.must(`BEGIN; DECLARE c CURSOR FOR SELECT 1 AS a`)
				require.Equal(t, want, s.play(c.script), database)
			})
		}
	}
	require.Equal(t, "1", bystander.must(`SELECT 1`))
}

func TestAForkDoesNotDescribeAFetchThatASkippedParseLeft(t *testing.T) {
	b := withDatabase(t)
	s := open(t, b, "test")
	s.must(`BEGIN; DECLARE c CURSOR FOR SELECT 1`)
	require.Equal(t, "E", s.play("P =FETCH c, P e=COMMIT, B =e, E | DS none, P =SELECT 1"))
	forkIn(t, shared, api.ForkRequest{From: b.Name})
	require.Equal(t, "7", s.must(`SELECT 7`))
}

func TestAForksRoutineCannotOpenACursorForAFetch(t *testing.T) {
	b := forkIn(t, shared, api.ForkRequest{})
	block := func(declared, body string) string {
		return `ROLLBACK; BEGIN; DECLARE c CURSOR FOR SELECT 7; DO $$DECLARE r record; ` + declared + `; BEGIN ` + body + `; END$$; FETCH o; CLOSE c; FETCH o`
	}
	connect(t, b.DatabaseURL()).expect(
		block(`o refcursor := 'o'`, `OPEN o FOR FETCH c`), "0A000",
		block(`o refcursor := 'o'`, `OPEN o FOR EXECUTE 'FET' || 'CH c'`), "0A000",
		block(`o NO SCROLL CURSOR FOR FETCH c`, `o := 'o'; OPEN o`), "0A000",
		block(`o refcursor := 'o'`, `FOR r IN EXECUTE 'FETCH c' LOOP OPEN o FOR EXECUTE 'SELECT $1' USING r."?column?"; END LOOP`), "7")
}

package sql

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A crowd is some named sessions, of plain PostgreSQL or of a fork, and what one more has seen of them.
type crowd struct {
	t        *testing.T
	url      func(node int) string
	observer *session
	pids     []string // each followed by its session's name
	seen     []string
}

func (c *crowd) join(name, database string) *session {
	u, err := url.Parse(c.url(len(c.pids) / 2))
	require.NoError(c.t, err)
	if database != "" {
		u.Path = database
	}
	query := u.Query()
	query.Set("application_name", "crowd_"+name)
	u.RawQuery = query.Encode()
	s := connect(c.t, u.String())
	pid := s.column(`SELECT pg_backend_pid()`)[0]
	require.Equal(c.t, fmt.Sprint(s.PID()), pid)
	c.pids = append(c.pids, pid, name)
	return s
}

// note records a query's outcome, with sessions' names for their numbers. The two directions share the spelling <name>.
func (c *crowd) note(sql string) {
	var in, out []string
	for i := 0; i < len(c.pids); i += 2 {
		in, out = append(in, "<"+c.pids[i+1]+">", c.pids[i]), append(out, c.pids[i], "<"+c.pids[i+1]+">")
	}
	c.seen = append(c.seen, sql, strings.NewReplacer(out...).Replace(c.observer.outcome(strings.NewReplacer(in...).Replace(sql))))
}

func (c *crowd) await(condition string) {
	c.t.Helper()
	for began := time.Now(); c.observer.column("SELECT " + condition)[0] != "t"; time.Sleep(5 * time.Millisecond) {
		require.Less(c.t, time.Since(began), *patience, condition)
	}
}

const crowdSQL = `FROM pg_stat_activity WHERE application_name LIKE 'crowd%' AND backend_type = 'client backend'`

func (c *crowd) look() {
	c.await(`count(*) = 0 ` + crowdSQL + ` AND state <> 'active' AND wait_event IS NULL`) // PostgreSQL answers before it starts to wait
	c.note(`SELECT pid, application_name, state, wait_event_type, wait_event, query, xact_start IS NULL, backend_start < query_start, usename = current_user,
		datname = current_database(), datid = (SELECT oid FROM pg_database d WHERE d.datname = pg_stat_activity.datname), pg_blocking_pids(pid) ` + crowdSQL + ` ORDER BY 2`)
	c.note(`SELECT application_name, locktype, mode, granted, database = datid FROM pg_locks JOIN (SELECT * ` + crowdSQL + `) a USING (pid)
		WHERE locktype = 'advisory' OR NOT granted ORDER BY 1, 2, 3`)
	c.note(`SELECT mode FROM pg_locks WHERE pid = <holder> AND granted AND locktype NOT IN ('advisory', 'virtualxid', 'transactionid')
		AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock') ORDER BY 1`)
	c.note(`SELECT a.pid, count(l.pid) FROM (SELECT * ` + crowdSQL + `) a LEFT JOIN pg_locks l ON l.pid = a.pid AND (state = 'idle' OR NOT granted)
		GROUP BY 1, application_name ORDER BY application_name`)
}

// stall starts a statement, looks at it as it waits, and then stops it.
func (c *crowd) stall(s *session, sql, waitsFor string) {
	outcome := make(chan string, 1)
	go func() { outcome <- s.outcome(sql) }()
	c.await(`count(*) = 1 ` + crowdSQL + ` AND wait_event_type = '` + waitsFor + `'`)
	c.look()
	c.note(`SELECT * FROM waiting`)
	c.note(`SELECT count_waiting()`)
	c.note(`SELECT pg_cancel_backend(<waiter>)`)
	c.seen = append(c.seen, <-outcome, s.said)
}

func (c *crowd) play() {
	c.observer = c.join("observer", "")
	holder, waiter := c.join("holder", ""), c.join("waiter", "")
	c.look()

	for _, sql := range []string{`TABLE jobs`, `DELETE FROM jobs`, `LOCK jobs IN SHARE UPDATE EXCLUSIVE MODE`, `LOCK jobs IN SHARE MODE`,
		`LOCK jobs IN SHARE ROW EXCLUSIVE MODE`, `LOCK jobs IN EXCLUSIVE MODE`, `LOCK jobs`} {
		holder.must(`BEGIN; ` + sql)
		c.look()
		holder.must(`ROLLBACK`)
	}

	holder.must(`BEGIN; UPDATE jobs SET n = 1 WHERE id = 1; -- of the client's own`)
	c.stall(waiter, `UPDATE jobs SET n = 2 WHERE id = 1`, "Lock")
	c.stall(waiter, `INSERT INTO jobs VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = 3`, "Lock")
	holder.must(`LOCK jobs`)
	waiter.extended = true
	c.stall(waiter, `SELECT count(*) FROM jobs`, "Lock")
	holder.outcome(`SELECT 1 / 0`)
	c.stall(waiter, `SELECT pg_sleep(600)`, "Timeout")
	holder.must(`ROLLBACK`)

	holder.must(`SET application_name = crowd_renamed; SELECT pg_advisory_lock(7), pg_advisory_lock_shared(1, 2)`)
	c.stall(waiter, `SELECT pg_advisory_lock_shared(7)`, "Lock")
	time.Sleep(1500 * time.Millisecond) // after which a fork's session rests with no connection
	c.stall(waiter, `SELECT pg_advisory_xact_lock(1, 2)`, "Lock")

	c.observer.must(`BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY`)
	c.note(`SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = <holder>`)
	const inBlock = `DO $$ BEGIN RAISE NOTICE '%', (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = <waiter>); END $$`
	c.note(inBlock)
	waiter.must(`SELECT pg_advisory_lock(8)`)
	c.note(inBlock)
	c.note(`SELECT pg_terminate_backend(<holder>, 60000)`)
	c.note(`SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = <holder>`)
	c.observer.must(`COMMIT`)
	_, err := holder.ReceiveMessage(c.t.Context())
	require.ErrorContains(c.t, err, "57P01")
	c.await(`pg_try_advisory_lock(7)`)
	c.note(`SELECT pg_terminate_backend(<holder>), pg_cancel_backend(<holder>), pg_cancel_backend(NULL), pg_blocking_pids(<holder>), pg_cancel_backend(<waiter>)`)
	c.note(`SELECT pg_terminate_backend(<waiter>, -1)`)
	c.note(`SELECT pid, ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()`)
	c.note(`INSERT INTO visits DEFAULT VALUES RETURNING pid`)

	c.observer.must(`CREATE DATABASE crowd`)
	c.join("leaked", "crowd")
	c.look()
	c.note(`DO $$ DECLARE pid int; BEGIN FOR pid IN SELECT a.pid FROM pg_stat_activity a WHERE datname = 'crowd' AND backend_type = 'client backend' LOOP
		PERFORM pg_sleep(0); RAISE NOTICE '%', pg_terminate_backend(pid, 60000); END LOOP; END $$`)
	c.note(`DROP DATABASE crowd`)

	_, err = waiter.Exec(c.t.Context(), `INSERT INTO jobs SELECT 9, pg_terminate_backend(pg_backend_pid())::int`).ReadAll()
	require.ErrorContains(c.t, err, "57P01")
	c.await(`count(*) = 1 ` + crowdSQL)
	c.note(`TABLE jobs`)
	c.observer.close()
}

func TestABranchSeesAndSignalsItsSessions(t *testing.T) {
	plainURL := prepare(t, `CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 0); CREATE TABLE visits (pid int PRIMARY KEY DEFAULT pg_backend_pid());
		CREATE VIEW waiting AS SELECT pid, state `+crowdSQL+` AND wait_event_type = 'Lock';
		CREATE FUNCTION count_waiting() RETURNS int8 LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM waiting); END $$`)
	plain := crowd{t: t, url: func(int) string { return plainURL }}
	plain.play()

	fork := shared.Fork(t, "main")
	for _, other := range []string{shared.Fork(t, "main").DatabaseURL(), shared.Fork(t, fork.Name).DatabaseURL(), shared.Plan.DatabaseURL()} {
		connect(t, other).must(`SET application_name = crowd_stranger; BEGIN; SELECT pg_advisory_xact_lock(7)`)
	}
	tine := crowd{t: t, url: func(node int) string { return fork.Via(node).DatabaseURL() }}
	tine.play()
	require.Equal(t, strings.Join(plain.seen, "\n"), strings.Join(tine.seen, "\n"))
}

func TestPollingForSessionsInOneStatementIsRefused(t *testing.T) {
	prepare(t, `CREATE PROCEDURE look() LANGUAGE plpgsql AS $$ BEGIN COMMIT; PERFORM FROM pg_stat_activity; END $$`)
	s := connect(t, shared.Fork(t, "main").DatabaseURL())
	for _, sql := range []string{`DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.01); END LOOP; END $$`, `CALL look()`} {
		same(t, s, sql, "error 0A000 [I]", s.outcome(sql))
	}
}

func TestATerminatedSessionIsToldOfEachCommit(t *testing.T) {
	prepare(t, `CREATE TABLE jobs (id int PRIMARY KEY)`)
	fork := shared.Fork(t, "main")
	observer := connect(t, fork.DatabaseURL())
	told := 0
	for round := range 30 {
		writer, writing, ended := connect(t, fork.Via(round).DatabaseURL()), make(chan struct{}), make(chan struct{})
		sql, pid := []string{`INSERT INTO jobs VALUES (%d)`, `BEGIN; INSERT INTO jobs VALUES (%d); COMMIT`}[round%2], writer.PID()
		go func() {
			defer close(ended)
			started := sync.OnceFunc(func() { close(writing) })
			defer started()
			for ; ; told++ {
				if _, err := writer.Exec(t.Context(), fmt.Sprintf(sql, told)).ReadAll(); err != nil {
					return
				}
				started()
			}
		}()
		<-writing
		observer.must(fmt.Sprintf(`SELECT pg_terminate_backend(%d)`, pid))
		<-ended
		landed, err := strconv.Atoi(observer.column(`SELECT count(*) FROM jobs`)[0])
		require.NoError(t, err)
		require.Equal(t, landed, told)
	}
}

func TestASessionThatIsTerminatedInASlowCommitIsToldHowItEnded(t *testing.T) {
	plain := prepare(t, `CREATE TABLE jobs (id int PRIMARY KEY);
		CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			WHILE clock_timestamp() < statement_timestamp() + '1.5s' LOOP
				BEGIN PERFORM pg_sleep(0.5); EXCEPTION WHEN query_canceled THEN END;
			END LOOP;
			RETURN NULL;
		END $$;
		CREATE CONSTRAINT TRIGGER dawdle AFTER INSERT ON jobs INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION dawdle()`)
	for _, url := range []string{plain, shared.Fork(t, "main").DatabaseURL()} {
		observer, writer, told := &crowd{t: t, observer: connect(t, url)}, connect(t, url), make(chan bool)
		writer.must(`BEGIN; INSERT INTO jobs VALUES (1)`)
		pid := writer.PID()
		go func() {
			results, _ := writer.Exec(t.Context(), `COMMIT`).ReadAll()
			told <- len(results) == 1 && results[0].CommandTag.String() == "COMMIT"
		}()
		observer.await(fmt.Sprintf(`count(pg_terminate_backend(pid, 60000)) = 1 FROM pg_stat_activity WHERE pid = %d AND (wait_event = 'PgSleep' OR state = 'idle')`, pid))
		committed := <-told
		observer.observer.must(`BEGIN; LOCK jobs`) // which waits for the commit
		require.Equal(t, committed, observer.observer.column(`SELECT count(*) FROM jobs`)[0] == "1")
		observer.observer.close()
	}
}

func TestAQueryThatAnUnlistedLockCouldMatchIsRefused(t *testing.T) {
	prepare(t, `CREATE TABLE jobs (id serial PRIMARY KEY); INSERT INTO jobs VALUES (0); CREATE VIEW queue AS TABLE jobs`)
	fork := shared.Fork(t, "main")
	holder, observer := connect(t, fork.Via(0).DatabaseURL()), connect(t, fork.Via(1).DatabaseURL())
	for sql, mode := range map[string]string{
		`TABLE jobs`: "AccessShare", `TABLE jobs FOR UPDATE`: "RowShare", `SELECT nextval('jobs_id_seq')`: "RowExclusive",
		`LOCK queue IN SHARE MODE`: "Share", `LOCK jobs IN EXCLUSIVE MODE; LOCK jobs`: "Exclusive",
		`ALTER TABLE jobs ADD n int`: "AccessExclusive", `CREATE INDEX ON jobs (id)`: "Share", `CREATE TEMP TABLE notes ()`: "AccessExclusive",
		`SELECT 1 INTO TEMP notes`: "AccessExclusive", `SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; TABLE jobs`: "SIRead",
	} {
		holder.must(`BEGIN; ` + sql)
		for _, query := range []string{
			`SELECT count(*) FROM pg_locks WHERE %s`, `SELECT count(*) FROM (SELECT pid, mode FROM pg_locks) l WHERE %s`,
			`SELECT count(*) FROM (SELECT) one LEFT JOIN pg_locks ON %s WHERE pid IS NULL OR random() > 2`,
			`SELECT count(*) FROM (SELECT 1 AS pid) one FULL JOIN pg_locks USING (pid) WHERE %s`,
		} {
			query = fmt.Sprintf(query, fmt.Sprintf(`pid = %d AND mode = '%sLock'`, holder.PID(), mode))
			same(t, observer, sql+": "+query, "error 0A000 [I]", observer.outcome(query))
		}
		require.Equal(t, []string{"0"}, observer.column(`SELECT count(*) FROM pg_locks WHERE NOT granted OR locktype = 'advisory'`))
		holder.must(`ROLLBACK`)
		require.Equal(t, []string{"0"}, observer.column(fmt.Sprintf(`SELECT count(*) FROM pg_locks WHERE pid = %d AND mode <> 'SIReadLock'`, holder.PID())))
	}
}

for mode in delete wal; do
	sql() { sqlite3 -cmd '.timeout 60000' $mode.db "$@"; }
	sql "PRAGMA journal_mode = $mode" 'CREATE TABLE t (id INTEGER PRIMARY KEY, n, pad); CREATE INDEX t_n ON t (n)' \
		"INSERT INTO t SELECT value, 0, printf('%.200c', 'x') FROM generate_series(1, 5000)"
	for writer in 1 2 3; do
		for i in $(seq 6); do sql "UPDATE t SET n = n + 1 WHERE id % 97 = $i"; done &
	done
	wait
	sql 'BEGIN; DELETE FROM t; ROLLBACK' 'DELETE FROM t WHERE id > 4000' VACUUM 'PRAGMA integrity_check' 'SELECT count(*), sum(n) FROM t'
done
ls

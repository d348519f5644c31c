package counts_test

// bounds has the most that one standard rollout may cost, summed over three nodes. A change that lowers a count lowers its bound too.
// journal/rollout-counts.md says how far each count moves with the machine's load, and so what margin it needs.
var bounds = []struct {
	name, metric string
	most         int
	idle         int // what an idle cluster adds each second, which is not held against the rollouts
}{
	{"Raft entries applied", "tine_raft_commands_total", 650, 8},
	{"keys read", "tine_raft_key_reads_total", 160, 7},
	{"keys written", "tine_raft_key_writes_total", 2300, 8},
	{"syncs of the log", "tine_raft_log_syncs_total", 480, 8},
	{"bytes in the log", "tine_raft_log_bytes_total", 5_400_000, 1500},
	{"the door's own statements", "tine_sql_own_statements_total", 80, 0},
	{"the door's fetches", "tine_sql_rows_fetches_total", 135, 0},
	{"PostgreSQL's statements", "postgres_statements", 750, 80},
	{"notes of progress", "postgres_notes", 220, 50},
	{"PostgreSQL's plans", "postgres_plans", 140, 14},
	{"FUSE requests", "tine_mount_request_seconds_count", 2600, 0},
	{"nodes' allocations", "go_memstats_mallocs_total", 165_000, 10_000},
	{"nodes' allocated bytes", "go_memstats_alloc_bytes_total", 26_000_000, 1_000_000},
	{"mounts' allocations", "tine_mount_go_memstats_mallocs_total", 14_500, 600},
	{"mounts' allocated bytes", "tine_mount_go_memstats_alloc_bytes_total", 4_000_000, 50_000},
}

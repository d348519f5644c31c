package rewrite

// The statements with which a REPEATABLE READ transaction is made serializable. See runtime_serial.sql.
const (
	// NoteReadsSQL takes no snapshot.
	NoteReadsSQL = "SET LOCAL tine.reads = ','"
	// NoteAllReadSQL follows a rollback to a savepoint.
	NoteAllReadSQL = "SET LOCAL tine.reads = ',0,'"
	// JoinSerialSQL takes the branch of one that may write.
	JoinSerialSQL = "SELECT tine_run.join_serial($1)"
	// DeferSQL waits for those, and returns the snapshot. It needs the context.
	DeferSQL = "SELECT tine_run.defer()"
	// IsSafeSQL takes a branch and that snapshot, on one of the store's own connections.
	IsSafeSQL = "SELECT tine_run.is_safe($1, $2::text::pg_snapshot)"
	// CertifySQL needs the context. Deferred triggers may read and write, so they go first.
	CertifySQL = "DO 'BEGIN CALL tine_run.set_constraints(NULL, false); PERFORM tine_run.certify(); END'"
)

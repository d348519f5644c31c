package rewrite

// The statements with which a REPEATABLE READ transaction is made serializable. See runtime_serial.sql.
const (
	// NoteReadsSQL takes no snapshot.
	NoteReadsSQL = "SET LOCAL tine.reads = ','"
	// NoteAllReadSQL follows a rollback to a savepoint.
	NoteAllReadSQL = "SET LOCAL tine.reads = ',0,'"
	// CertifySQL needs the context. Deferred triggers may read and write, so they go first.
	CertifySQL = "DO 'BEGIN CALL tine_run.set_constraints(NULL, false); PERFORM tine_run.certify(); END'"
)

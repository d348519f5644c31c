package postgres

import (
	"context"
	"fmt"
	"os"
	"strings"
)

// Age makes a server that has shut down look as if it had run, and frozen, every transaction before next.
// One call can skip fewer than 2^31.
func Age(ctx context.Context, config Config, next uint64) error {
	h, err := openHome(config.Dir)
	if err != nil {
		return err
	}
	defer h.dir.Close()
	const data = inherited + "/data"
	for _, database := range []string{"template0", "template1", "postgres", config.database()} {
		freeze := h.command(ctx, "postgres", "--single", "-F", "-D", data, "-c", "exit_on_error=on", database)
		freeze.Stdin = strings.NewReader("VACUUM FREEZE\n")
		if err := run(freeze); err != nil {
			return err
		}
	}
	// A file of commit statuses covers 2^20 transactions, and the one for next must exist.
	statuses := h.path("data", "pg_xact", fmt.Sprintf("%04X", uint32(next)>>20))
	if err := os.WriteFile(statuses, make([]byte, 1<<18), 0o600); err != nil {
		return err
	}
	if isRoot() {
		if err := os.Chown(statuses, nobody, nobody); err != nil {
			return err
		}
	}
	return run(h.command(ctx, "pg_resetwal", "-e", fmt.Sprint(next>>32), "-x", fmt.Sprint(uint32(next)), data))
}

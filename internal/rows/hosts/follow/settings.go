package follow

import (
	"context"
	"encoding/json"

	"github.com/jackc/pgx/v5"
)

// copySettings gives the host's database the defaults that shape answers on main, such as its
// time zone. Nothing announces a change of them, and only a new session with no settings of its own shows them.
func (f *Follower) copySettings(ctx context.Context, host *pgx.Conn) error {
	plain, err := pgx.ConnectConfig(ctx, f.plain)
	if err != nil {
		return err
	}
	defer plain.Close(ctx)
	var defaults json.RawMessage
	if err := plain.QueryRow(ctx, script("main/settings")).Scan(&defaults); err != nil {
		return err
	}
	_, err = host.Exec(ctx, `SELECT tine.take_settings($1)`, defaults)
	return err
}

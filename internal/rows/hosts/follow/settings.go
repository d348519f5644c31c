package follow

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// copySettings gives the host's database the defaults that shape answers on main, such as its
// time zone. Nothing announces a change of them.
func (f *Follower) copySettings(ctx context.Context, host *pgx.Conn) error {
	defaults, err := f.defaults(ctx)
	if err != nil {
		return err
	}
	_, err = host.Exec(ctx, `SELECT tine.take_settings($1)`, defaults)
	return err
}

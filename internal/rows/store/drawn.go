package rowstore

import (
	"context"

	"github.com/tinedb/tine/internal/rows/ask"
)

// Drawn has the last value of some of main's sequences. Sequence 0 stands for OIDs.
type Drawn map[uint32]int64

// LastDrawn returns how far main's server has got with all that it lends to row hosts.
func (s *Store) LastDrawn(ctx context.Context) (Drawn, error) {
	drawn, err := ask.One[Drawn](ctx, s.admin, script("last_drawn"))
	return drawn, classify("reading main's sequences", err)
}

// PassDrawn moves main's sequences and OIDs on to where they once were, if they are behind.
func (s *Store) PassDrawn(ctx context.Context, drawn Drawn) (err error) {
	for sequence, last := range drawn {
		if sequence == 0 {
			_, err = s.admin.Exec(ctx, script("pass_oids"), last)
		} else {
			_, err = s.admin.Exec(ctx, `SELECT tine.draw_up_to($1, $2) WHERE (tine.sequence_options($1)).seqrelid IS NOT NULL`, sequence, last)
		}
		if err != nil {
			return classify("advancing main's sequences", err)
		}
	}
	return nil
}

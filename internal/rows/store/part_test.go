package rowstore

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/schema"
)

func TestAPartHasAnExtensionThatMainHasJustMade(t *testing.T) {
	ctx, address := t.Context(), newDatabase(t)
	s, catalog := open(t, address), &schema.Catalog{Schemas: []*schema.Namespace{{Name: "public"}}}
	require.NoError(t, s.Install(ctx))
	_, err := s.Part(ctx, catalog, nil)
	require.NoError(t, err)
	_, err = connect(t, address).Exec(ctx, `CREATE EXTENSION citext`)
	require.NoError(t, err)
	part, err := s.Part(ctx, catalog, nil)
	require.NoError(t, err)
	require.NoError(t, part.Inspect(ctx, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, `SELECT 'a'::public.citext`)
		return err
	}))
}

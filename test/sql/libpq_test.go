package sql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"

	"github.com/lib/pq"
)

// libpqApplication migrates a database through lib/pq, loads fixtures, and then tests itself.
func libpqApplication(ctx context.Context, url string) error {
	db, err := sql.Open("postgres", url)
	if err != nil {
		return err
	}
	defer db.Close()
	if err := libpqPrepare(ctx, db); err != nil {
		return err
	}
	var title string
	var tags []string
	err = db.QueryRowContext(ctx, `SELECT longest(title), min(tags) FROM books WHERE title % $1 AND author = ANY ($2)`, "verses", pq.Array([]int{1})).Scan(&title, pq.Array(&tags))
	if err != nil || title != "Verse" || !slices.Equal(tags, []string{"a b", "c"}) {
		return errors.Join(err, fmt.Errorf("found %q with tags %q", title, tags))
	}
	_, err = db.ExecContext(ctx, `INSERT INTO books (author) VALUES ($1)`, 9)
	if cause, ok := errors.AsType[*pq.Error](err); !ok || cause.Constraint != "books_author_fkey" {
		return errors.Join(err, errors.New("the foreign key did not refuse a row"))
	}
	return nil
}

func libpqPrepare(ctx context.Context, db *sql.DB) error {
	tx, err := db.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelSerializable})
	if err != nil {
		return err
	}
	defer tx.Rollback() //nolint:errcheck // it fails after a commit
	_, err = tx.ExecContext(ctx, `
		SELECT pg_advisory_xact_lock(1);
		CREATE TABLE IF NOT EXISTS schema_migrations (version bigint PRIMARY KEY, dirty boolean NOT NULL);
		TRUNCATE schema_migrations;
		CREATE TABLE books (id serial PRIMARY KEY, author int REFERENCES authors, title text, tags text[]);
		CREATE INDEX ON books USING gin (title gin_trgm_ops);
		INSERT INTO schema_migrations VALUES (1, false)`)
	if err != nil {
		return err
	}
	load, err := tx.PrepareContext(ctx, `COPY books (author, title, tags) FROM STDIN`)
	if err != nil {
		return err
	}
	defer load.Close()
	for _, row := range [][]any{{1, "Notes on the engine", nil}, {1, "Verse", pq.Array([]string{"a b", "c"})}, nil} {
		if _, err := load.ExecContext(ctx, row...); err != nil {
			return err
		}
	}
	return tx.Commit()
}

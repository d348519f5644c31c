package main

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// copyDatabases times PostgreSQL's own way to fork, with each of its strategies.
func copyDatabases(ctx context.Context, url, template string) error {
	admin, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer admin.Close(ctx)
	exec := func(format string, args ...any) error {
		_, err := admin.Exec(ctx, fmt.Sprintf(format, args...))
		return err
	}
	if err := exec("CREATE DATABASE %s", template); err != nil {
		return err
	}
	defer func() { _ = exec("DROP DATABASE %s", template) }()
	config := admin.Config()
	config.Database = template
	if err := fill(ctx, config); err != nil {
		return err
	}

	const copies = 8
	for _, strategy := range []string{"WAL_LOG", "FILE_COPY"} {
		err := timed(ctx, "PostgreSQL", "CREATE DATABASE, "+strategy, copies, 1, func(n int) error {
			return exec("CREATE DATABASE %s_%d TEMPLATE %[1]s STRATEGY %[3]s", template, n, strategy)
		})
		for n := range copies {
			_ = exec("DROP DATABASE IF EXISTS %s_%d", template, n)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func fill(ctx context.Context, config *pgx.ConnConfig) error {
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, fmt.Sprintf(`
		CREATE TABLE orders AS SELECT id, md5(id::text) AS note FROM generate_series(1, %d) id;
		ALTER TABLE orders ADD PRIMARY KEY (id)`, *rows))
	return err
}

package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/internal/standin/postgres"
)

func init() {
	config := postgres.Config{Log: os.Stderr}
	cmd := &cobra.Command{
		Use:   "postgres --dir DIR",
		Short: "Run a stock PostgreSQL, set up for Tine",
		Long: "Run the newest PostgreSQL found (or the one in $TINE_POSTGRES_BIN), set up for Tine.\n" +
			"The superuser is postgres, and its password is $TINE_POSTGRES_PASSWORD.\n" +
			"With --peers it is one of three servers, with synchronous replication and automatic failover.",
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Password = os.Getenv("TINE_POSTGRES_PASSWORD")
			if config.Password == "" {
				return errors.New("set TINE_POSTGRES_PASSWORD to the superuser's password")
			}
			if len(config.Peers) > 0 {
				return postgres.Keep(cmd.Context(), config)
			}
			server, err := postgres.Start(cmd.Context(), config)
			if err != nil {
				return err
			}
			select {
			case <-cmd.Context().Done():
				server.Shutdown()
			case <-server.Done():
			}
			if err := server.Wait(); err != nil {
				return fmt.Errorf("PostgreSQL stopped: %w", err)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&config.Dir, "dir", "", "where to keep the data")
	cmd.Flags().StringVar(&config.Listen, "listen", "127.0.0.1:5432", "the address to serve on")
	cmd.Flags().StringSliceVar(&config.Peers, "peers", nil, "the `addresses` of all three servers, this one included")
	cmd.Flags().StringVar(&config.Advertise, "advertise", "", "this server's `address` in --peers, if that is not --listen")
	cmd.Flags().StringVar(&config.Database, "database", "app", "the database to create on first start")
	cmd.Flags().Var((*pairs)(&config.Settings), "set", "a server setting; repeatable")
	_ = cmd.MarkFlagRequired("dir")
	standin.AddCommand(cmd)
}

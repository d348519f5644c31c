package rowstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/maypok86/otter/v2"
)

// passwordCommand is the variable for a shell line that prints a password. It is no option of the
// URL, since a row host's URL comes over the API, and must not be a way to run programs on the nodes.
const passwordCommand = "TINE_PASSWORD_COMMAND"

const (
	// A token that is older than tokenFresh is renewed beside the next login. The shortest that a service gives lasts 15 minutes.
	tokenFresh, tokenLasts = 10 * time.Second, 5 * time.Minute
	commandTimeout         = 20 * time.Second
)

// tokenFor is a command, and the login that it is asked about.
type tokenFor struct{ command, host, port, user, database string }

var tokens = otter.Must(&otter.Options[tokenFor, string]{
	RefreshCalculator: otter.RefreshWriting[tokenFor, string](tokenFresh),
	ExpiryCalculator:  otter.ExpiryWriting[tokenFor, string](tokenLasts),
})

// rereadPassword has each login of the URL's user ask the password command, or else read the password file as libpq does, unless
// the password is given some other way. pgx reads the file only when it parses. A login writes to its config, so no two may share one.
func rereadPassword(config *pgconn.Config, text string) {
	fileless, err := pgconn.ParseConfig(withOption(text, "passfile", os.DevNull))
	if err != nil {
		fileless = config
	} else if fileless.Password != "" {
		return
	}
	asked := tokenFor{os.Getenv(passwordCommand), fileless.Host, strconv.Itoa(int(fileless.Port)), config.User, config.Database}
	config.AfterNetConnect = func(ctx context.Context, login *pgconn.Config, conn net.Conn) (_ net.Conn, err error) {
		if login.User != asked.user { // one of Tine's own roles, with a password of its own
			return conn, nil
		}
		if asked.command != "" {
			login.Password, err = tokens.Get(ctx, asked, otter.LoaderFunc[tokenFor, string](askForToken))
		} else if now, err := pgconn.ParseConfig(text); err == nil && now.Password != "" { // a file may be removed once the node has started
			login.Password = now.Password
		}
		return conn, err
	}
}

// askForToken outlasts the login that began it, since others share it.
func askForToken(ctx context.Context, t tokenFor) (string, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), commandTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", t.command)
	cmd.Env = append(os.Environ(), "PGHOST="+t.host, "PGPORT="+t.port, "PGUSER="+t.user, "PGDATABASE="+t.database)
	cmd.WaitDelay = time.Second
	output, err := cmd.Output()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		return "", fmt.Errorf("%s: %w: %.300s", passwordCommand, err, bytes.TrimSpace(failed.Stderr))
	} else if err != nil {
		return "", fmt.Errorf("%s: %w", passwordCommand, err)
	}
	token := strings.TrimRight(string(output), "\r\n")
	if token == "" || strings.ContainsAny(token, "\n\x00") {
		return "", fmt.Errorf("%s must print one line, the password", passwordCommand)
	}
	return token, nil
}

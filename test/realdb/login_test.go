package realdb_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A session's role is committed with no wait for a standby, so a failover can take it before the session has logged in.
func TestALoginOutlastsTheLossOfItsRole(t *testing.T) {
	b, admin := withDatabase(t), server(t)
	reached, release := shared.Stall(t, "real.logging-in")
	code := make(chan string, 1)
	go func() { code <- loginCode(t, b, "test") }()
	require.Eventually(t, reached, time.Minute, 5*time.Millisecond)
	admin.must(`DROP ROLE ` + admin.must(fmt.Sprintf(`%s AND rolcanlogin AND rolname ~ '_b%d_'`, logins, b.ID)))
	release()
	require.Empty(t, <-code)
}

package views

import (
	"encoding/json"

	"github.com/tinedb/tine/internal/rows/setting"
)

// sessionScript defines the functions behind a session's settings, advisory locks and temporary tables.
func sessionScript() string {
	rules, _ := json.Marshal(setting.Rules)
	return render("runtime_session.sql", string(rules))
}

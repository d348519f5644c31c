package control

import (
	"context"
	"net/http"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// Operate adds the operator's calls to mux, behind the admin token.
func Operate(mux *http.ServeMux, operator api.Operator, token string) {
	for name, handler := range map[string]http.HandlerFunc{
		"drain":    call(noReply(operator.Drain)),
		"resume":   call(noReply(operator.Resume)),
		"remove":   call(noReply(operator.Remove)),
		"tree":     call(operator.Tree),
		"backup":   call(operator.Backup),
		"activity": call(func(ctx context.Context, _ none) (api.Activity, error) { return operator.Activity(ctx) }),

		"create-token": call(operator.CreateToken),
		"revoke-token": call(noReply(operator.RevokeToken)),
		"tokens":       call(func(ctx context.Context, _ none) (api.TokensReply, error) { return operator.Tokens(ctx) }),

		"evacuate-host": call(operator.EvacuateHost),

		"add-host":    call(noReply(operator.AddHost)),
		"drain-host":  call(noReply(operator.DrainHost)),
		"resume-host": call(noReply(operator.ResumeHost)),
		"remove-host": call(noReply(operator.RemoveHost)),
		"hosts":       call(func(ctx context.Context, _ none) (api.HostsReply, error) { return operator.Hosts(ctx) }),
	} {
		mux.Handle("POST /v1/"+name, Guard(token, handler))
	}
}

// Unavailable refuses a request to a node that cannot serve yet.
func Unavailable(w http.ResponseWriter, why error) { fail(w, branch.ErrUnavailable.Withf("%v", why)) }

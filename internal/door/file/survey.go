package filedoor

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

func (d *Door) survey(ctx context.Context, access branch.Access, request *filewire.SurveyRequest) (*filewire.SurveyReply, error) {
	settle, err := d.pacer.Estimate(ctx, access.View.Branch)
	if err != nil {
		return nil, err
	}
	began := time.Now() // the reply does not show how long the walk was
	defer func() { settle(time.Since(began)) }()
	survey, err := d.tree.Survey(ctx, access.View, request)
	if err != nil {
		return nil, err
	}
	reply := &filewire.SurveyReply{Lots: survey.Lots, Files: map[string]*filewire.File{}, Left: survey.Left, Spell: d.spellOf(access.View)}
	for _, item := range survey.Items {
		reply.Files[item.Name] = d.sealer.file(item.Name, item.Entry)
	}
	return reply, nil
}

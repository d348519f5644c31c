package land

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var errNewEra = errors.New("main has moved a type")

// inOneEra repeats work that main has overtaken by renaming, changing or dropping a type. The schemas that it had read then name
// the wrong ones. It must call checkEra before it makes anything last, and say if its result may be such a mistake's.
func (ld *Lander) inOneEra(ctx context.Context, plan *branch.Merge, work func(checkEra func() error) (doubtful bool, err error)) error {
	source := lineage.Of(plan.Source, plan.Layers[0])
	for {
		first, err := ld.CatalogAt(ctx, source)
		if err != nil {
			return err
		}
		checkEra := func() error {
			now, err := ld.CatalogAt(ctx, source)
			if err == nil && now.Era != first.Era {
				return errNewEra
			}
			return err
		}
		doubtful, err := work(checkEra)
		if (doubtful || sqlstate.Of(err) != "") && errors.Is(checkEra(), errNewEra) {
			continue
		} else if !errors.Is(err, errNewEra) {
			return err
		}
	}
}

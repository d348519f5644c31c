package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

const refused = exitStatus(3)

// landingFlags are those that merge and revert share.
type landingFlags struct {
	dryRun         bool
	exclude        []string
	choose, labels pairs
	requestID      string
	keep           time.Duration
	lockLimit      int64
	print          func(io.Writer, api.MergeReply)
}

func (f *landingFlags) declare(cmd *cobra.Command) {
	f.print = printMerge
	cmd.Flags().DurationVar(&f.keep, "keep", 0, "how long the merge can be reverted (default the nodes' revert window)")
	cmd.Flags().Int64Var(&f.lockLimit, "lock-limit", 0, fmt.Sprintf("how many `MiB` of main's tables a change of schema may read or write while it has them locked (default %d)", branch.DefaultLockLimitMiB))
	f.declareChoices(cmd)
}

// declareChoices declares those that a rebase has too.
func (f *landingFlags) declareChoices(cmd *cobra.Command) {
	// --dry-run shows the conflicts with nothing landed; its time was not measured. It is off because the command is meant to land. Turn it on to
	// look first. See journal/branch-ddl.md.
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "report the outcome, and change nothing")
	excludeFlag(cmd, &f.exclude)
	cmd.Flags().Var(&f.choose, "choose", "settle a reported conflict with ID=source (or ours) or ID=target (or theirs); repeatable")
	cmd.Flags().Var(&f.labels, "label", "a label for the log; repeatable")
	requestIDFlag(cmd, &f.requestID)
	jsonFlag(cmd)
}

func excludeFlag(cmd *cobra.Command, words *[]string) {
	cmd.Flags().StringArrayVar(words, "exclude", nil, "leave out gitignored, rows:TABLE, files:PATH or objects:PREFIX, the last two of which may be globs; repeatable")
}

func (f *landingFlags) keepSeconds(cmd *cobra.Command) *float64 {
	if !cmd.Flags().Changed("keep") {
		return nil
	}
	return new(f.keep.Seconds())
}

// land makes a call with the exclusions and choices, and reports its outcome.
func (f *landingFlags) land(cmd *cobra.Command, call func([]api.Exclusion, []api.Choice) (api.MergeReply, error)) error {
	exclusions, badExclusion := parseExclusions(f.exclude)
	choices, badChoice := parseChoices(f.choose)
	if err := cmp.Or(badExclusion, badChoice); err != nil {
		return err
	}
	reply, err := call(exclusions, choices)
	if err != nil {
		return err
	}
	if err := report(cmd, reply, func(w io.Writer) { f.print(w, reply) }); err != nil {
		return err
	}
	if len(reply.Conflicts) > 0 {
		return refused
	}
	if reply.Note != "" && !f.dryRun {
		return exitStatus(1)
	}
	return nil
}

func init() {
	var (
		request api.MergeRequest
		flags   landingFlags
		after   uint64
	)
	cmd := &cobra.Command{
		Use:               "merge BRANCH",
		Short:             "Merge a branch into another, in every store or in none",
		Long:              "Merge a branch into another, in every store or in none.\nExits 0 if it landed, 3 if it was refused for conflicts, and 1 on any other failure.",
		Args:              arguments(1, 1),
		ValidArgsFunction: completeBranches,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			request.RequestID, request.Branch, request.DryRun, request.Labels = flags.requestID, args[0], flags.dryRun, flags.labels
			if cmd.Flags().Changed("after-merge") {
				request.AfterMerge = &after
			}
			request.KeepSeconds, request.LockLimitMiB = flags.keepSeconds(cmd), flags.lockLimit
			return flags.land(cmd, func(exclude []api.Exclusion, choices []api.Choice) (api.MergeReply, error) {
				request.Exclude, request.Choices = exclude, choices
				return c.Merge(cmd.Context(), request)
			})
		}),
	}
	branchFlag(cmd, &request.Into, "into", "the branch to merge into (default the nearest live ancestor)")
	branchFlag(cmd, &request.Since, "since", "land only what changed after this ancestor or snapshot")
	branchFlag(cmd, &request.WinnerOf, "winner-of", "land a rollout of this branch in the usual way: --since it, --into main, --combine, --exclude gitignored, and the later updated_at")
	combineFlags(cmd, &request.Combine, &request.Greatest)
	cmd.Flags().Uint64Var(&after, "after-merge", 0, "fail unless the target's latest merge has this `id`, or 0 for none")
	flags.declare(cmd)
	root.AddCommand(cmd)
}

func combineFlags(cmd *cobra.Command, combine *bool, greatest *[]string) {
	// --combine lands edits to different lines, columns and commits that would conflict. Its verdicts were git's in all of 1,000 random merges of
	// distinct lines; the share of real conflicts that it settles was not measured. It is off because a join is a state that neither side has run.
	// Turn it on when others edit the same files or rows, and check the result. See journal/combining.md.
	cmd.Flags().BoolVar(combine, "combine", false, "join edits to different lines of a text file or columns of a row, and keep both sides' git commits")
	cmd.Flags().StringArrayVar(greatest, "greatest", nil, "with --combine, keep the greater value where both sides changed this `[TABLE.]COLUMN`, such as updated_at; repeatable")
}

func parseExclusions(words []string) (exclusions []api.Exclusion, _ error) {
	for _, word := range words {
		kind, name, _ := strings.Cut(word, ":")
		store := api.Store(kind)
		named := name != "" && (store == branch.Rows || store == branch.Files || store == branch.Objects)
		if !named && word != string(api.GitIgnored.Store) {
			return nil, fmt.Errorf("cannot exclude %q; use gitignored, rows:TABLE, files:PATH or objects:PREFIX", word)
		}
		exclusions = append(exclusions, api.Exclusion{Store: store, Name: name})
	}
	return exclusions, nil
}

func parseChoices(sides pairs) (choices []api.Choice, _ error) {
	for id, word := range sides {
		side := branch.SideNamed(word)
		if side != branch.Ours && side != branch.Theirs {
			return nil, fmt.Errorf("cannot choose %q; use ID=source or ID=target (or ours or theirs)", word)
		}
		choices = append(choices, api.Choice{Conflict: id, Take: side})
	}
	return choices, nil
}

func printMerge(w io.Writer, merge api.MergeReply) {
	defer printOtherDatabases(w, merge.OtherDatabases)
	defer printCarried(w, merge)
	if merge.Reverts != 0 {
		merge.Branch = fmt.Sprint("the revert of ", merge.Reverts)
	}
	switch {
	case merge.Note != "":
		fmt.Fprintln(w, merge.Note)
	case merge.Landed:
		fmt.Fprintf(w, "merged %s into %s: %s\n", merge.Branch, merge.Into, formatCounts(merge.Counts))
	case len(merge.Conflicts) == 0:
		fmt.Fprintf(w, "%s would merge into %s: %s\n", merge.Branch, merge.Into, formatCounts(merge.Counts))
	default:
		fmt.Fprintf(w, "refused: %s has %s with %s, which is unchanged\n", merge.Branch, plural(len(merge.Conflicts), "conflict"), merge.Into)
	}
	printDetails(w, merge)
}

// printDetails lists a merge's conflicts, or else what it joins.
func printDetails(w io.Writer, merge api.MergeReply) {
	for _, conflict := range merge.Conflicts {
		printConflict(w, conflict)
	}
	if len(merge.Conflicts) > 0 {
		fmt.Fprintln(w, "\nTry again with --choose ID=source (ours) or ID=target (theirs) for each conflict, or with --exclude.")
		return
	}
	for _, joined := range merge.Joined {
		fmt.Fprintln(w, strings.TrimSpace(fmt.Sprintf("joined %-7s %-7s %s  %s", joined.Kind, joined.Store, formatKey(joined.Table, joined.Key), printable(joined.Detail))))
	}
}

func printCarried(w io.Writer, merge api.MergeReply) {
	if len(merge.Carries) > 0 {
		fmt.Fprintf(w, "this merge also carries the changes that %s inherited from %s; --since %s leaves them out\n",
			merge.Branch, strings.Join(merge.Carries, " and "), merge.Carries[0])
	}
}

func printOtherDatabases(w io.Writer, names []string) {
	if len(names) > 0 {
		fmt.Fprintf(w, "this leaves out the branch's other databases: %s\n", printable(strings.Join(names, ", ")))
	}
}

func printConflict(w io.Writer, c api.Conflict) {
	fmt.Fprintf(w, "\n%s %s: %s\n", c.Store, formatKey(c.Table, c.Key), strings.ReplaceAll(string(c.Kind), "_", " "))
	if c.Detail != "" {
		fmt.Fprintf(w, "  why     %s\n", printable(c.Detail))
	}
	fmt.Fprintf(w, "  base    %s\n  ours    %s\n  theirs  %s\n  id      %s\n", formatSide(c.Base), formatSide(c.Ours), formatSide(c.Theirs), c.ID)
}

func formatSide(side json.RawMessage) string {
	if len(side) == 0 || string(side) == "null" {
		return "(absent)"
	}
	return printable(string(side))
}

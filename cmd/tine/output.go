package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
)

// jsonFlag adds --json, which gains output that programs can parse; there is nothing to measure. It is off because people read the default.
// Turn it on in scripts. No journal entry covers it.
func jsonFlag(cmd *cobra.Command) { cmd.Flags().Bool("json", false, "print JSON") }

// report prints value if the command was given --json, and otherwise whatever text writes.
func report(cmd *cobra.Command, value any, text func(io.Writer)) error {
	out := bufio.NewWriter(cmd.OutOrStdout())
	if asJSON, _ := cmd.Flags().GetBool("json"); asJSON {
		encoder := json.NewEncoder(out)
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		if err := encoder.Encode(value); err != nil {
			return err
		}
	} else {
		text(out)
	}
	return out.Flush()
}

// printTable aligns the rows under a header whose names are separated by tabs.
func printTable[Row any](w io.Writer, header string, rows []Row, cells func(Row) []any) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	for _, row := range rows {
		var line []string
		for _, cell := range cells(row) {
			line = append(line, printable(fmt.Sprint(cell)))
		}
		fmt.Fprintln(table, strings.Join(line, "\t"))
	}
	_ = table.Flush()
}

// printable quotes text that would break a line or drive the terminal. Keys and
// paths are chosen by whatever ran in the branch.
func printable(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return text
	}
	return strconv.Quote(text)
}

func formatPairs(pairs map[string]string) string {
	var words []string
	for _, key := range slices.Sorted(maps.Keys(pairs)) {
		words = append(words, key+"="+pairs[key])
	}
	return strings.Join(words, ",")
}

func formatCounts(counts map[api.Store]int) string {
	text := fmt.Sprintf("%s, %s, %s", plural(counts["rows"], "row"), plural(counts["files"], "file"), plural(counts["objects"], "object"))
	if n := counts["schema"]; n > 0 {
		text += ", " + plural(n, "schema change")
	}
	return text
}

func formatKey(table, key string) string { return printable(strings.TrimPrefix(table+" ", " ") + key) }

func formatBytes(n int64) string {
	size, unit := float64(n), 0
	for ; size >= 1000 && unit < 4; unit++ {
		size /= 1000
	}
	return fmt.Sprintf("%.3g %s", size, []string{"B", "kB", "MB", "GB", "TB"}[unit])
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
